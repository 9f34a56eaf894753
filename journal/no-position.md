# A proof with no position

## The problem

0.6.0 listed six false proofs. Two came from the client's disc (a router that travels, a city's far district), and the others from clocks and
anchors that were guessed at. Each patch to the recognition of networks had bred a new case. A client's disc was trusted, so any mistake in it was a false proof.

## The rule

The first stage is a loop through the first anchor, so its bound needs only that anchor's gap from the forbidden regions. Later stages keep the bound
that they had. Never-twice uses the first and last stages, by the same two bounds, so the legs' own timing went.

## Choices

| Question | Chosen | The other way, and why it lost |
|---|---|---|
| Where released receipts are judged | `alibi_proof::released`, the old code moved whole, with its pinned digests unchanged | One `Terms` with an optional client. Every caller in the client and the planner would have had to know both rules. |
| How the log and audits meet both | Two small enums, `Times` and `Limits`, in `core/records` | Generic code over a trait: more lines, for two cases of which one is frozen. |
| How a new context is told from an old | 65,536 is added to the shard's number, which no release wrote. It costs 2 bytes. | A reserved client key in front costs 32 bytes in each context. A false disc as a mark would have put a position into receipts that promise none. |
| Where `timing` lives | In the context | In each claim, as first planned. A circuit has one timing, a claim with no times would have had none, and it cost a byte a receipt. |
| An item's tag | A third variant where the optional story was, so a session without one keeps its bytes and its id | A new field would have changed every stored session's hash. |
| A claim that 0.6.0 signed and never saved | The new log judges it by the released rule, and audits count it as such | Calling it Unproved would have changed what she was told when she sent it. |

Times under one rule prove nothing under the other's limits: that is `wrong_stages`.

## Never-twice's geometry

The last stage's limit for a country needs a detour search, where the old rule needed a gap from a table. Countries are taken in order of their gap
from the first anchor, and each search gives up once it cannot beat the least detour so far. `geometry_speed`, on the dev profile, one run on a busy machine:

| Terms | Median | p99 |
|---|---|---|
| Never RU, no landmark | 11 µs | 37 µs |
| Never RU, one landmark | 28 µs | 88 µs |
| Never-twice, anchors never seen | 4.4 ms, of which 3.1 is the first anchor's table of gaps | 7.9 ms |
| Never-twice, the same anchors again | 1.6 µs | 2.6 µs |

Terms no longer differ from one client to the next, so the log's cache of geometry has one entry for each chain of anchors and policy.

## A wrong guess

The first test of the frontier assumed that two anchors in different countries can always meet never-twice. Lahore is within 30 km of India, so it is in both regions.

## What it gained and cost, on real processes

`fenwater` at scale 0.3, three runs each of 0.6.0 and `15cfcd70` in turn; [the earlier figures](earlier-figures.md#070-against-060) have the table. The new wire, the witnesses and the planner changed together, so their gains are not apart.

- The share fell by 1.5 points. Never-once went from 85.5% to 82.4%, and its ceiling from 89.8% to 87.0%, so that is the rule's cost. Never-twice rose from 61.0% to 64.8%.
- CPU for each round trip fell from 919 to 749 µs at the median. The witnesses took 1 to 2 CPU-seconds of a run, and the simulated Earth about 175, up from 164.
- The p99 of a reply's overhead fell from 89 ms to 3.5. Nearly all of the old figure was time for which an offer was held, probably for the endpoint's clock.
