# The baseline

Commit `69f82d8`, called `baseline`, is the first that ran the whole path. Later speed is measured against it.

`alibi lab world fenwater --scale 0.05` (seed 7, 120 s), on a 32-core machine that was compiling at the time:

| | |
|---|---|
| Offered | 199,934 |
| Proved and saved | 119,078, or 992 a second: 76.9% of the ceiling of 154,909, and 98.8% of those sent |
| False proofs, lost receipts, truly detoured | 0, 0, 88 |
| Reply overhead | 2.3 ms at the median, 7.7 ms at p99 |
| Reply to saved | 2.31 s at p99 |
| CPU of all nodes for each round trip | 3,753 µs |
| An independent recheck of a fifth of the clients | 33,191 receipts, no fault |
| `alibi demo` | 6.6 s |

On two quiet 8-core machines, seeds 11 and 12 gave 77.5% and 78.2% of the ceiling, at 2,171 and 1,889 µs.

What it showed: nearly all of the gap was refusals, not failed proofs, so it lay in planning. Six log processes used more
CPU than all 364 relays, because they committed for every few receipts. And at scale 1 it did not work at all: 30,000
clients starting together drove the planners into congestion collapse, and 97% of round trips were refused for want of a plan.
