# Breaking stored files

A review of the one checksummed format made a network with release 0.6.0. It had holds, a revocation, a backup, an unsaved receipt, a third of an 80 MB file, and relays with monthly caps.
The new program was then killed at growing delays: 58 times in `add-witnesses`, 15 times as all nodes started, 37 in `resurvey`, and 7 in the reporter's first command.

Nothing was lost. The receipt was saved, the file resumed, and the holds and the revocation stood. Each kill cost a relay 50 MB of its month.
A ledger in the old format that named a later snapshot made her refuse to send, before and after it was taken over.

Files were then flipped, cut, emptied, and swapped for one of another kind.

| File | What happened |
|---|---|
| `orders`, old or new, and a witness's `registers` | Refused by name |
| A replica's `manifest` | The replica ran on, but refused the swap. |
| A bookmark, a roll, an anchor's files, a witness's attempts | The node started, and said nothing in its first second. |
| `month.toml`, which has no checksum | Refused when empty or swapped, and taken when flipped or cut |
| A client's ledger, old or new | Replaced in silence. Only a swapped new one was refused. |

The last is open. With one bit flipped, `doctor` said that no receipt was waiting, and the story's audit failed for an unclosed session. She also forgets the newest snapshot that she has used.

## Mending the ledger

A damaged ledger read as an old one, which is safe for proofs. But unsaved claims cannot be made again, and one changed bit hid every later commit.
The reader now looks at each later byte for a sound commit, in both formats. The program that takes the file over warns, and renames it where it would have deleted it.

Calling any bad last record torn would miss most damage, since a short command's file is mostly one commit.
So a tail is torn only if it is shorter than its stated length, and lacks the checksum of its true length.
A crash that leaves zeros is therefore reported as damage, and the warning names a power cut among the causes. A lost end still looks like a crash.

With one bit changed in each byte in turn of six releases' ledgers, in both formats, each change was reported and cost only its own commit. No cut was reported.
