# Where the time goes

**The question for a borrowed machine.** At full size, which role holds the main job back on a calm day, in a cold start and at twice the load? A smaller run cannot tell, since standing work and cold caches weigh differently there.
One machine of 32 cores that runs nothing else answers it.

`bench/peak.py ROW --out DIR` makes a run, and `bench/where.py DIR/run` its tables. All are at full size, in release builds without link-time optimisation, on virtual AMD EPYC cores.
A role's time is the kernel's count for its threads. "Waiting" is the mean number of its threads that were ready and had no core. The requests are those of 3% of the clients.

## The limit

[The floors](roofline.md) count only the kernel's and the cryptography's time for payload: about 200 µs for the product, and 140 for the lab's Earth, service and judge. So 32 cores could prove about 94,000 a second.
A calm day offers 33,300, of which about 23,500 can prove, so its limit is that share, on a quarter of the machine.
A single request's limit is its way, 124 ms at the median, and one more such way and a commit for its receipt.
A cold start needs three round trips and about 1 ms of key agreement for each of 30,000 clients. That is 30 core-seconds, or a second or two.

## Before the work on load

Seed 4127. The first two runs were of `9dc28728` with counters added, and the host took 1.4 and 3.5 cores. The last two have the first mends of the log's and the endpoints' calls, and the host took 0.3 and 0.4.

| | Calm | Cold | Calm, with those mends | Cold, with them |
|---|---|---|---|---|
| In time a second | 22 | 32 | 16,751 | 8,864 |
| Held before it leaves, in ms: half, 90%, 99% | 250; 8,055; 11,582 | 609; 6,141; 9,431 | 0.7; 394; 4,959 | 2.8; 1,520; 7,269 |
| On its way | 165; 316; 931 | 186; 461; 723 | 124; 253; 889 | 148; 398; 1,888 |
| Reply to saved | 14,921; 24,624; 29,647 | 15,486; 37,760; 50,842 | 1,446; 2,197; 3,965 | 1,626; 2,963; 6,377 |
| A client's first offer to her first receipt, in s: half, 90%, the last | 4.8; 58; 62 | 46; 55; 59 | 1.9; 13; 51 | 3.0; 25; 44 |
| What took longest in the slowest 1% | Saving, all | Saving, all | Held, 96% | Saving, 56%; held, 44% |
| Cores computing, in the kernel, and threads waiting: clients | 3.3; 0.7; 4 | 3.3; 0.7; 4 | 3.6; 0.8; 3 | 3.4; 0.7; 4 |
| Endpoints | 4.6; 1.7; 67 | 4.4; 1.5; 102 | 3.1; 1.5; 13 | 3.8; 1.9; 30 |
| Relays | 3.1; 2.8; 49 | 2.7; 1.8; 69 | 2.9; 2.5; 13 | 2.9; 2.4; 31 |
| Planners | 1.7; 0.1; 24 | 1.9; 0.1; 23 | 1.5; 0.2; 9 | 2.6; 0.2; 22 |
| The log | 1.6; 0.4; 16 | 1.3; 0.3; 14 | 0.6; 0.2; 1 | 0.7; 0.1; 3 |
| The lab and its Earth | 1.8; 5.9; 10 | 3.1; 5.7; 8 | 3.5; 6.3; 7 | 3.4; 6.3; 8 |
| Cores that polled for nothing, were idle, and waited for a disk | 2.0; 0.9; 0.0 | 4.0; 1.1; 0.1 | 3.1; 4.2; 0.1 | 3.4; 2.4; 0.1 |
| Packets that were payload | 9% | 9% | 50% | 31% |

The machine was busy, and mostly not with payload. Even a calm day begins with the clients' start, and its last clients were last because that storm had not ended: key agreement was the first symbol in the profiles of clients and relays.
On a host that took 28% of the cores, the first build proved nothing in time in two calm runs. Disks held nobody up.

The kernel's count of each thread's wait for a disk was tried first. It gave some threads the machine's whole uptime, so the report has only the machine's count.
