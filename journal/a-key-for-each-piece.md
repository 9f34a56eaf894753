# A key for each piece

## The problem

Timing finds a detour only afterwards, and one lost cell leaves a round trip Unproved. At 0.5% loss, 226 kB of a 10 MB file went Unproved in one run, and nothing could undo that.

## The rule

Each round trip's bytes go under a fresh key, which leaves only once the client has found that round trip Proved. The argument is in `infra/stream/src/keyed/mod.rs`.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| What a piece is | Whatever one round trip carries, in a layer under the upload's asks. So the file's name and hash are covered, and the inbox's disk and resuming are as before. | The inbox's pieces of 32 kB. On a lossy link each takes many round trips, and one loss would cost them all. |
| Who decrypts | The inbox, which holds up to 16 MB of an upload, and cuts off the greedy once all hold 256 MB | The endpoint. Pieces that wait for keys would fill the stream's window, on the threads whose delays are timed. |
| Whose verdict frees the key | The client's | The log's, which adds a commit to each piece's wait, and stops uploads while the log is down. If the log overrules the client, the first fact is not given. |
| How a repeat is told | By its offset, where it replaces the old piece | Numbers, and a notice for each key that is destroyed |

The inbox's answer used to hold the stored file's name, and answers have no keys. It now names only the folder.

## What it costs

`send-file` over the world of `tools/bench-transfer`: 40 ms, `echo` timing, development builds, 4 cores of a busy machine, and the pace of release 0.6.0. Each cell is the range of seconds over three seeds.

| | 30 kB | 3 MB | 50 MB | 10 MB at 0.5% loss |
|---|---|---|---|---|
| No keys, seeds 1 to 3 | 0.74 to 0.83 | 2.12 to 2.16 | 13.4 to 14.0 | 5.2 to 5.5 |
| Keys as first built | 1.23 to 1.43 | 2.57 to 2.75 | 13.7 to 17.0 | 6.9 to 7.6 |
| Keys, with no reply held | 0.79 to 0.93 | 2.31 to 2.33 | 13.1 to 13.9 | 5.6 to 7.4 |
| No keys, seeds 4 to 6 | 0.71 to 0.79 | 2.12 to 2.18 | 13.0 to 13.5 | 5.2 to 5.4 |
| Keys, with no reply held, in turns with those | 0.77 to 0.95 | 2.27 to 2.31 | 13.1 to 13.8 | 5.6 to 5.7 |

I had expected one more RTT, and got twelve. The endpoint holds the newest exchange for up to 200 ms, in case its service answers. The inbox could not answer without the key, and the key waited for that very reply.
A keyed piece now leaves no spare room in its reply, and such a reply is not held.

The last offer goes right behind the last piece, so that its key leaves with theirs. That was not measured by itself. About 0.1 s remains, which I put down to the waits for the first offer's key and the last pieces'.
Sending the first pieces on a guess would hide the first. It would also blur what the inbox held before this attempt, which the count of attempts uses.

The 6% at 0.5% loss is mostly the rule's own price: about 3% of the bytes go twice, and a key adds about 45 bytes to a piece of 2 to 4 kB.

## How it is checked

The lab cannot upload, so the judge does not see it. The client's rig diverts 1% of payload cells for as long as a way through China takes, and notes which truly went.
The test then tries every key that ever left on every such piece. A sender that ignores verdicts fails it on every one.
