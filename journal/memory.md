# An hour's memory

The aim is that no role's memory moves by more than 3% in an hour of `fenwater` at scale 1. Clients, the log and planners still rise by more, after two rounds of mends.
Both rounds removed growth in what is in use. In clients, and probably in the log, most of what is left is free room that glibc's allocator cannot give back.

Memory here is resident and private, so without code or the page cache, and is summed over a role's processes. Each figure is a mean of ten minutes, since a log replica
swings between saves. The first ten minutes fill the caches, and are left out of the comparison.

## The hour

`bench/split.py --scale 1 --seed 8141 --duration-s 3600`, on ten hosts of 8 cores and three of 4, with a build from before this release's last changes. It proved and saved 25,612 round trips a second,
76.8% of those offered. It sent 95 million, of which 26,133 were truly detoured, and every promise held. `bench/memory.py` read each host every 5 s or so. In MiB:

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | Last against second | By the report's readings |
|---|---|---|---|---|---|---|---|---|
| Relays | 6,626 | 6,645 | 6,653 | 6,659 | 6,669 | 6,673 | +0.4% | +0.4% |
| Clients | 1,244 | 1,328 | 1,347 | 1,362 | 1,386 | 1,392 | **+4.8%** | **+4.4%** |
| Endpoints | 578 | 673 | 672 | 665 | 657 | 651 | −3.2% | −4.9% |
| Log | 458 | 539 | 555 | 570 | 586 | 582 | **+8.1%** | **+4.7%** |
| Planners | 152 | 157 | 159 | 161 | 164 | 165 | **+5.2%** | **+5.4%** |
| Directory | 117 | 120 | 109 | 106 | 106 | 106 | −12% | −11% |

The table flatters. In the 12th minute a log shard stopped answering for some seconds, unasked, and changed its leader. That left clients 4% larger, endpoints 14% and the log 17%, and so raised the
figure that the last is set against. All three were level in the last quarter of an hour, which is too short to show a bound.

The hour before the second round had seed 705, the same number of hosts, and no such step:

| Last ten minutes | Relays | Clients | Endpoints | Log | Planners | Directory |
|---|---|---|---|---|---|---|
| MiB | 6,672 | 1,906 | 610 | 536 | 189 | 109 |
| Against the second ten | +0.3% | +4.2% | +0.8% | +4.1%, or +6.0% read every 7 s | +7.4% | −11% |

The builds differ in more than these mends. Above all, that one had [quick claims](claims.md#why-it-was-taken-out), so its log took more runs.

## A small hour

`fenwater` at scale 0.05, seed 8141, on a development build of 12987923. It had four cores of a machine that was busy with builds, so only 23% of the offers were Proved.
It sent 1.8 million round trips, of which 806 were detoured, and every promise held. Saving paused for 2.9 s at most. All homes together grew evenly, to 290 MiB.

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | Last against second |
|---|---|---|---|---|---|---|---|
| Relays | 1,049.9 | 1,052.9 | 1,053.5 | 1,054.2 | 1,054.8 | 1,054.8 | +0.2% |
| Clients | 78.6 | 84.8 | 85.2 | 88.8 | 90.8 | 91.2 | **+7.5%** |
| Endpoints | 49.6 | 52.4 | 52.5 | 55.0 | 55.4 | 55.0 | **+5.1%** |
| Log | 83.6 | 112.8 | 122.8 | 151.6 | 163.8 | 165.5 | **+46.8%** |
| Planners | 70.9 | 72.7 | 74.0 | 74.3 | 74.6 | 74.9 | **+3.1%** |
| Directory | 52.0 | 53.9 | 54.4 | 54.9 | 55.2 | 55.2 | +2.5% |

Each log replica was level between steps, of about 1.7, 3.3 and 6.5 MiB, near the 9th, 17th and 35th minutes. That is a table which doubles. By arithmetic, 5.3 MiB of the last step is the table of recent runs,
which stops at 21 MiB. The other roles rose by under 0.5% in the last ten minutes, and their earlier rise was not traced.

By its source, QUIC keeps a few dozen bytes, until the connection ends, for each call that is refused only after a wait. Such calls are rare, and that was left.

## What is left

The running processes' heaps were read through `/proc`, and their chunks counted.

| Role | What was found |
|---|---|
| Clients | From the 30th minute to the 44th, one process of 3,000 gained 1.0 MiB in use, and 4.1 MiB of holes. The rise began when every client renewed its contacts, and ended a quarter of an hour later. That the renewal caused it was not shown, and the shrinking of lists may make holes too. |
| Log | A replica has 9 to 13 heaps, one for each of its threads at their most. They hold 23 to 70 MiB in use, and 27 to 79 MiB of holes, part of which stays resident. The deposed leader stayed at 95 MiB, beside followers of 70. Most of the later rise was in the new leader. |
| Planners | Each gained 2.7 MiB with no step, until the 45th minute. Clients' links explain about a fifth, by arithmetic. The rest is unknown. |

On one machine, at 12,500 receipts a second, a leader also rose from 130 to 170 MiB when it first indexed a segment, and stayed there. Followers rose by 6.

The next thing to try is an allocator that keeps each size on pages of its own, in every role but relays. Fewer glibc heaps would be a smaller change. Neither was tried.
A session must keep something for each circuit that had an Unproved round trip, so a client can never be quite flat: that is now about 3 bytes a minute.

## What bounds each table

This comes from reading the code, and no run was made for it. It bounds what is in use, and not the allocator's holes. No table was found that grows with receipts or requests without an end.

| In a log replica | Bound |
|---|---|
| Recent runs | Two generations of 400,000 leaves. They fill at the rate of the shard's runs, which can take hours. |
| The open segment's contexts and snapshots | 12 MiB of each on disk, which is about 500,000 contexts. The table keeps its room, so it doubles until the busiest segment yet has been cut. |
| Readers' dictionaries | Four segments', and four reads at once |
| The leader's circuits and geometry | 100,000 of each, and only those used in the last three minutes |
| Snapshots | The newest 512, and 1,024 that were fetched |
| Runs that wait | 65,536 |
| Raft's entries | Those since 16 saves ago, and no more than 256 MiB of the saved ones |
| Connections, shares, and endpoints that were heard | One for each enrolled key |
| A mark's days | 96 that were filed and 96 that were lost |
| Segments and their files, pruned or not | **None**: by arithmetic about 1 kB each, so under 1 MB for a shard that fills with 150 GB, and 0.4 MB a year |
| Losses, and the names of released holds | **None**: tens of bytes for each restore or name |

The first two and the snapshots fill slowly, and could each explain a rise that lasts an hour. Which did was not measured.

| In a planner | Bound |
|---|---|
| Relays, operators and blame | Those that the directory lists |
| Places | 2,048 |
| Links | One for each pair of one-degree areas that was timed in the last half hour |
| Goals, legs, refusals and bureaus | 100,000 each, but a million legs, and only while in use |
| Shared tables | Dropped each second |

| In an endpoint | Bound |
|---|---|
| Hellos that were seen | Two generations of 200,000, in 4.5 MiB. It gains one for each payload circuit and doubles as it fills, so it can explain steps for hours. That was not measured. |
| Circuits, their timers and their clients' shares | 200,000 and 512 MiB of buffers for each thread. Each goes when its circuit closes. |
| In each circuit | One window of round trips, 8 contexts, 8 landmarks and 256 errands |
| Senders and their kept replies | Until about a minute after a sender's last circuit; 4,096 messages each, and 256 MiB in all |
| Creates that wait | 2,048 in the porch, and 4 each of 2,048 strangers |
| Checked credentials | Those used in the last two periods of 5 minutes |
| Requests at a framed service | 8,192, for 20 s, and 64 MiB unwritten |
| Contexts sent to a shard | 65,536, and only while in use |
| Losses by host | **None**: tens of bytes for each host that it has had a connection with |
| The pulse's channels | **None**: one key and count for each run of a watcher. Forgetting one could use a nonce twice. |

The last two grow with the cooperative's hosts and restarts, and not with load.

A client's outbox, queue and memories of relays, leases and bureaus have fixed sizes, or end with their circuit or time. Its counts do not: it keeps 24 bytes for each circuit that had an Unproved round trip, and 8 for each that it stopped, until it exits.
Forgetting one would let that circuit carry more Unproved payload than she allowed.

## The second round

### Clients

In the simulator, 300 clients ran for an hour in the full network, and each live allocation was put down to its caller. Bytes gained by one client, from the second ten minutes to the last:

| What | Before | After | Mend |
|---|---|---|---|
| The list of circuits | 1,237 | 56 | A circuit takes over 2 kB, and the list stayed as long as its worst moment had made it. A client now shrinks its lists every 30 s. |
| Counts of circuits that were left unstopped | 213 | 34 | An idle count is packed into 24 bytes. Rounding it up to whole round trips would be smaller, but would stop a rebuilt circuit early. |
| Names of stopped circuits | 78 | 78 | |
| All | 1,735 | 275 | |

The hour's outcomes were the same with and without. That run also shrank the outbox's lists, which had not grown, and the client does not.

Real processes grew where the simulator did not. After an overload, 600 clients held 8 MiB more than before, and one trim freed over 5. So `proxy` and the lab's clients now give back what is freed, as nodes do.

### Planners

The step of 3.5 MiB was the table of links. It took 3,392 KiB, and doubles past 57,344 entries. Surveyors measure 38,000 links at once, and clients add about 15 a second, each kept for half an hour.
Each area now has a sorted row, which grows by a sixteenth, and the step is gone. A shorter life for clients' links would save more, but they are all that is known of the ways between volunteers.

### The log

`logbench` drove three builds side by side at 12,500 receipts a second. A follower's mean, in MiB:

| | Minutes 5 to 10 | After one segment | After two |
|---|---|---|---|
| Before | 61.8 | 66.9 | 70.1 |
| The heap is trimmed at uneven times | 63.5 | 69.3 | 70.0 |
| And saved entries are purged twice a second, not once a save | 58.8 | 65.2 | 66.0 |

The guess was that saves and trims, both every 10 s, drift past each other, so that for minutes a trim comes only when least is free. At 33,000 a second a follower's mean over 20 s did move
between 73 and 82 MiB with that phase. In the table it explains 3 MiB at most, so it is not shown to be what raised one by 15 in the earlier hour.

A reader of the open segment made the next one copy all its contexts. They now share all but the last 1,024, and a segment's are dropped once it is read by its index. No editor reads during the hour, and the gain was not measured.

## The first round

A run of 24 minutes on overloaded hosts showed endpoints up by 11% and planners by 7% in its second half, and still rising. heaptrack, attached to one process of each role, found the first two rows.

| Cause | Mend |
|---|---|
| QUIC keeps a spare stream for each that a peer may open, and fills that pool one call at a time. At 1,024 for each landmark, a planner grew for as long as it ran here. | Landmarks get 32. |
| Caches had a size but no age, so they filled with dead entries for hours: a planner's legs and refusals, and the contexts that an endpoint had sent. | `InUse` forgets what is idle. Smaller caches would fill sooner, but must be sized for each network. |
| The allocator stayed at the size of the worst burst. | Endpoints and planners give back what is freed, as replicas did. |
| A client kept about 200 bytes for each circuit that it had stopped. | It keeps an 8-byte name. |
| A shard's table of contexts was built up again with each segment. | It keeps its room. |

The first guess for the planner was its geometry alone, which was under two fifths of the growth.
