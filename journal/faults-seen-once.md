# Faults that were seen once

Each had no known cause. These are the attempts to see them again.

| Fault | Outcome |
|---|---|
| In the search, a relay never registered again | Seed 985012 repeats it on c2475b5e. The search gave its relay a clock that stood still, so it answered only the first reminder after a restore. ad340c1e had already mended that. No real relay was affected. |
| The promise check's audits took many minutes | Seed 7105 timed out again, after 11 minutes in its 60 searches. The run had replaced every witness in the editor's file, which [cost each audit 10 s](bugs/replaced-witnesses-delay-audits.md). It was not run again with that fix. |
| An upload behind NAT into a TUN device never finished | [The kernel spoils batches there](bugs/trains-spoiled-behind-vpn.md). |
| A diversion raised no alert, and nor did paused desks | [A fault under `echo`](bugs/long-diversion-raises-no-alert.md) |
| Messages took 1.2 s, half a minute after an S3 server died | Not reproduced. Eight reporters sent about eight messages a second to a folder and two buckets, and one bucket's packets were dropped for 90 s. The median stayed within 0.2 s of what it had been. |
| A command was refused for too few relays after all had frozen | Not reproduced. The simulator refused none of 480 commands, with freezes of 1.5 s that began up to 9 s earlier. |
| With three relays, every send failed once one had a new address | Not reproduced. With one landmark and two volunteers, a `send` 35 s later was Proved. A first circuit may use a relay twice, which gets her the new address. |

## Proxies that stalled after pauses of their endpoint

The independent test of the last mends to alerts saw this once, on `c5a96d20` and a very busy machine. After several pauses of an endpoint, the last of 11 s, four proxies fetched nothing in two checks of 40 s, with more pauses between those.
It did not repeat in nine more runs of that build, four of them with the same pauses, nor in six of `cd18334d` and two of 0.7.0. No node's log was kept, and the harness was not ruled out.
