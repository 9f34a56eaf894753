# Telling a diversion from a stall

## The problem

An audit called every round trip that was over 5 ms late a "long detour". On Wi-Fi nearly all of those are stalls, so a real diversion of 15 s was one line among 2,175.
An editor should hear of a diversion within 10 s, and hear nothing in an hour of stalls.

## Why the receipts cannot do it

The first plan was a detector at the desk, over each stage's times in the receipts. Reading the client ended that before any code was written.
After one round trip that is late by more than jitter, the client holds its payload and probes, and probes get no receipts. So a stall and a diversion each leave one late receipt, or a few that were in flight together.
If the diversion takes every route, no later receipt comes at all, and the log's only clock is the day. Silence would then be the sign, and an idle reporter gives the same.

So the one detector is in the client, which has the probes. It signs a new kind of run, which goes ahead of the claims and so does not share their wait of up to 4.4 s.
The desk and the audit only read those. The price is that receipts from earlier releases show no shifts.

## The rule

Every answer through six looks, 0.6 s apart, is late by more than jitter explains. A stall delays some packets, and a longer way delays all.
Six looks was chosen by arithmetic and never changed: on the mobile link below, about 3% of probes meet a stall, and five more in a row is one case in 40 million.

A shift that stays within the limit raises nothing. Those round trips are Proved, and an upload's own queue is such a shift.

## When to probe

That was the hard part. A detour looks like a queue, so the client's allowance comes into force just when the looks are needed. But probes that ignore the allowance feed a real overload.
Each row is 240 diversions of 15 s on Wi-Fi, on seeds 0 to 19 of `testing/sim/tests/shifts.rs`. "Late" is not in the log within 8.5 s.

| Commit | The probes | Late | What it cost |
|---|---|---|---|
| 7652d9d5 | Wait for the allowance | 44 | Tries at new circuits took all of the allowance. |
| Not kept | Wait for it only in an overload | 5 | A stall during the diversion passed for an overload. Leaving a detour took 2.3 s, against a limit of 2, since the probes spent the allowance and fed the circuit's health. |
| 3b8e48f5 | The same, but never while the last two times agree | 2 | One stall still starved the rest. |
| 09c1712a | Go free, but only once the circuit's own probes have ended | 14 | Those own probes wait for the allowance. |
| 84e9b7e4 | Go free, unless a doubted circuit's times have never agreed. Only the detector hears them. | 1 | After a burst, a nearly full machine proved 73% where it had proved 99%. Round trips that were in flight together agree in any queue. |
| Kept | Go free until two times in a row are unlike those before | 1 | That machine regains its rate. |

Two guesses about the figures in a shift were wrong. A stall in one stage, just before a diversion of another, made both stages' least times look unchanged, so the first look no longer counts toward them.
I had first blamed the running estimate of the usual time, and replaced it with the circuit's least. That was simpler, and did not help.

One of the client's tests wanted over 150 proofs of one seed, which gave 155, and 136 once the probes had moved its draws. Over 60 seeds the mean is 167 without the detector and 165 with it, with a spread of about 27 in both.
So that test now holds the mean of those 60 to the same limit.

## Results

These are from seeds 1000 to 1019, which were run once, after the last change. Six reporters send 2, 10 or 100 round trips a second, under both timings.
A diversion takes all that a reporter sends, or all that comes to the bureau. The desk's asking adds up to a second.

| Link | Diversions in the log within 8.5 s | Median, by kind of reporter | Slowest | In 20 reporter-hours of stalls |
|---|---|---|---|---|
| Wi-Fi | 240 of 240 | 3.4 to 4.3 s | 5.5 s | 893 late round trips, and 0 shifts |
| Mobile | 235 of 240 | 3.7 to 5.1 s | 8.6 s, and four never | 3,760 late round trips, and 0 shifts |

All four misses were under `echo`, and were not traced. In the one miss of the tuning seeds, the client took the diverted circuit for dead before the looks were done.

Two runs of that world on real processes had `alibi desk app` beside them. In one, the leaders of a shard and of the directory were killed a second into the diversion.
The desk printed all twelve alerts, 3.9 to 5.2 s after the diversion began, and no other.

## The misses, traced

| Cause | Change |
|---|---|
| Under `echo`, every late answer excused the next overdue question, so the wait for a cue never doubled. No probe could leave, and the circuit was taken for dead. | Only a timely answer does that now. This mended the one traced miss on Wi-Fi, and none on the mobile link. |
| She had left her circuit for a stall just before the diversion began, so nothing probed it. | While she has no circuit, she probes the old one twice more. |
| A standby took over, and never got payload, so it was not watched. | It is watched from then on. |
| The detour missed the limit by 7 ms, where jitter reached 30. | None |

My first guess at the first cause was that probes expired before their answers came. They last over a second.
On seeds 1000 to 1029, 4 of 360 mobile diversions were missed after the first change. Looking back only while offers wait gave 5, and without that condition 3. The third change was not run on those seeds.
On seeds 2000 to 2019, run once after all three, each link had 240 of 240 in the log: within 5.4 s on Wi-Fi, and 6.5 s on the mobile one.

The second and third changes (4ea2e9d6) were then taken back. With them, the simulator's nearly full machine proved 15.0% against 53.5% with room, which is under the test's bar of three tenths.
The probable cause is that a look back does not wait for the allowance, and an overload leaves many clients without a circuit.
So about one mobile diversion in a hundred was still missed, until [a later mend](bugs/uneven-diversion-raises-no-alert.md).

They were tried once more, with a look back that waits for the allowance. The overload tests then pass. On seeds 1000 to 1099, 2 of 600 mobile diversions were missed, against 5 without the changes.
So few cannot show a gain, and the two misses were on new seeds, so this was not kept. All seven were diversions at the bureau, of a reporter who sends 100 round trips a second.
