# Enough circuits for a file

**Problem.** After [the last mend](queues-that-are-not-hers.md), 30 MB took 15.5 s over Wi-Fi that TCP crosses in 5.2 s. Over 4G, a network of 13 volunteers ran out of circuits
after 76 stops and 6 MB. The rule for stopping was not to change.

Commit 398dcda4 has most of the options below behind switches. Figures without the word "real" are from the client's virtual time, as means of two to eight seeds. The counts of circuits on offer are from one seed of the planner's test.
Real runs are single runs of a development build, on four cores of a busy machine.

## Two wrong guesses

**Stalls do not stop most circuits on 4G.** The real client's log showed plain jitter behind most misses. Under `echo`, each round trip has three or more pairs, and each pair crosses her link twice.
A virtual link with a landmark in her town gave the same picture, with 73 kB for each circuit where the real one gave 80.

**Wi-Fi did want more slack.** [An earlier trial](congestion.md#what-is-left) had found no gain, but then the pace had other faults. A circuit without a landmark had 7 to 11 ms, so a busy host's
hiccups stopped fifteen of them. Its cues also took 45 ms, which lengthened each wait for verdicts.

## Wi-Fi

Bulk now asks for plans as if her link had 2 ms of jitter, or a third of her slack if that is less. The planner already weighs slack by jitter, so it needed no change.

| 30 MB, 50 Mbit/s, 0.5% loss | Time | Circuits |
|---|---|---|
| No landmark, 7 ms of slack, others' bursts | 13.5 s | 7.5 used |
| No landmark, 15 ms | 8.3 s | 3.5 used |
| By a landmark | 7.2 s | 3.5 used |
| The same, with four cells in a round trip and not two | 7.2 s | 5 used |
| Real, before | 15.5 s | 15 stopped |
| Real, with this change alone | 11.1 s | 3 stopped |
| Real, with all changes, three times | 12.1, 11.3 and 10.9 s | 4 stopped in each of the first two |

**The aim of 7.5 s is missed.** The relays hold the pace to 4,904 cells a second, which takes 6.5 s. Reaching that pace takes about 2 s, in which the first two circuits are stopped, since no count fades before that.

## 4G: making each circuit last

This link has 15 Mbit/s, 4 ms of jitter, 1% loss and a stall every 2 s.

| Tried | kB for each circuit | MB/s | Unproved | |
|---|---|---|---|---|
| Before | 73 | 0.11 | 29% | |
| One cell in a round trip | 59 | 0.08 | 20% | |
| Four cells | 84 | 0.13 | 37% | |
| Eight cells | 81 | 0.12 | 46% | |
| At most 100 cells a second | 81 | 0.05 | 14% | |
| **A cue that came late counts as old** | 81 | 0.11 | 24% | Kept |
| That, with cues that keep coming at a quarter of the rate | 82 | 0.09 | 26% | |
| That, at 45 cells a second | 178 | 0.02 | 9% | |
| No loss, before | 79 | 0.09 | 65% | |
| No loss, with the rule for late cues | 131 | 0.12 | 54% | |
| **That, and jitter keeps round trips to eight cells** | 126 | 0.15 | 34% | Kept |

The file needed 400 kB from each circuit, and no pace came near that. A reply's pair takes two draws of the jitter, whatever she does.

## 4G: more circuits

Her first stage is the tight one, so volunteers after the landmark cost her no slack. The manual says that a session never uses a stopped circuit's relays together again.
The code had compared only whole sets, so it would have taken a stopped circuit with one relay more. The chooser and the planner now refuse that.
Each short circuit that she stops therefore rules out a seventh of the longest, and those must come first.

| Twelve volunteers and one landmark | Circuits |
|---|---|
| Three relays | 45 |
| Six, once two stopped circuits were offered again | 129 |
| **Six after the first such offer, and five or six once her list of 96 is full** | 413 |

With the second row, the real upload finished in 402 s, with 23% Unproved and 299 stops. With the third it took 320 s, with 18% and 262.
**The aim of 90 s is missed**, and a much larger file would still run out.
Such a client takes twice the usual work from relays.

An upload could also have started a new session by itself, with new counts. That would always finish, and was not built, because it would undo the rule for stopping.

## Stalls

A link of 20 Mbit/s stalls once a second, and the client has six circuits and 120 s.

| Round trips in flight, on her last four circuits | MB | Until |
|---|---|---|
| Any number | 27 | 16 s |
| Three | 45 | 28 s |
| Two | 63 | 57 s |
| **One** | 63 | The end, with a circuit left |

With 0.5% loss the same rule gave fewer bytes for each circuit, at a seventh of the speed. So it applies only to round trips of eight cells or more.

## Downloads under `echo`

Each answer from the first anchor takes a whole cell of her downlink. These are shares of TCP's goodput over 12 s, with the start.

| Added in turn | 5 Mbit/s | 5 Mbit/s, 86 ms | 10 Mbit/s | |
|---|---|---|---|---|
| Late cues count as old | 53% | 46% | 52% | Only for uploads, since a download's own queue delays its cues |
| The search no longer supposes a question between two reply cells | 53% | 48% | 53% | Kept |
| Requests that gathered leave at their replies' pace | 53% | 48% | 57% | Kept |
| The next cue reports a reply's echoes | 66% | 61% | 65% | Kept |
| The pace counts the cues | 54% | 53% | 59% | |

The test of messages beside a download then failed. Gaps between replies had drained the queue, so cut after cut was undone, up to 18% over the link's rate.
A download's cut is now undone only as far as the rate at which its cells came. The same rule for uploads cost 15% to 40% of the speed on 4G.

## On links that were not tuned on

Means of seeds 700 to 703, under `echo` unless it says `own`. Each cell has MB/s, the share Unproved, and MB for each circuit.

| Link | Before | After |
|---|---|---|
| Down, 3 Mbit/s | 0.15, 10.7%, 0.3 | 0.19, 3.6%, 0.6 |
| Down, 7 Mbit/s | 0.47, 3.1%, 2.3 | 0.50, 1.2%, 3.7 |
| Down, 14 Mbit/s | 1.21, 0%, 14 | 1.27, 0%, 19 |
| Down, 30 Mbit/s; up, 14 Mbit/s | 2.50; 1.30 | The same |
| Up, 3 Mbit/s | 0.21, 5.3%, 0.8 | **0.19, 6.6%, 0.6** |
| Up, 12 Mbit/s, 3 ms of jitter, 0.7% loss, stalls | 0.17, 21%, 0.11 | 0.17, 18%, 0.14 |
| Up, 25 Mbit/s, 5 ms of jitter, stalls | 0.22, 39%, 0.25 | 0.34, 12%, 0.52 |
| Up, 9 Mbit/s, 2 ms of jitter, 1.5% loss, stalls | 0.18, 17%, 0.17 | 0.19, 12%, 0.23 |
| Up, 12 Mbit/s, stalls, eight circuits, `own` | 1.11, 4.2%, 6.1 | 0.50, 2.9%, 13.9 |
| The same, `echo` | 0.93, 6.2%, 3.7 | 0.26, 5.5%, 6.5 |

## What is left

- **A relay that claims too much.** Holding the search to the trains' rate less the replies' share took two of five queues from 22 and 27 ms to 9 and 12. A third rose from 45 to 57 ms, so that was not kept.
- **The first forecast** now takes 0.5 Mbit/s for its slowest, and not the starting pace. A floor at the starting pace would have met the old forecast, but a shaper passes one ping at once, so that floor could lie above her link's rate.
- **One controller.** The backlog's gap for small relays looked redundant beside the pace. Without it, the test that waiting offers leave one by one failed, so it stays.
