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
