# The slowest clients after a failure

**Problem.** Most clients got past a failure in a second or two, and single ones took 5 to 15 s. Each was traced in the simulator. Figures are simulated unless they say otherwise.

## A hosting site dies

Her circuit and her standby often both passed through the site, and so did most of her plan. She tried one route at a time, and each silence doubled her time-outs, of which a build waits nearly four.
The fourth dead route took 3 s to give up. Offer to saved for the clients that it hit, as the mean over seeds 1 to 4 of `deaths` at scale 0.05, in seconds:

| | p99 | p99.9 | Longest hold |
|---|---|---|---|
| With all of these | 3.0 | 4.3 | 2.8 |
| Without trying other places than a silent relay's first | 3.7 | 5.6 | 3.8 |
| Without a standby at other places than the circuit in use | 3.5 | 6.8 | 3.1 |
| Without a new plan when all routes are suspect, or dialling around suspects | 3.6 | 6.8 | 3.8 |
| Without repeating a create only once | 3.2 | 4.5 | 2.8 |
| Without that, and with every silence lengthening her time-outs | 3.5 | 5.5 | 4.3 |

Each figure rests on a few clients, so the order of the rows is noise. On seeds 31 to 34 at scale 0.1, which were not tuned on, the changes together took p99 from 6.1 s to 3.1 s and p99.9 from 9.6 s to 5.2 s.
With measured pings and any bureau, on two seeds, p99 went from 7.3 and 7.5 s to 7.6 and 4.3 s. Proved offers did not fall in `fenwater` (652,018 and 652,107) or `fenwater-internet` (230,757 and 231,530).

A prompt relay says nothing of an overloaded endpoint. The first form forgot that, and the client's test of an overloaded network caught it. So an endpoint's silence always lengthens the time-outs.

Racing several builds was not built, since each failure adds to her debt and it would reach a refusal sooner. What is left is a second to find both circuits silent, three or four tries in a row, and the queues at the relays that survive.

## An instance is cut off from the directory

| Who | Cause | Before | Now |
|---|---|---|---|
| A new command, on real processes: before on eleven machines, now on one | It waited 3 s for the instance to give up its read. It now asks another meanwhile. | 3.3 s | 0.9 s |
| A running client: offers held, at p99 | Her lease is of no use after 28 s, and the instance declined only after 30. She now looks elsewhere at 20 s. | 5.5 s | 0.13 s |

A shorter wait at the endpoint was not chosen, since it would starve everybody when reads are only slow. The judge takes a cut of one instance for a cut of its whole bureau, so the second row cuts whole bureaus.

## A route gets 2 ms longer

A miss was taken for a queue, and sat out for up to 9 s, unless two in a row agreed within 1.5 times her jitter. On a good link that is 0.3 ms, and routes vary by more. Now 1.5 ms always agrees.
And a circuit with no slack at all could wander for a dozen probes, where a new one is decided after five. Now both are.
On three new seeds of `outages` with no hijacks, the longest hold went from 1.2, 3.8 and 8.3 s to 2.2, 0.4 and 0.4 s. `surge` proved as much as before.

Letting long misses agree within a sixteenth was tried and dropped: it gained nothing clear, and a full buffer is that steady. A hijack still holds single clients for up to 8 s, since its first misses look like a queue.

## An instance dies

With [the warning](warnings.md), the longest hold was 1.6, 3.8, 1.9 and 1.8 s on four new seeds, where it had been 2.5, 2.5, 8.0 and 2.4 s. One hold of 3.8 s on another seed was traced. Her requests in flight had probably used up the circuit's count,
so she could not keep its relays, and her other routes had no slack.

## The proxy's refusals

`streams.py` counts refused connections, and its programs try again every 50 ms. So each second for which a client's back-off refuses offers counts 60, and the count measures little else.
Five runs on three seeds had 7, 115, 321, 2,887 and 6,273. In the traces, the debt came from tries that each failed at once after every node had restarted, on circuits that were forgotten and plans with old keys.
No trace of 0.4.0 was taken, so no difference from it is shown. The back-off was left as it is.

The traces did show a client asking for plan after plan, as fast as they came, while her circuit was silent and no route was left. She now waits half a second between them.

## What removing a mechanism costs

| Removed | Cost | |
|---|---|---|
| Leaving a circuit that proves slowly | No proofs. The lossless overhead at p99 in `fenwater-internet` rose from 14.8 to 17.0 ms on one seed of six, and moved under 1 ms on the rest. Counting lost cells too, p99 fell from over 100 ms to 23 to 64 ms on three. | Kept, for the aim of 20 ms and since nothing else leaves a relay that delays on purpose. It is the nearest to going. |
| The roll call | 0.3% of proofs in `churn`, which is noise. But she no longer starts promptly when most of her volunteers are gone, or keeps quiet on a network too slow for circuits: the client's tests of both fail. | Kept |
| The knock | It is how `alibi join` reaches a bureau, and no answer to a failure. | Required |
