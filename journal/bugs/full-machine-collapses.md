# A full machine collapsed, and stayed so

**Found by** the benchmarks of 0.5.0 ([storms](../storms.md), [claims](../claims.md)). `deaths` at scale 1 on 24 cores saved nothing in its two scored minutes, and receipts waited 50 s with no fault at all.

## The lab's part

The lab ran the log, the directory and the planners under the idle policy, so a full machine gave them no time at all. They now have the same share as clients and endpoints, and only do not take a core by waking.

`storms` on seed 3 had four times its load from 10 s to 40 s, on 8 cores, in the development profile. Four such runs shared a host that withheld a tenth of their time or more. The client was unchanged, and each figure is one run.

| Scale | Longest gap in saving, log last | With its share | Sent and never saved, log last | With its share |
|---|---|---|---|---|
| 0.10 | 44 s | 0.7 s | 1,512 | 0 |
| 0.14 | 26 s | 0.5 s | 0 | 0 |
| 0.18 | 70 s, to the end | 1.3 s | 110,707 | 1 |

So the stop in saving was the lab's. On 4 cores, where the lab ranks nothing, an overloaded run's longest gap was 1.6 s. At scale 0.18 the rate still stayed at a third after the burst.

## The product's part

The simulator has no log that starves, and showed the rest. Counted by the second, the machine was not steadily full. It swung, with a period of about 3 s.

| Cause | Fix |
|---|---|
| Each client's allowance ended 2 s after the last queue, which is the same moment for all. Their held claims, probes and builds then left together, and made the next queue. | After long queues that keep coming and vary, it stays for 10 to 30 s, by her key, and her caution does not fade meanwhile. |
| A client sent on until 4,096 claims waited, which is an hour of them, and her messages went before her claims. | Payload waits while a run is over 5 s old, if she has lately met [a lasting queue](hiccups-stop-proxy-while-log-is-down.md) or the log has been late or busy. |
| Planners that an overload misled refused clients for minutes. | One who has proved asks again within about 15 s, twenty times. |

The share Proved in each 5 s, of a burst of eight times from 10 s to 15 s, on a simulated machine with 1.4 times the usual packets:

| | 10 s | 15 s | 20 s | 25 s | 30 s | 35 s | 40 s |
|---|---|---|---|---|---|---|---|
| Before | 3% | 40% | 63% | 50% | 53% | 63% | 85% |
| Only with an allowance that lasts 12 s | 4% | 71% | 97% | 99% | 99% | 99% | 99% |

After 40 s at three times the load, that machine was back to 95% in 25 s before, and is little quicker with a lasting allowance: the tail is the clients' back-off.

## Both, on real processes

82e2ad3 against da02c97, in the development profile, one run each, with the two worlds side by side on a 32-core machine.

| | Before | After |
|---|---|---|
| `deaths` at scale 1, seed 9001, on 24 cores: Proved and saved a second, of 33,400 offered | 774 | 9,748 |
| Longest gap in saving | 125 s | 0.8 s |
| Sent and never saved | 414,712 | 7 |
| Reply to saved at p99 | 134 s | 12 s |
| `storms` at scale 0.14 on 8 cores, with four times the load for 30 s: longest gap in saving | 39 s | 1.1 s |
| Share Proved before the burst | 76% | 70% |
| In each 5 s after it | 53, 62, 42, 51, 61, 64, 65, 70 | 62, 67, 69, 68, 69, 70, 69, 70 |

`deaths` is more than that machine carries, and proved 19% to 46% of its offers. Scale 0.18 was not run again with the final client.

**Tests.** `testing/sim/tests/overload.rs` has the burst. The client's `storms.rs` has a log that is late, on a network that queues and on one that does not. The lab's `cores.rs` compares the ranks.

**Cost.** For up to 30 s after an overload she builds no standby. Payload can be refused because receipts are late. A client whose route is truly gone asks for twenty more plans.
A nearly full lab proves less when calm, since the log takes its share. The lab's figures from before this change were taken with the log out of the way of everything else.

## What failed

| Tried | Result |
|---|---|
| Pacing everybody's messages in an overload, with the allowance ending as before | Worse: 30% to 55% for good. More was held, so more left at once. |
| The same, with the lasting allowance | Back about 10 s sooner after a long overload. But a queue at one relay then held her offers, which a test forbids. |
| The same 12 s for every client | A second collapse, to 53%, when they ran out together |
| Taking any repeated delay for an overload | A steady detour held a slow sender's probes for over 10 s. So the delay must vary, and no queue cuts her below a cell a second. |
| Holding payload whenever the log is silent | Not built. A log that is simply down would then stop every message, where the outbox is meant to sit it out. |

## An independent measurement

Release builds of 82e2ad3 and d9f1ff8, three runs each in turn, on a machine of 32 cores that ran nothing else. Medians, with ranges. No run had a false proof or lost a receipt. The first pair lost much CPU to its host, and is included.

| World | Figure | Before | After |
|---|---|---|---|
| `storms`, scale 0.18, seed 3, 8 cores, four times the rate from 10 s to 40 s | Longest gap in saving, s | 47.7 (40.6 to 54.5) | 4.1 (0.5 to 4.7) |
| | Receipts' p99, s | 80 (70 to 82) | 7.6 (7.0 to 7.7) |
| | Back to 95% of the calm share after | 25 to 30 s, at worst 40 | 5 to 10 s, at worst 15 |
| `fenwater`, scale 1, seed 9001, no fault, relays as uneven as Tor's, a tenth of the clients sending half the load | Receipts' p99, s | 4.6 (4.4 to 19.0) | 5.0 (4.8 to 5.2) |
| | Proved and saved a second, of 33,300 | 14,827 (10,970 to 16,596) | 20,149 (14,491 to 20,871) |
| `fenwater`, scale 0.3, seed 9002, 24 cores, beside the first world | Never-once Proved, % | 85.9 (70.2 to 86.0) | 85.9 (69.8 to 86.0) |
| | Never-twice Proved, % | 69.6 (44.5 to 70.5) | 59.1 (34.6 to 59.4) |
| | CPU a round trip, µs | 886 (863 to 1,228) | 940 (883 to 1,171) |

The second world is a reconstruction, and did not show 0.5.0's waits of 50 s even before. It stays overloaded after, with replies over 7 s late at p99. The rule for when a queue holds payload back [changed once more](hiccups-stop-proxy-while-log-is-down.md) after this.
