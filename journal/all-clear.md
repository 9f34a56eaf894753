# Alerts by default, and the all-clear

## The problem

An alert needed answers from the diverted circuit ([shifts](shifts.md)). So the worst diversions, which hold packets for long or drop them, raised none. Each mend added more looks at dead circuits, and eight tests still failed.

## The rule

Every Unproved receipt raises an alert, unless the client signs an all-clear for it. Whatever fails in the client can then only add alerts.

| Choice | Why |
|---|---|
| Only a signed all-clear clears. A later Proved receipt does not, by itself. | The log keeps no time of day. A desk that reads both at once cannot tell a proof 1 s later from one after a diversion of a minute. And a later number may have left before the trouble began. The client knows both, and signs one all-clear a second at most. |
| A round trip's own lateness counts against the three seconds. | Otherwise a delay of 5 s that lasts 7 s would be cleared. |
| A session's nonce says that its client signs all-clears. | Old receipts then raise nothing, at a new desk too, and no stored format changes. |
| A circuit that holds up her round trips for 5 s is signed as an outage. | I had not expected to need this. Without it, eleven of the simulator's tests failed, of which six passed in 0.8.0. Under `echo` a late cue keeps all payload from leaving, so there is no Unproved receipt. |

## The probes

A bounded reserve was not enough: twelve probes from every client collapse a nearly full machine. These are the two worlds of `testing/sim/tests/overload.rs`, on seeds 3 and 4, which need about 0.89 and 0.16.
False alerts are in 12 reporter-hours on tuning seeds, with outages signed after 3 s.

| The probes | Proved after a burst | On a full machine | False alerts: Wi-Fi, mobile |
|---|---|---|---|
| None, and no new records | 0.96, 0.97 | 0.28, 0.32 | |
| None, with the records | 0.94, 0.95 | 0.25, 0.29 | |
| Every 0.5 s, without the records | 0.15, 0.11 | 0.00, 0.00 | |
| The same with the records, but none once she is swamped, unless the delay is steady | 0.44, 0.50 | 0.00, 0.01 | |
| Every 1 s unless the delay is steady, and charged to the allowance. An unfit circuit gets them from 1 s on, at four times the price. | 0.78, 0.84 | 0.06, 0.04 | |
| The same from 2 s on | 0.88, 0.90 | 0.10, 0.20 | 0, 0 in 8 hours |
| None for an unfit circuit | 0.92, 0.93 | 0.22, 0.27 | 12, 37 |
| **Kept:** from 2 s on, only if she has met no more than one queue, and a first late answer is not called steady | 0.93, 0.94 | 0.24, 0.29 | 0, 7 |

So the records cost about 2 points after a burst, and the probes 1 more. I had first suspected the records. The last seven false alerts were all outages, so an outage now takes 5 s.

## Results

These are from seeds 7000 on, which were run once, after the tuning. The reporters send 0.5 to 100 round trips a second, under both timings.

| Link | Diversions of 15 s with an alert | Median, and slowest | False alerts in 40 reporter-hours | The same over TCP |
|---|---|---|---|---|
| Wi-Fi | 600 of 600 | 5.2 s, 9.0 s | 0, beside 4,883 Unproved | 345 |
| Mobile | 600 of 600 | 5.2 s, 10.7 s | 12, beside 15,703 Unproved | About 30 an hour, on tuning seeds |

The desk's asking adds up to two seconds. The median was about 4 s in 0.8.0, which gave no false alerts in these worlds.

## A desk that was stopped

At first it raised one alert for each reporter, story and day, beside the shifts. On real processes a diversion of 300 ms under `echo` gives an outage and no shift.
So of two diversions, 75 s apart, a desk that had been stopped showed only the first. It now raises one for each circuit, and for each outage.
One for each session would merge a whole day of a proxy. Splitting at each Proved receipt fails because an outage overtakes the claims that wait.
The cost is more alerts than a watching desk would have raised, if a reporter lost several circuits within a minute.

Two spells on one circuit were still one alert. Each alert now has the numbers of its round trips, and a stopped desk joins only those that adjoin. An outage is signed with the number that was next when it began, so it adjoins its own spell.

## What is left

- **TCP.** A circuit that stops while her kernel holds payload is reset, and nothing can then clear its last round trips. [The figures](#over-tcp) are below.
- On seeds 1000 to 1299, one of 1,800 mobile diversions raised no alert. A stall had stopped her circuit 2 s before, and no new one passed its probes. She was refused throughout, and none of her payload was diverted.
- The simulator sends only messages. False alerts during an upload were not measured.

## Probes that took an upload's room

On a lossy link some piece is always in doubt, so the probes for pieces never paused, although the next Proved pieces cleared those doubts anyway. The test of random loss failed for it.
A Proved round trip of several cells now puts the next probe off by 300 ms. These are an upload's shares of a 30 Mbit/s link with 2% loss, on seeds 1 to 8:

| Version | Least | Mean |
|---|---|---|
| Before the all-clear | 0.52 | 0.62 |
| With it | 0.52 | 0.59 |
| With probes put off | 0.59 | 0.64 |

The seeds differ by more than the means do, so the size of the gain is not well known.

## Over TCP

Every circuit that stopped was reset, so that her kernel would resend no payload. Now it is reset only if some is unacknowledged. These are false alerts for each reporter-hour.

| A stopped circuit is kept | Wi-Fi | Mobile |
|---|---|---|
| Never (the runs above) | 8.6 | About 30 |
| If replies or reports show that all her payload has arrived | At least 1 on seed 0. It was not counted. | Not run |
| **Kept:** if her kernel says so, which it is asked at each read | 0.67 on seeds 100 to 102, and at least 1 on seed 0 | 16.4 on seeds 100 to 102 |

Of those 205 alerts, one came from the reporters who send every 2 s, and the rest from those who send ten times a second. So the aim is missed for a busy reporter. The cost is one `getsockopt` for each read.

Clearing by a new circuit through the same relays was passed over, since its connection may take another way.

### Waiting near the count

I guessed that what was left was payload that left between a reply and the report that finds its resend. That was a third of it. The rest left while an earlier message had no reply yet.
These are four reporter-hours on the mobile link, on seed 100. The alerts are not merged as a desk would merge them.

| Before a message leaves, these are taken for Unproved | Alerts | Proved | Held at p99, ms |
|---|---|---|---|
| None | 435 | 64,207 | 165 |
| Replies that await their report | 295 | 63,876 | 189 |
| Any undecided round trips, but one at most | 103 | 64,993 | 213 |
| Two at most | 35 | 66,018 | 293 |
| Three at most | 15 | 66,395 | 295 |
| All | 0 | 64,593 | 387 |
| **Kept:** all, for a second at most, and only while under eight others wait | 8 | 66,319 | 498 |

The rules without those two limits were in the prover. They would hold a circuit with three losses to one message for each RTT, however long its batch or slow its service. No proof rests on this, so the kept rule is the engine's.
Streams do not wait. On Wi-Fi the same hours went from 7 alerts to none, and the hold from 24 to 26 ms.
On seeds 200 to 209, which were run once, a desk would have raised 6 alerts in 40 reporter-hours on the mobile link, all for the busy reporters, and none on Wi-Fi.

## An outage that names no stage

Under `echo` a probe needs a cue first, so a delay of 300 ms put its answer off by 600 ms, and more while she gave up on cue after cue. The circuit was taken for dead after 800 ms, although its endpoint's late cues kept coming.
Those now keep it for up to 6 s. Of eight slow senders under a delay of 300 ms, four had named no stage, and now all do. At 600 ms it went from four to none in that world, but one fails in the test's. At 1,500 ms the circuit is dead before any cue comes.

## A shift that a stall completed

One of 300 mobile worlds, after other changes had moved its draws, gave a shift of 2 ms in the first stage for a diversion at the bureau. Its last look had come after the diversion's end, and was probably late by a stall of her own link.
A spell now begins afresh once its stages' least times together are within jitter of the usual.
