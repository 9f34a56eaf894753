# A way in without UDP

**Problem.** With 0.6.0 a reporter sent nothing where UDP was blocked, where the MTU was under a cell's 1,228 bytes, or behind NAT64. TCP passes in those places, but its kernel resends
unasked, and a resend is a second, untimed path.

All figures are from debug builds on a shared, loaded machine, with real kernels in network namespaces joined by a program that delays and drops packets. Most are of one to four runs.

## The shape

| Choice | Taken | Passed over |
|---|---|---|
| Connections | One for each circuit, so a stop can reset it, and no resend is charged to another circuit. It costs two RTTs to the entry. | One for each entry: a reset would end the standby too. |
| Learning of the entry's kernel | She asks after each reply. Her ask carries the acknowledgement of the reply, and the report carries that of her request, so one exchange always suffices. | The entry reports by itself. It would need a wake-up for each acknowledgement, and would wait out delayed ones. |
| Records | One TLS record for each frame, at 22 bytes a cell. A frame that was read is then wholly acknowledged. | One for each batch, with asking again until covered. |
| Which bytes were resent | `TCP_INFO` before each write, and a span of suspects. | Transmit time stamps, which name only the last byte of each write. |
| A small MTU | Segments of 1,000 bytes. | Smaller cells over UDP: a second format, for a rare case. |
| The lab | The simulator has a model of TCP. Real processes behind the lab's seam use none, since it would go around the Earth. | TCP through the Earth, which needs a device and so root. |

## An unused listener

An idle relay sleeps in one blocking read, which [once gained](relay-cost.md) a few percent over a poll and a read. A thread for the listener would cost 6,000 threads in the lab's largest world.
So the listener raises `SIGIO`, whose handler sends the relay's own UDP port a byte. The relay polls only while it has connections.
Thirteen idle relays had 3 threads and 4.19 wake-ups a second each before, and 3 and 4.20 after.

Service units serve a node's metrics at its own port number on loopback, by TCP. A relay's listener on every address would have failed there. Both now set `SO_REUSEPORT`, and loopback keeps the metrics.

With 1,100 silent callers at each of the thirteen, the relay that was asked held 1,024, none had over 4.5 MB of private memory, three of three messages got in by TCP, and the callers were gone 20 s later.

## When to change

Silence alone cannot tell a blocked port from dead relays, and after a day away most relays that she knows are dead. So silence only starts a second dialling, with its own roll call and penalties.
The change is decided by one trial: an entry that answers by TCP gets a UDP challenge as long as a cell. The same trial brings her back. A trial circuit was passed over, since it takes four handshakes and fails if any hop is dead.

A lone message took 1.6 to 1.9 s from start to saved receipt, against 0.5 to 0.8 s by UDP. In mid-session an open connection stalled for 2.0 and 2.2 s. The returns to UDP cost no proof.
Each new command pays the first second again, since nothing about her network is kept.

## The judge was blind to half of it

Three bugs were planted: her own resends ignored, the entry's ignored, and no wait for the report. The judge caught the first and third at once, and passed the second.
It followed only the first copy of a cell to reach the far end, since a hostile relay's copies are outside the promise. An honest entry's kernel looked just like that.
Now every segment to a client is judged. Of 290 round trips, the three bugs gave 8 to 12 false proofs each, and the sound rule none.

## Bulk on a lossy link

A 2 MB upload, over a last mile of 10 ms that loses 0.2% each way. Unproved bytes are a share of the file's size, and are sent again.

| Design | Time | Unproved |
|---|---|---|
| By UDP, for comparison | 5 s | 4% |
| A resend spoils every round trip under way (17d3a382) | 17 and 20 s | 154% and 162% |
| It spoils only cells that were unacknowledged (5129e580) | 11 to 13 s, and one run unfinished at 25 s | 62% to 86% |
| The same, and spoiled cells lower the rate, and a new connection starts slowly | 25 to 30 s, and one run unfinished at 45 s | 7% to 10% |

The wrong guess was that narrowing the charge would be enough. What is unacknowledged grows with the rate, so at full pace a circuit soon passed its count. Its reset then spoiled all that was in flight,
and the next connection began with the old rate and a new kernel's small window. The last design is slower, and was kept because each stop uses up a set of relays for good. Its two halves were not measured apart.

At 1% loss the same upload took 95 s, with 36% Unproved, against 8 s and 4% by UDP. Single messages there were Unproved 9 times in 92, against 3 in 90. A cell is two segments, and under `echo` the questions travel beside it.
With no loss, 0 of 269 small round trips were Unproved on wired, Wi-Fi and 4G-like links, so probes for a lost tail were rarer than feared. Each end acknowledges at once for that reason.
Reno and BBR in the kernels showed no clear difference, so the system's choice stands.

## Not done

Nothing tells a client which volunteers' TCP ports can be reached, so she finds that out one failed circuit at a time. A network that allows only an HTTP proxy still gives nothing. A landmark's signposts are only on UDP.
