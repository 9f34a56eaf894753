# One cut-off directory replica stopped every editor near it who had no UDP

**Found by** an independent test of editors' calls by TCP, before their release. The earlier runs had killed and paused a gateway, and never cut one off.

**It showed** when a replica's host could send no UDP, but still answered TCP. The other two of three were well. An editor with only port 443, in that replica's city, finished 0 of 6 fetches and audits within 25 s each.

**Cause.** She kept the first gateway to answer, and left it only if it fell silent. Its own beats kept coming, and each new command chose it again, since it was the nearest.

| Option | Outcome |
|---|---|
| A replica with no leader closes its gateway | Passed over. It misses a replica that reaches its fellows but not the bureau, and shuts all gateways when the directory has no majority. |
| One QUIC socket, which sends a packet through every gateway when its node has owed an answer for 0.5 s | Written, and dropped before it was built. A node answers to the copy that arrives first. So a near gateway that can send but not hear would still get every answer. |
| One QUIC socket for each gateway, and a handshake through each | Taken. A finished handshake shows that the way works in both directions, to that very node. |

**Fix.** Each connection is raced through all gateways. A socket whose gateway dies still moves to another, so calls outlive that as before. If a gateway is cut off during a call, the connection ends after 4 s of silence, as if its node had failed, and the next is raced afresh.

The same script then finished 6 of 6, also with a replica that could send but not hear. A fetch of 12 MB took 5.8 s by TCP, and 8.6 to 12.9 s for three editors when a gateway was killed, paused or cut off during it. These are single runs on a busy machine.

**Cost.** A handshake for each gateway, and a place at each. A gateway that brings no packet for 15 s is left.

**Test.** `a_gateway_that_answers_first_but_is_cut_off_keeps_her_from_no_node`.
