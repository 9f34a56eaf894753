# An hour's memory

The aim is that no role's memory moves by more than 3% in an hour of `fenwater` at scale 1. Three roles still miss it.

Memory here is resident and private, so without code or the page cache, and is summed over a role's processes. Each figure is a mean of ten minutes, since a log replica
swings by a quarter between saves. The first ten minutes fill the caches, and are left out of the comparison.

## What grew

A run of 24 minutes on overloaded hosts showed endpoints up by 11% and planners by 7% in its second half, and still rising. heaptrack, attached to one process of each role, found the first two rows.

| Cause | Mend |
|---|---|
| QUIC keeps a spare stream for each that a peer may open, and fills that pool one call at a time. At 1,024 for each landmark, a planner grew for as long as it ran here. | Landmarks get 32. |
| Caches had a size but no age, so they filled with dead entries for hours: a planner's legs and refusals, and the contexts that an endpoint had sent. | `InUse` forgets what is idle. Smaller caches would fill sooner, but must be sized for each network. |
| The allocator stayed at the size of the worst burst. | Endpoints and planners give back what is freed, as replicas did. Another allocator would cost each of 6,000 relays more, and was not tried. |
| A client kept about 200 bytes for each circuit that it had stopped. | It keeps an 8-byte name. |
| A shard's table of contexts was built up again with each segment. | It keeps its room. |

The first guess for the planner was its geometry alone, which was under two fifths of the growth.

## The hour

`bench/split.py --scale 1 --seed 705 --duration-s 3600`, on ten hosts of 8 cores and three of 4. It sent 92 million round trips, of which 26,407 were truly detoured, and every promise held. In MiB:

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | Last against second |
|---|---|---|---|---|---|---|---|
| Relays | 6,631 | 6,651 | 6,658 | 6,664 | 6,668 | 6,672 | +0.3% |
| Clients | 1,736 | 1,830 | 1,850 | 1,872 | 1,891 | 1,906 | **+4.2%** |
| Endpoints | 579 | 605 | 600 | 610 | 608 | 610 | +0.8% |
| Log | 484 | 515 | 513 | 517 | 520 | 536 | **+4.1%** |
| Planners | 172 | 176 | 181 | 188 | 189 | 189 | **+7.4%** |
| Directory | 119 | 122 | 108 | 107 | 108 | 109 | −11% |

Those are the report's readings, once a minute. Readings every 7 s agree, but for the log, where they give **+6.0%**.

| Role | What is left |
|---|---|
| Planners | All three stepped up by 3.5 MiB in the 26th minute, and were flat after. That fits one doubling of the table of links, which holds the last 30 minutes. It was not confirmed. |
| Clients | Each gains 2.6 kB in 40 minutes, and the gain had not stopped. In the simulator under a quarter of such growth is the counts that a session must keep for circuits that had an Unproved round trip. The rest is spread over buffers and tables. |
| Log | A follower of two shards rose from 130 to 145 MiB after the 35th minute. Its segments' contexts did not grow. The cause is unknown. |
