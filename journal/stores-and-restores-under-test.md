# An outside test of the rules for lost memories

The rules are in [When the witnesses forget too](memories-that-went-back.md), [the marks](marks-off-the-site.md) and [the attempts](attempts-at-the-witnesses.md).
Each was sound alone. The faults lay where two of them met, and in one limit that was called proved.

## A revocation came undone although an endpoint had seen it

A directory that has gone back with its witnesses was said to close at the first word from a node that saw more. The node's word was a position and a snapshot.
A revocation makes no snapshot, and a few invitations bring old disks past the same position. On real processes the directory then stayed open.
By reading, it also stayed open after a power cut, since the endpoint's memory was not on disk, and after a restore, which leaps past every position.

Each reply now carries a *bookmark*: the position, and the end of the hash chain of orders and joinings. Each call brings it back, and an endpoint keeps it on disk.
A restore notes the position from which it leapt, so a bookmark inside the leap closes the directory too.

| Option, not built | Why it lost |
|---|---|
| A snapshot after each order | Two forks would sign the same empty snapshot under the same number. |
| Have the follower compare rosters | It cannot tell a lost revocation from a key that was enrolled again. |
| Sync the bookmark before acting on the news | An endpoint's hung disk would end its leases. |

## A restore of the directory hid the loss of a whole bureau

`stored.py` had 248 answers of "stored". It then lost every store and the roll, and restored the directory. `alibi inbox lost` said "Nothing is lost".

The directory's head now has each endpoint's newest marks, and "stored" waits for the witnesses. One mark is enough, since stores that go back lack their newest item.
An endpoint also puts a missing mark on its roll, so that later items cannot push it out of the head.

The time from a message's first byte to its answer, through the proxy, in ms. Five sites in western Europe with six witnesses, on one busy machine with simulated delays and a development build.
Each row is one run of 150 messages to each of two names for one inbox, in turn. One name is listed as `custom`, and so gets neither roll nor mark.

| The endpoint waits for | With no mark, median | With a mark, median | Added |
|---|---|---|---|
| Its roll, and the directory's commit | 25.1 | 39.5 | 14.4 |
| Those, and the witnesses | 24.8 | 44.1 | 19.3 |

The two runs may have had their leaders at different sites.

## The 1,501st reporter could not join

The head held every joining since the last order, and refused more than fitted. It now holds the newest 1,000, and names the one before them.
A restore owes that one as it owes an order: a backup or the operator's folder must have seen it. Every `status` updates her folder.

On real processes 1,600 reporters joined in 28 s after one batch of invitations. A restore from a folder that had seen none was refused. One from a folder that had seen 700 kept all 1,600.

| Option, not built | Why it lost |
|---|---|
| A head of 1.2 MB | Every replica reads it twice a second. |
| Put joinings into the witnesses' set of attempts | A restore would ask about each unused invitation, and the set would keep them for good. |
| Have the leader give an empty order when the head is full | For a moment no folder could have seen it, so a restore then would always be refused. |

## Three smaller ones

- One reporter could keep `status` failing with `faster_than_light`, and her report replaced any other about the same landmark. Reports are now kept by stage and circle. One circle makes a note, and two a problem. Two liars in different circles can still do it.
- A lone witness that starts blank forgets attempts. With one witness every shard must now answer. Having each shard copy its rows back would spare that, but a trial seldom has a second shard.
- By reading, one reporter could put all her attempts into one of a witness's 256 files, which each write rewrites. The file is now chosen by a secret hash, and a mark keeps at most 1,002 attempts. Nothing limits her number of items.
