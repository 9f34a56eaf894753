# Networks that pass only port 443

**Problem.** With 0.8.0, a reporter whose router passed only TCP to 80 and 443 sent 0 of 3 messages, since a relay took 443 only if told to. An editor without UDP could neither fetch nor audit.

## Relays

| Option | Outcome |
|---|---|
| Always take 443 if the bind succeeds | Passed over. After a reboot the relay can get there before the volunteer's web server, which then fails. A home of 0.8.0 also stores `--no-tcp-443` as nothing, so that wish would be lost. |
| Try to bind at the first start, and remember the result | Passed over. The manual's first start is by an ordinary user, who is refused whether or not the port is free. The service that runs later may bind it. |
| At the first start, look in `/proc/net/tcp` for a listener. Remember "free", and bind if allowed at each start. | Taken. Older homes stay as they are. |

The listener had `SO_REUSEPORT`, for the sake of metrics on the relay's own port. Two relays on one host would then both have got 443, and each half of the other's callers. That port is now bound alone.
`--tcp-443` used to stop a relay that could not have the port. It now logs that, and serves without it.

## Editors

An editor calls witnesses, directory replicas and log replicas, at any ports. Only the first design was built, since the others fail on paper.

| Option | Outcome |
|---|---|
| QUIC's packets in one TLS connection to a directory replica, which sends them on by UDP | Taken. No call, handler or check changed, and keys stay pinned from end to end. It costs a detour, and QUIC's congestion control runs above TCP's. |
| Each node listens by TCP at its own port | It does nothing for a network that passes only 443, where a host has one port and several nodes. That port number also serves each node's metrics. |
| Calls framed straight on TCP, passed on by the directory | A second transport for streams, limits and silence. The directory would also speak for the witnesses that check it. |

An audit needs the directory anyway, so the gateway adds no new thing that must be up. QUIC's migration makes a change of gateway a mere change of address, so calls under way survive it.
She first kept only the gateway that answered first, which failed [when that one was cut off](bugs/cut-off-gateway-strands-editor.md).
It takes only editors', spares' and the operator's keys, and sends only to listed nodes. Otherwise strangers could use it to get behind a firewall that trusts the directory's address.

One run on a busy shared machine, with a development build in network namespaces: `desk fetch` of a 12 MB item on a line of 50 Mbit/s. Every copy was whole and certified.

| Her network | One editor | Three on that line |
|---|---|---|
| UDP, 8 ms, 0.1% loss | 4.5 s | 7.1 to 10.8 s |
| Only port 443 | 7.0 s | 7.6 to 11.5 s |
| The same, and a gateway in use is killed after 4 s | | 8.7 to 13.1 s |
| It is paused | | 11.1 to 14.4 s |
| Its host loses power, with its log replica | | 13.3 to 16.1 s |
| UDP, 60 ms, 1% loss | 6.0 s | |
| Only port 443, on that link | 9.6 s | |

An editor behind an HTTP proxy is still not served.

## When the proxy's name is looked up

It was looked up while the options were read, so a laptop that had left its office could not even list its outbox. It is now looked up when a TCP connection is first needed, so not at all where UDP works. An empty variable names no proxy.
