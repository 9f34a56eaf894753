# The first search overshoots at a relay that claims too much

**Found by** the client's rig, in [the work on the pace](../queues-that-are-not-hers.md#what-is-left). It is **open**. The attempts below failed, and a fix may well be possible.

**It shows** in the first seconds of a transfer with 12 ms of slack, through a middle that claims 100,000 cells a second and sends far fewer.

**Cause.** Trains miss the replies that the relay also sends. A trace showed a second cause: a cut for a small queue is undone, and the same look then raises the rate again.
At the relay of 6,000 cells a second that took the pace from 3,839 to 8,273 at once.

These are the longest queue in ms, and the kB Unproved, in 15 s. Each is one run, on one seed.

| Tried, and undone | 2,500 cells/s, 12 ms of slack | 6,000, 12 ms | 6,000, 40 ms |
|---|---|---|---|
| As it is | 22, 81 | 45, 786 | 11, 0 |
| Each train counts its replies too | 4, 0 | 49, 480 | 12, 0 |
| The same, only if the trains queued | 61, 305 | 39, 609 | 11, 0 |
| Trains that queued count as a fifth slower | 10, 0 | 31, 399 | 45, 96 |
| No rise on the look that undoes a cut | 23, 89 | 26, 512 | 11, 0 |
| That, and counting replies | 4, 0 | 19, 256 | 12, 0 |
| An undone cut ends the search | 14, 16 | 15, 96 | 11, 0 |
| That, and counting replies | 4, 0 | 22, 288 | 12, 0 |

None keeps every case within its slack, and nor did four other settings of these. Counting replies also takes the relay's use from over 80% to about 72% in the first two cases.
Ending the search at an undone cut is the best lead. Its cost on links with bursts, for which cuts are undone, was not measured.

**Test.** `known_issue_the_first_search_stays_within_the_slack_at_a_relay_that_claims_far_more`.
