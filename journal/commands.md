# Timing the commands

`bench/commands.py` times every command on small and large inputs. Its first run, on a shared 32-core machine at a load
of 15 to 40, found most commands under 0.1 s, and two gaps.

**Exports.** An audit of 300,000 receipts took 0.25 s, but 5.7 s with `--export` and 6.4 s with `--bundle`. Each line
carries its own evidence, 3.9 kB of it, and one thread built them all. Building 4,096 lines at a time on every core gave
1.9 s and 2.8 s (medians of three, in separate runs). One thread still writes and syncs the 1.2 GB, and hashes the
bundle's chain. Sharing evidence between lines would shrink the file, but a line could then no longer be checked alone.

**A dead replica.** The script missed this one, since its network is healthy. With one of five replicas dead in each
group, 4 of 15 `admin members` and 5 of 10 audits took 2 s instead of 40 ms: a read picks any replica, and a dead one
shows only when the connection times out. A caller already watches every replica, so it now leaves one that has never
answered 200 ms after another has. The worst of the same runs became 0.25 s and 0.46 s. Always reading from the leader
would have put every node's long poll on it. `status` still takes 2 s then, since it must hear from each.

Left as they are: `init` of 507 nodes takes 1.7 s, and a world of scale 10 is written in 2.9 s.

The script first reported each command's peak memory. A child inherits Python's figure, so that column was dropped.

## Large bundles, inboxes and archives

Development builds on four cores of a busy machine, one run each.

**Bundles.** Each receipt carries 4.5 kB, nearly all of it shared with its neighbours. Past 1,000 receipts they are now [packed](../docs/reference/receipts.md#an-exported-receipt).
A story of 71,992 takes 3.1 MB where its export takes 327, a hundredth. Writing it took 2.3 s against the export's 1.4, and checking it 2.3 against 1.7.

| Tried on 3,899 receipts of many clients, 16.1 MB | MB | s |
|---|---|---|
| gzip, whose window holds only eight receipts | 2.26 | 0.33 |
| zstd -3 | 0.79 | 0.05 |
| xz -1 | 0.79 | 0.46 |

Brotli has such a window too, and a well-kept encoder in pure Rust, which the checker in a browser needs. Compressing the whole file would have been simpler, but programs read a bundle's header, counts and report as lines.
Those stay lines, and so does all of a small bundle. So a story of many one-message sessions should shrink only by about half, since each keeps its opening and its count.
A binary form of the evidence alone would be smaller still, but only Alibi could unpack it.

**An inbox of 150,000 items**, in one folder on tmpfs:

| s | Before | With a cheaper listing | And listing a change once |
|---|---|---|---|
| The first `desk fetch` | 3.8 | 2.6 | 3.7 |
| `post` | 1.0 | 0.5 | 0.8 |
| `desk fetch` of that item | 2.0 | 0.9 | 0.27 |

The last column's machine was busier. A listing now walks the last one beside the new, where it looked each name up in four trees and a table, and then merged all stores into another table.
It was also made twice for each change, since a folder's time may be good only to 2 s. Where times have microseconds, the inbox now waits 40 ms and lists once.
It still reads every name. `inotify` would spare that, but misses what another host does to a shared store, and a stored item must never be left out.

**An archived month.** With 30 days dropped from the replicas, an audit of one message a day took 0.24 s, and one of 71,992 receipts 0.29 s. The archive had only 1 MB; [a large one](archive.md) is slower.

A first `send` took 53 ms on loopback, against 37 for a later one. A `desk fetch` in a network's first seconds takes 3 s. A restore took 17 s, with 0.2 s of CPU.
