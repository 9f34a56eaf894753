# A hold, a ban and a disowning took what could not be meant

**Found by** the independent tests of the operator's tools and of the core.

| The order exited 0 with | And then | It now needs |
|---|---|---|
| `retention hold --reporter`, and a mistyped key | A prune deleted her receipts. | A key that the directory or the folder has as a reporter's, or that has receipts |
| `ban`, and a mistyped whole key | The relay stayed listed. | A key that the directory knows, or `--unseen` |
| `disown`, and a day a year ahead | Audits passed. | A day that has come. A correction may be two days ahead, which lifts it from every receipt. |
| `disown`, and the name of an anchor that was replaced | The successor was disowned, and audits of the old one passed. | A key, while the folder has a revoked anchor of that kind that is not disowned |

**Cause.** Each checked only the form of its input.

**Test.** The four in `cli/tests/orders/mistyped.rs`.

**Cost.** A hold on a reporter waits up to 3 s for the directory. If she was revoked, it reads the segments' lists of sessions until it finds her, which may need the archive. Nothing keeps a revoked anchor's name, so `disown` also asks for a key where the names differed.
