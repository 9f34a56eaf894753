# A cold start

## The problem

30,000 clients start with any bureau, on measured pings, among 100 bureaus. 0.8.0 then proved under 100 a second in time, and refused three offers in five as `NoPlanner`.

- A busy planner answered as a dead one does. The client took its endpoint for cut off, closed its circuits and dialled another.
- A client's first minute cost the planners 7.9 requests and 11.5 ms. That is 345 core-seconds for all, and the planners get about 2.5 cores of a full machine.
- A client searched the borders for each of 100 bureaus, and sorted them all in each turn while it dialled. 3,750 clients share a thread in the lab.
- Only the 16 nearest bureaus were weighed, so half of the never-twice clients were refused although a bureau would do.

## The roofline

The Earth and the relays take 14 of 32 cores. Of the other 18, the steady load needs about 13. While the clients start, their threads and the endpoints take 12.5, mostly for two or three bootstrap circuits each.
So planning has about 100 core-seconds until 30 s into the load, or 3 ms a client. It still needs about 150, by the planners' own count on real processes.
A request costs about 1 ms, against some tens of microseconds for its passes over the tables. So there is room, but it is spread thinly.

## What was tried

Real processes at full size, seed 1, one run each. Each row includes those above. Other tenants took much of the host in the marked runs, so those compare with nothing.

| Change | In time a second | Refused for the planners |
|---|---|---|
| None | 7 | 61% |
| Turns; every bureau, behind a filter that searches forwards; cheaper scouting, guessing and dialling; she keeps a plan that will do | 7,230 | 46% |
| The search forwards gives the ranking itself; she tries only named bureaus; neighbours share a planner under never-twice | 8,251 | 28% |
| An early redirect, an estimate for never-twice, and tables that stand for a second (marked) | 2,248 | 34% |
| That, with 3 threads a planner in place of 8 (marked) | 4,595 over a longer run | 50% |

The changes within a row were not timed apart. The simulator ran 3,000 of the clients on the whole map for a minute, all started at once:

| Version | Of offers, at the end | Plans | Lists of scouts | Refusals | Redirects |
|---|---|---|---|---|---|
| 0.8.0's planning | 53% | 5,020 | 7,998 | 10,540 | |
| The second row above | 62% | 3,269 | 7,962 | 15,764 | |
| **The fourth** | 63.2% | 3,350 | 6,724 | 5,900 | 655 |
| That, with no round of one or two scouts after six pings | 62.7% | 3,431 | 4,998 | 7,922 | 655 |
| That again, with no redirect | 62.4% | 3,310 | 5,958 | 8,812 | |

- Weighing every bureau made more lists full, and after a full list a client asked for each of the 100 in turn. I had not expected the mend to raise the refusals by half.
- Leaving out small rounds of scouts only turned them into refusals, and cost never-twice 2.6 points. It was dropped.
- The redirect saved a tenth of the planners' time.
- I guessed that the map's lock starved the planners. It is a quarter of their threads' time. For most of the rest they are runnable and wait for a core, and fewer threads only got a smaller share.
- The limits of never-twice for a new first landmark, last landmark and bureau were a quarter of the planners' time while the clients started.
- Starting all clients in one instant collapsed before the planners were reached, since the lab's eight client threads were full. That was last run part of the way through the second row.

## What is left

Seed 4127 was new. That build and 0.8.0 ran in turn, three times each, for 50 s of a cold start and 20 of a calm day.

| | 0.8.0 | Early 0.9.0 |
|---|---|---|
| Cold start, in time a second | 8; 3; 4 | **365; 10,287; 151** |
| From 25 to 30 s | 0; 0; 0 | **0; 8,370; 0** |
| Proved and saved at any time, in % of offers | 0.3; 0.2; 0.3 | 12.0; 35.8; 10.4 |
| Reply to saved in s at p99 | 35; 38; 35 | **56**; 7; **53** |
| Refused as `NoPlanner`, or now `PlannersBusy`, in % | 64; 66; 64 | 41; 18; 37 |
| Calm day, in time a second | 18,547; 16,283; 21,264 | 20,011; 18,691; 19,467 |
| In the worst 5 s | 16,782; 8,333; 19,508 | 15,733; 15,664; 17,341 |
| Of offers, in % | 59.9; 53.0; 66.3 | 60.8; 59.1; 61.1 |
| Of those sent, in % | 95.6; 95.1; 97.5 | 95.3; 92.1; 94.3 |
| Reply overhead in s at p99 | **4.5; 6.1; 3.2** | **4.8; 5.9; 5.6** |

Two runs of three collapsed again, in another place. Round trips were Proved, but their receipts took up to a minute to save.
The log used 1.9 cores in those runs and 1.3 in the good one. I guessed at clients' repeats of their claims, and at the log's own first search of the borders. [It was neither](a-crowd-at-the-log.md).

Even the good run held only 12,000 a second. Endpoints took 6 cores whether they carried 5,000 round trips a second or 20,000, so every other role waits for a core, and late circuits ask for more plans.
