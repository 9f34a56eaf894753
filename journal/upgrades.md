# Upgrades and versions

**Problem.** The operator upgrades one node at a time, and volunteers and reporters upgrade when they like. Messages are
postcard, which names no field, so a changed one can be misread. Reading 0.1.0 for what a mismatch would look like gave
three wrong causes: a longer hello was "revoked", another cell version was "blocked UDP", and a registration that did not
parse was "the directory has not answered".

| Option | Why not, or why |
|---|---|
| One number for everything | A change between client and endpoint would cut off every volunteer, who are the slowest to upgrade. |
| Negotiating a common version | There is one version. It would be code for old programs that no test could exercise. |
| A self-describing encoding | It breaks 0.1.0 at once, and costs bytes in cells where claims ride in the spare room. |
| A version in QUIC's ALPN | One changed call would split a Raft group. A name for each call breaks only that call. |
| **Two numbers, and calls by name** | Chosen. Each number sits where 0.1.0 sends a zero or nothing, so that release is version 1 unchanged. |

A refusal has to be readable by a release that does not exist yet, so its shape is frozen: a reject takes the asker's
version in its first byte, and a registration's nonce comes first. A reject is not authenticated, so the client shows it
only when no circuit opens at all.

Builds with each number raised were run against a network of version 1. `doctor`, `send`, `join` and `relay status` each
named the older side. A reporter hears it after her usual 10 s of trying.

**Stored files** are guarded by an archive that 0.1.0 itself wrote (117 kB), and not by samples of each type, since a
sample made by today's code proves nothing about yesterday's. Homes name their addresses, so the test needs one fixed
loopback address, and takes a port on it as a lock.

That test also found a fault of its own, in 21 of 72 runs on a busy machine. A cached plan names circuit keys that a restart
has replaced. The client shunned each such relay for 30 s as if it were dead, and among five volunteers was soon told that
they were full. It now asks for a new plan and shuns nobody, and 48 of 48 runs passed.

**Not done.** Nothing fails at build time when a message changes shape and its number does not. The rolling upgrade finds
it only in messages that its traffic uses.
