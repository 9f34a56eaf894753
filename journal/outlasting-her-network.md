# A client that outlasts its network

Each of these was shown by a script with real network namespaces. [TCP](a-way-in-without-udp.md) has an entry of its own.

| Problem | 0.6.0 | Change | Now |
|---|---|---|---|
| A sign-in page passes nothing for 25 s | The proxy exited | It exits only for a cause that waiting cannot mend | It fetched a page 1 s after she signed in |
| Her router stops passing replies to one UDP port | The proxy stayed dead | TCP takes over, and she takes a new port after 15 s of silence | It worked again after 2 s |
| Her network has only IPv6, and NAT64 | Nothing was sent | The prefix is found as RFC 7050 says, and applied at the socket | 3 of 3 sent |
| Her radio dozes after 15 ms | Nothing was sent | An empty packet every 8 ms while an answer is timed | 5 of 5 sent |

**A new port** ends every circuit on the old one, and loses answers that are merely late. So it waits until no circuit is left, and for longer than the slowest link in the tests, which takes 7 s.

**NAT64.** The first version looked for the prefix at the client's second look at its address, 50 ms in. By then a kept plan had been refused for want of an IPv6 entry, and `send` had exited.
The look-up now comes before the first turn, and may hold it for 2 s. It runs on a thread, since a resolver can hang for far longer.

**The radio.** Three ways were weighed, and only the last was built.

| Way | Against it |
|---|---|
| Turn power saving off | It needs root, and does nothing for a radio beyond her first router. |
| Send the entry padding once dozing is detected | A beacon's delay looks like jitter, and each packet wakes a relay, which costs ten times a cell's work. |
| Always send empty packets that expire at the second router | Her own routers see them. They cost the relays nothing, and need no detection. |

**Plain HTTP at the proxy.** A program may reuse its connection to a proxy for another host, so a tunnel after the first request would give one service another's cookies.
A full HTTP server and client would solve that, but would turn a cut download into a clean end where the service states no length. So the proxy rewrites only the head, tells the service to close,
follows the request's framing, and ends the uplink at the first byte beyond it. The reply passes untouched, and a cut is still a reset.
