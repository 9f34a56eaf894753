# Three questions at scale, before 0.9.0

1. In an hour at full size, with churn, does every promise hold? Which roles' memory grows, and why? Does a shard stop answering, and why?
   It needs 32 cores that do nothing else for an hour.
2. Do the ledger, the witnesses' set and the keys that wait for the log survive power cuts that lose unsynced writes? SIGKILL keeps such writes, so one machine cannot show a missing `fsync`.
3. Does the share hold at ten times the load, through a burst and the loss of a site? The aim is 2 points, against scale 1 on the same hosts. Scale 1 already fills 32 cores.

Every promise that was checked held. The hour showed no leak and no stall, and 90 power cuts showed no loss, with one hold of 67 in doubt.
**Ten times the load missed its aim by far:** it proved 15 to 17 points less than scale 1 on the same hosts.

All runs used release builds without link-time optimisation, on virtual machines that share their processors. They cost 378 core-hours.

## An hour at full size

One run of `peak`, seed 5901, with Tor's relays, on `fcad5b72` and 32 cores. Beside the world's own churn, both leaders and 5% of the relays died after 50 minutes, and came back a minute later.
It sent 79.4 million round trips, of which 27,918 were truly detoured. Every promise held, and no node crashed. Reading them all back took ten minutes.

### The host could not always carry it

Of 33,334 offers a second, 20,805 were Proved and saved in time. The ceiling was 28,300. Reply overhead was 1.6 s at p99, 7.3% of offers were `Busy`, and the worst ten seconds proved 13.8%.
The rate followed what other tenants took, and came back each time:

| Cores taken in that minute | Under 0.5 | To 1 | To 2 | To 3 | More |
|---|---|---|---|---|---|
| Minutes | 13 | 18 | 18 | 6 | 5 |
| In time a second, in the median minute | 24,418 | 22,383 | 20,327 | 19,756 | 14,621 |
| In the worst | 22,502 | 14,158 | 15,619 | 15,000 | 11,252 |

The run was left at its full load, since an overload is the likelier place for a leak or a stall. Reading the heaps every eight minutes added to it.
`AllStopped` refused 1.8% of offers. In a sample of the clients that came mostly in the last ten minutes, and from two of them. It is what a fixed count of 3 does on a machine that spoils round trips, and may grow in a longer run.

### Memory

Each process was read about every 5 s. These are means of ten minutes, in MiB, resident and private. The last column leaves out the last ten, in which the leaders started afresh.

| Minutes | 0 to 10 | To 20 | To 30 | To 40 | To 50 | To 60 | Fifth against second |
|---|---|---|---|---|---|---|---|
| Volunteers' relays | 14,079 | 14,094 | 14,099 | 14,102 | 14,108 | 14,058 | +0.1% |
| Landmarks | 873 | 911 | 918 | 923 | 926 | 933 | +1.6% |
| Endpoints | 1,439 | 1,503 | 1,518 | 1,528 | 1,525 | 1,521 | +1.5% |
| Clients | 2,370 | 2,496 | 2,520 | 2,545 | 2,572 | 2,599 | +3.0% |
| Directory | 141 | 155 | 156 | 157 | 160 | 133 | +2.9% |
| Witnesses | 23.8 | 24.2 | 24.3 | 24.6 | 24.7 | 31.1 | +2.3% |
| Log | 610 | 680 | 696 | 732 | 749 | 720 | **+10.2%** |
| Planners | 461 | 471 | 482 | 507 | 523 | 529 | **+11.0%** |

The heaps were walked through `/proc`, and their chunks counted by size. What a size is was inferred from its count and the code, since a profiler would not attach. From the 9th minute to the 49th:

| Role | What grew | Probably | Its bound |
|---|---|---|---|
| A planner | About 120 blocks, from 320 kB each to 393 kB, in steps of 49 kB. Their tables doubled. | The shards of the cache of lengths, which keeps one for a week | A million lengths, or about 60 MB more |
| A planner, and each log follower | Pairs of 240 and 144 bytes: 7 MB, and 4 MB | [QUIC's spare streams](memory.md#the-first-round), which fill one call at a time | 1,024 for each connection, or 0.4 MB |
| A log follower | 6 MB in use, with those, and 8 to 11 MB of holes | Tables that double, and the allocator | As [before](memory.md#what-bounds-each-table) |
| A log leader | 9 to 14 MB resident, while what is in use fell | The allocator's holes, after each burst of new circuits | Not known |
| Clients | 5% in use, which came and went | Standby circuits | One for each client |

One wrong guess: for a quarter of an hour, circuits seemed to leak at clients, landmarks and endpoints alike. They were standbys, built as the overload eased, and they went again when it returned.
So nothing was found that grows without an end, and nothing was changed. An hour is too short to show where the log and the planners level off. The witnesses' step of 1.6 MiB each, after the deaths, was not traced.

### The shard that stopped answering

None did. The longest gap in saving was 0.6 s, with the leader's death in the run. Each shard sealed and indexed a segment of 256 MiB every eight minutes or so, which was the first suspect for [the old stall](memory.md#the-hour), and no leader changed for it.
A sync took 0.5 ms at the median, and 128 ms at most. The lead moved unasked only while 6,000 relays were being started, and once, for slow links, as a dead replica caught up.

[The other stall](limits-of-the-witnesses.md#leads-that-are-left) came after a pause at a change of day. On one machine, under load, the date was turned 106 times, and both shards' leaders were paused up to 1.2 s later, for 0.2 to 11 s.
`status` passed within 1.7 s of each pause, and receipts were saved within 3.6 s. So neither stall was repeated, and neither has a known cause.

## Power cuts

`tools/promise-check/power.py` ran on `b62e87c3` and 19 hosts. No directory replica shared a disk with a log replica, since any `fsync` saves every program's renames. The archive was two MinIO servers that sync, and each segment left the replicas within a second.
20 reporters sent messages, files and items of up to 2 MB, and an editor fetched. The operator placed and released holds, pruned, and replaced witnesses. The date was stepped three times, by a week in all.

| Power was cut to | Times |
|---|---|
| Every host, the operator's and the reporters' too | 30 |
| A majority of the directory and of the log, with three witnesses' hosts and a store | 11 |
| The rest of those | 8 |
| All of the directory, the log, the witnesses or the bureaus, or the operator and half the reporters | 36 |
| One host | 5 |

At the end the directory was restored from the first day's backup, and the log from its leader's disk. All lost power as the second `restore` exited, three times as the replicas started, and again after `resurvey`.

| People were told of | Found |
|---|---|
| 5,881 messages and 2,266 files that exited 0 | Their receipts, in every reading of the log until a prune took them |
| 8,170 stored messages and files | All, with the right hash, in every folder of their bureau |
| 3,622 items whose id was printed | All, at a new desk |
| Of those, 2,538 that no prune had touched, with 254 whose command was cut off | Each certificate verified, with all of its content Proved |
| 34 files that were cut off, and sent again by the same command | 23 were stored with all content Proved, and none was NOT KNOWN. For 11 the network was not yet back. |
| 67 holds, 63 releases and 26 prunes | In each of seven readings, just the holds that stood, and no pruned receipt. The prunes took 88,143 receipts, and a hold kept 16,179. |
| 20 changes of witnesses, of which 10 had to be given again | Her folder had each, and the last set served |

Her folder mends a ledger that the network has lost. So two of the readings came after a cut of all, with the operator kept off, and every reading of the holds used a copy of her folder from before her first order.

The check itself went wrong three times, and was mended as it ran. No requirement on the record was changed.

- Its own list of hosts was not synced, and the first cut emptied it. So half the reporters were idle for most of the first 18 cuts. That is also the only sign in this run that a cut drops writes: [the control](power-and-hosts.md#power-losses) was not repeated.
- A `release` was cut short. Given again, it said `there is no hold called`, and the check kept trying. It was then changed to take that for done. Had that one hold been lost, it would have looked the same.
- A backup was refused because its folder's last day had grown and been pruned, as the manual says. The check kept trying that too, until that order's folder was changed by hand. The next backup was cut four times, and succeeded at the fifth.
  Backups were then dropped for the rest of the run. Through all this, about 35 cuts met no new order.

A second reader found both changes weaker than the check had been. So backups are among the orders again, and a hold that a first try does not find fails the run. **The run was not repeated with that script,** and no backup that was cut short has been restored.

Not shown: a prune that is cut short, since none happened to be; a restore of the log that loses receipts; and a half-written block.
The audit counted 52 gaps and 367 unclosed sessions. They came with the cuts of reporters' hosts, none hid a receipt that was called saved, and they were not traced one by one.

## Ten times the load

### In the simulator

`bench/growth.py --scales 1 3 10`, on `fcad5b72` and busy cores. For one node:

| Scale | 1 | 3 | 10 |
|---|---|---|---|
| A planner's requests a second | 82 | 76 | 76 |
| Its ms a second on them | 115 | 147 | 149 |
| Its ms a second on timings and ticks | 13 | 23 | 23 |
| Calls a second at the directory | 75 | 130 | 365 |
| Cells a second at the busiest landmark | 4,752 | 11,546 | 37,235 |

A shard's receipts stay flat, and an instance's cells fall. So ten times the planners cost 13.5 times as much: each request meets a larger map, and each planner takes every timing.
That is under a tenth of the nodes' time, and was left. The landmarks are 64 at any scale, so by this count a fourfold burst at scale 10 just fills the busiest.
The script also showed a roster that grows with the square. That was its own mistake: it multiplied by the clients, whom the roster no longer lists.

With the same wire at both scales (`--transit-us 1200`), 4,000 clients, a burst and the loss of Frankfurt, scale 1 proved 72.4% and scale 10 proved 74.8%. No processor is ever busy there.

### On 130 hosts

`bench/split.py --trouble --seed 5941 --warmup-s 50 --duration-s 90`, on `af991912`, with 30 hosts of 4 cores and 100 of 8. The load is fourfold from 20 s to 30 s.
At 60 s Frankfurt dies, with its relays, its landmark, a replica of each group and a third of the planners.

The control ran between the two runs of scale 10. It was ten separate networks of scale 1 at once, on the very same hosts, so that each host had the same load and the same neighbours.

| | Scale 10 | Ten of scale 1 | Their range | Scale 10 again |
|---|---|---|---|---|
| In time, before the burst | **38.3%** | 55.7% | 41 to 74 | **40.7%** |
| In the burst | **12.3%** | 19.7% | 15 to 24 | **12.0%** |
| After it | **42.7%** | 57.9% | 44 to 69 | **34.6%** |
| Without Frankfurt | **42.4%** | 58.0% | 50 to 72 | **43.0%** |
| Refused as `Busy`, in all | 35% | 24% | 19 to 33 | 37% |
| Reply overhead at p99, in s | 4.4 | | 1.3 to 4.5 | 5.0 |
| Longest gap in saving, in s | 0.4 | | 0.4 to 1.6 | 0.4 |
| Taken by other tenants, of the mean host with clients and of the worst | 10%, 45% | 11%, 64% | | 12%, 60% |
| The wire's mean lateness, in ms | 2.9 | 1.5 | 0.7 to 2.5 | 3.4 |
| Packets over 1 ms late | 27% | | 13 to 18 | 27% |
| The nodes' cores | 169 | 183 | | 165 |
| Of those, planners | 11.0 | 7.8 | | 11.0 |
| Round trips, and truly detoured | 22.4 million, 7,400 | 30.1 million, 8,553 | | 20.9 million, 8,313 |
| Promises | No false proof; P3 unchecked in part | All held | | All held |

In the first run the replicas were told to stay for 60 s, and 20 hosts had not finished reading by then. So 320,833 receipts went unread. Those hosts also held their ports, which spoiled a first start of the control.

Neither fault did lasting harm. The loss of the site does not show at either scale, and a burst proved about as much a second as before it, or more.
But the gap is there before any fault, and is twice [the last one](power-and-hosts.md#adding-hosts). Other tenants took more than twice as much as then, and scale 1 itself fell from 76% to 56%, so the two do not compare.

With equal theft, the wire of scale 10 was twice as late. The guess is that a host with 129 peers sends more and smaller datagrams than one with 12. That was not measured.
A client's share hardly depended on her own host: most had 38 to 42%, whether theirs lost 1% of its time or 20%. Her circuits cross the others.

The simulator's result points to the wire, and not to the size. It does not clear the product. Before the burst, a sample of the clients had 27 to 30% of their offers refused as `Busy`, against 16% in the control, while the median host was a fifth idle.
So clients seem to take a host's stalls for a crowd, and hold back, although that cannot help. How much would prove if they did not was not tried. It is the next thing to try, in the simulator, once that has stalls.
