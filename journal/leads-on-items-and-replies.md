# Leads on items and replies

These came from reading 0.7.0, or were seen once.

| Lead | Outcome |
|---|---|
| An editor who is revoked during a stalled upload stays a recipient | Mended: see `bugs/offline-break-keeps-former-editor.md`. |
| A missing item leaves the desk's list while its bureau is silent | Reproduced. The desk keeps what that bureau last showed. |
| With no saved policy, `replies --never-twice` drops her latest item's countries | Mended. An option changes only its own part of the policy that she would otherwise get. |
| `replies --accept-proved-content` passes after the log has overruled a verdict, or under never-twice | True by the code, and mended, with a unit test. |
| A reply that does not fit leaves her disk full | Its part is removed when a write or the sync fails. No test fills a disk for it. |
| `post` says that nothing was posted when only its last sync fails | The item is taken back then. No test fails that sync. |
| `send-file` was still running 15 s after Ctrl-C | No bug, by the code. It sends no more, and waits up to 15 s for the log to save its last receipts and its count. Any command is ended after 25 s. |
| With the log down, a resumed item shows no certificate | Mended with the certificates. |

## Open

The independent test of the mended outbox read these in the code. Each is now a known issue, with a test that shows it. No mend was tried.

- A large reply at one bureau holds back a later one at another.
- The outbox goes on asking after its items once such a session has reached that limit.
- When the log gives no answer about a disowning, `outbox` says so only on standard error.
- Once she has removed her last country on the page, replies go under her latest item's policy, which the page does not show.
- Release 0.7.0 kept no note of an item that an editor had fetched, so its sender is never told of its disowning.

## What a passphrase does not cover

It leaves her town, her policy, her relays and each item's story readable, and an unlocked app gives her key to any program that runs as her.
We judge neither a bug. The promise names what a passphrase covers, and the page lists the rest where she sets one.
A program that runs as her can already read the page's address, or replace `alibi` and wait for her to type the passphrase.
