# An editor's calls on a link that loses packets

**Problem.** The desk fetched 160 MB over Wi-Fi in 143 s, where TCP with BBR took 14 s. Calls used Cubic, which takes every loss for congestion.

All figures are from a development build, on three cores of a machine with a load of 70 to 170, and from one run each. The link is that of the `reach` cases.

## The controller

Seconds for the whole `desk fetch` of 40 MB, and in brackets what the directory's hosts sent, as a multiple of that. About 2.5 s of each is not the download.

| Link | The link's own time | Cubic | Quinn's BBR | **Cubic, told only of some losses** |
|---|---|---|---|---|
| 100 Mbit/s, no loss | 3.2 | 6.7 and 8.0 | 7.6 (1.16) | 6.8 (1.12) |
| The same, 0.1% lost | 3.2 | 11.0 and 13.6 | 6.3 (1.07) | 7.2 (1.08) |
| The same, 1% lost | 3.2 | Over 30 | 8.1 (1.09) | 8.0 (1.09) |
| 40 Mbit/s, 60 ms, 0.5% lost | 8.0 | Over 30 | 13.5 (1.36) | 12.6 (1.09) |

The two are equally quick, within the noise. Quinn's BBR sent a quarter more on the slower link, as it had in [the large log](large-log.md), and it is marked experimental.
A server also picks its controller before it knows who calls, so BBR would have had to serve the log's replicas too. To try it again, return `BbrConfig`'s controller from `Factory::build`.

The chosen one heeds a loss if the RTT is half as long again as the least, and 10 ms longer, or if over 5% of recent bytes were lost. It serves every call.
Beside a queue that others keep full it is plain Cubic, so random loss slows it there as before. A path with no buffer, where only the 5% rule acts, was tested only in a model.

## The gaps

With either controller the link fell to half its rate about every 0.8 s. The desk asks for eight spans of 1 MB at once. Quinn shares a connection evenly, so all eight ended together, and nothing was on its way until the next were asked for.
Messages of 1 MB or more now go in the order of their calls, behind all shorter ones. Turning quinn's fairness off would do that too, but a short item would then wait behind megabytes.

## The certificate

The log's check that it is whole took 1.3 to 1.6 s, and began only after the download. The desk now asks about one item as it starts, and the log shares that check with the later questions.

## Many short items

Each is nearly all waiting. The desk takes 32 at once, which is as many calls as a replica allows her, and still only 8 of over 256 kB.

## Result

`reach/desk-on-wifi` fetches 100 MB. With Cubic it was unfinished after 26 s. With the controller and the early check it had 64% of TCP's goodput, and with spans in order too 77%, on a quieter machine.
