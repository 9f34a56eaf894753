# What the cooperative spends on a round trip

**Problem.** At full size, endpoints cost 189 µs for each Proved round trip against a floor of 50, the log 39 against 10, planners 19, and the directory 14 against 2.

**Outcome.** The floors were missed by far. What was kept is worth about a twentieth of an endpoint, by the profile. Fewer wake-ups were built, gained less than they cost, and are in [a patch](a-cheaper-cooperative.patch).

## The account

`bench/peak.py calm --seed 5` with `e5f7c820`, on 32 virtual EPYC cores, without link-time optimisation. It has 6 s of the kernel's counts, 8 s of samples with the kernel's stacks, and 1.5 s of system calls.
Times are µs for each of 24,000 round trips a second.

| An endpoint's thread | Wake-ups for a round trip | µs each | µs for a round trip |
|---|---|---|---|
| Circuits | 2.2 | 60 | 130 |
| Calls | 0.33 | 78 | 26 |
| Survey | 0.14 | 77 | 11 |
| Summaries of the snapshot, and syncs of bookmarks | | | 5 |

| What wakes the thread for circuits | Share | Its system calls, after `ppoll` |
|---|---|---|
| A cell that is passed on or answered | 43% | `recvmmsg`, a `read` that shows steps of the clock, a send |
| A service's reply | 30% | `recv`, a send |
| A cell that brings only claims or a question | 8% | `recvmmsg`, `read` |
| A timer, mostly for a notice that found no ride | 6% | A send |
| The log's answer | 1% | `read`, a send |
| Several of those at once | 12% | |

| Its 130 µs | |
|---|---|
| Writing to the service, with the loopback's delivery; reading from it | 15; 4 |
| Sending cells; receiving them | 8; 4 |
| Going to sleep and waking | 14 |
| Being put off its core by the thread that it has just woken, and coming back | 9 |
| AES-GCM; key agreement; clocks | 5; 2; 2.5 |
| Trees; the allocator; copying | 8; 7; 4 |
| The rest of our own code | 42 |

So the kernel alone takes 56 µs, which is over the supposed floor. A round trip makes eight system calls and seven allocations, by reading, and an endpoint signs nothing for it.
A wake-up cost 55 to 66 µs at every endpoint, whether that had 140 a second or 3,200. The caches go cold because the core runs other processes in between, however briefly.
The samples lie on 133 pages of code, and on the first use of each small object, at 0.3 to 0.5 µs each.

Calls were counted in a world of seven of those bureaus with all their clients, in the half minute after the warm-up:

| Each second | Calls |
|---|---|
| An endpoint | 10 to 12 with claims, 3 for plans, and about 1 each with bookmarks, feedback, timings and for the directory's news |
| A shard's leader | 120 to its followers, 20 writes to witnesses |
| The directory's leader | 56 to 100 to its followers, 80 to 180 writes to witnesses |
| Every replica | 8 reads of witnesses |
| A planner | 4 confirmed reads, 13 with news for the others |

A sixth of the runs cannot wait, and those make most of the calls with claims. Planners ask for most of the directory's rounds of the witnesses, since news counts only after a read that began later.
Over half of the wake-ups of an endpoint's thread for calls are timers that send nothing.

## What was kept

| Change | Its part of the profile before, in µs |
|---|---|
| A surveyor's turn scans no anchors. Landmarks gain the same. | 3.5 |
| Queues for trees, in a circuit's jobs, a sender's replies and a service's requests. The soonest timer lies outside its tree, and a lone cell's arrival in its job. | 5, of which some remains |
| A request carries its sender's record, where a hash table had it. The directory's last read is remembered, a lone instance looks at no pulse, and only a handshake reads the date. | 2.5 |
| A summary hashes only the relays that have changed, copies them once, and counts owners only among those that it may name | 2 |

None could be timed by itself: no run of the new build was calm, since the hosts took up to 4.3 cores. The survey's thread took 0.18 to 0.20 cores, against 0.21 and 0.26 before.

## What was dropped

**Talking to a busy service in turns that cells bring anyway.** While requests of different clients come closely, its replies wake nobody. Both ways are served at most every 2 ms, and at least every 5.
The variants took turns every 2 s within a run. These are the cores of all threads for circuits, and their thousands of wake-ups a second.

| Run | At once | 1 to 3 ms | 2 to 5 ms | 3 to 8 ms |
|---|---|---|---|---|
| The 48 s before a storm, medians | 3.29; 43.4 | 3.23; 39.7 | 3.21; 38.4 | 3.13; 35.7 |
| Its calmest 20 s, means of two or three turns | 3.34; 45.3 | 3.19; 41.6 | 3.09; 39.3 | 3.08; 35.6 |
| A slower host, in and out of storms | 3.23; 36.1 | | 3.18; 34.0 | |
| That host at scale 0.6, with 4.3 cores taken | 2.62; 24.2 | | 2.52; 21.7 | |

That is 2 to 10 µs, and up to a sixth of the lab's service. The price is about 3 ms on a reply, by calculation, and 10 at most; the runs were too noisy to show it. So it traded 2% of a user's wait for 1% of the product's CPU.

**Letting hurried runs wait 250 ms, and not 100.** The threads for calls went from 0.70 to 0.62 cores, and the log from 0.84 to 0.82. That is 4 µs, and those who wait for a receipt would pay for it.

## Wrong guesses

- I expected cost to follow wake-ups. An eighth fewer saved a fortieth: most of it is the first touch of each circuit's and socket's state, and a full machine batches by itself.
- I expected link-time optimisation to take a quarter off our own code, since the profile is full of small generic functions. [It did not](fetching-ahead.md). They stand high because they are the first to touch some data. That build takes 29 minutes on a busy machine.

## Not built

| Idea | Estimate, in µs | Why not |
|---|---|---|
| `io_uring`, to send and sleep in one call | 15 | It needs unsafe code, and a second loop where it is forbidden. |
| `epoll` for `ppoll` | 4 | Pacing needs a second, finer timer. |
| Notices that leave in any turn near their deadline | 2.5 | A second set of timers |
| Planners that use the ordinary poll of the directory | 2 | A dead relay would stay in plans for up to 2 s longer. |

The log and the directory are unchanged. Signatures are 3.4 of the log's 35 µs, and the rest follows its [calls and commits](a-crowd-at-the-log.md#what-is-left).

## The cooperative's cores

For each 10,000 Proved round trips a second, on [the calm day](where-the-time-goes.md#after-it) of 23,900: endpoints 1.9, the log 0.4, planners 0.2, the directory 0.14, and the witnesses under 0.1. That is 2.7.
At 14,900 a second on a slower host it was 3.7, since the standing work is the same.
