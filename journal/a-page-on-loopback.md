# A page on loopback

**Problem.** The reporter's page and the editor's can read sealed mail and send in their user's name. Every user of the machine can reach a loopback port, and so can every web site that she visits.

| Way to know her browser | Outcome |
|---|---|
| A cookie | Not built. A browser sends it to every port of 127.0.0.1, so any other user's server that she visits gets it. |
| A secret in a header | Not built. Scripts, style sheets and downloads cannot send one. |
| **A secret that begins every path** | Kept. Relative links carry it. `Host` and `Origin` are checked too. It is in her browser's history, but dies with the program. |

A command line can be read by every user, so the browser is given a private file that leads on to the address.

**The port outlives the program.** Another user can take it while her tab is still open, and would get her next post. The first page gave up for good when its WebSocket closed.
But a browser may close sockets when the machine sleeps. Now the server begins each connection with a watchword that the page never sends, and calls wait until it has come again.
Tried by hand: a server on the dead program's port finished the handshake with a wrong word, and the page hung up. Nothing protects a tab that she reloads.

## Dropped files

Writing them to a temporary folder would have reused `post` whole, but would have put them on disk unsealed. The page sends one `Blob`, of a list and all the files, and the program seals that as it comes.

One run each, with a development build, four cores, a network on loopback, and the machine's load average at 70 to 100:

| 1 GB | Listing the folder | Sealing | From Post to Delivered | The program's memory |
|---|---|---|---|---|
| `send-file`, before and after | | | 19.3 s, 21.6 s | |
| The page, one file | | 8.0 s | 29.4 s (1.44 times) | 43 MB |
| The page, 10,000 files | 7.7 s | 10.5 s | 32.7 s (1.60 times) | 51 MB |

The aim was 1.2 times. We first suspected our bridge from the request to the sealing thread. In a second run, `post --later` sealed in 4.5 s, and a bare socket through that bridge in 5.3 s.
Chromium took 9.1 s, and 5.7 s to a server that only threw the bytes away. So most of what the page adds to `post` is the browser's.
Only sending while sealing would hide it, and then an item would leave before it is safe in the outbox. We left it.

## The passphrase

Items and replies were already sealed to her key, so locking replaces one file by one rename. Encrypting the whole home would also hide stories' labels, her town and her policy,
but would need a migration of many files that survives a crash. That is not built, and the manual lists what stays readable.

age picks scrypt's cost by timing the machine, both to lock and to bound what it will unlock. A busy moment would then give a weak lock, or a refusal. The cost is fixed at 2^18: unlocking took 1.1 s and 278 MB.
