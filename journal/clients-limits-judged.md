# The client's listed failures, judged

The list of 0.7.0's known failures has rows that need no mend, and rows whose tests had been loosened. These are the client's.

## No bug

| Row | Why |
|---|---|
| `alibi forecast` is wrong for one client in twenty. | It says that it is an estimate, and no payload or proof rests on it. |
| A 0.6.0 proxy on an upgraded home says that her position has expired. | The words are the old program's. The upgrade's steps stop it first. |
| A refusal's pings show her address to some volunteers, and a forecast tells the bureau a town. | The promises state both. No circuit can be chosen without a ping, and no forecast made without a place. |
| A stolen key opens old items, and a watcher of both ends can link a circuit. | The promises never covered those attackers. |
| There is no way in by an HTTP proxy, or by IPv6 to a directory that has none. | Neither was promised. |
| A new home gets no circuit while the directory is down. | Only the directory can say that her key is enrolled. Her receipts wait on her disk. |
| Two towns of one country share a name, and the far larger is taken. | A reporter's town is only a hint. |

## Left open

| Row | What was tried, or why nothing was |
|---|---|
| An upload through many stalls stops every circuit. | At four stalls a second, 13% to 17% of bytes are Unproved, and a count fades only below 9%. On her last circuits, round trips of one cell or four still used all six up within a minute, on three seeds. At two stalls a second they lasted longer, but carried no more bytes on average. Only a weaker P6 would end it. |
| A diversion on a mobile link raises no alert. | On seeds 1000 to 1089, six diversions at the bureau were still missed. Nothing was tried beyond [the earlier attempts](shifts.md#the-misses-traced). |
| One passing queue in 3,000 costs a circuit. | Any number of times can agree by chance. Asking for one more would pass this seed, and make her slower to leave every true detour. [Later attempts](bugs/passing-queue-changes-circuit.md) showed that this seed has another cause. |
| The proxy cannot reach a service at another instance while it has a connection. | Taking turns would do it, but would stall her open connections for seconds at a time. A refusal is the lesser harm. |
| Once, a first message to a new bureau was refused as too slow. | It was not reproduced. A busy machine's circuits are truly slow, and a refusal is allowed. |

## Tests that had been loosened

| Test | Judgement | Now |
|---|---|---|
| Over 150 never-twice proofs on one seed | That count only shows that the run had proofs to misjudge, and chance alone takes it from about 100 to 220. | Over 30 of 60 seeds must each pass 150. What the test is about is asked of all 60. |
| At most three circuits on a lossy link | On 7 of 31 seeds she uses more, since close losses pass a count that fades. | On every seed, a circuit must be stopped if and only if the rule, worked out from her events, says so. |
| Fading is exercised in over 500 runs | The bar had been lowered to 200. | It is 500 again, of 5,000 runs that begin with the same 2,000. |
| A very slow link has one cause | The product was wrong, and [is mended](bugs/outage-blames-the-directory.md). | It is as first written. |

## What the mends cost

These are shares of offers Proved in the simulator, one run each, before and after the mends to the stop, the allowance, the pace and the choice of instance. The later build also has other nodes' mends, and no mend was measured alone.

| World | Before | After |
|---|---|---|
| `fenwater-meetable`, scale 0.01 | 96.9% | 96.9% |
| `deaths`, scale 0.005 | 33.8% | 33.9% |
| `churn`, the same | 53.1% | 54.5% |
| `storms`, the same | 31.0% | 31.1% |
| `outages`, the same | 33.8% | 33.8% |
| `hostile`, scale 0.004 and load 60 | 44.3% | 41.7% |
| The same, under `echo` | 33.8% | 37.1% |

## Limits on bulk that had been lowered

Five limits in `apps/client/src/engine/tests/links.rs` had been lowered inside commits that changed the pace. Each was run again at its first value.

| Limit | Result |
|---|---|
| 70% of TCP's goodput under `echo` | It passes, and is back. |
| 65% behind a short buffer | The same |
| 70% and 60% on a lossy link of 10 Mbit/s | The same. The case of 30 Mbit/s stays beside it. |
| At most 3% Unproved under jitter | It fails, and is a test that is expected to fail. Only work on the pace would pass it. |
| At most 7% Unproved with a stall each second | The same |

## The lab's uploads lost the keys of a refused offer

The planted bug that sends an Unproved piece's key stopped being caught. Both such keys rode on offers that were refused, and the lab dropped those frames.
A real upload offers the same frame again, so the lab could miss a key that would have left. It now offers them again too. The test's world, seed and expectation are unchanged.
The refusals follow pings that were made during the hijack. Of 120 seeds of that world, 24 have some with 0.7.0, and 21 with the mends.
