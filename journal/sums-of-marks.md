# Knowing that a list of lost items is whole

## The problem

The witnesses kept up to 16 [marks](marks-off-the-site.md) of each endpoint, in 20 kB of the directory's head. When a bureau lost its disks and the
directory was restored, `alibi inbox lost` said "16 items are lost" of 18. Endpoints past about 300 had no room, and their loss went unreported.
The root of both was that nothing recorded what a list left out.

## Options

Only the last was built. The others lost on paper.

| Idea | What is wrong with it |
|---|---|
| A larger head | Each witnessed write carries it, and any size has a limit. |
| Every mark at the witnesses | They would hold a second copy of the directory's largest table. |
| One hash over all endpoints | It shows that something is missing, but not whose. Every restore would alarm every bureau. |
| A count for each endpoint | A roll that goes back and grows again reaches the same count. |
| A hash chain for each endpoint | The roll and the directory hear of items in different orders, and an accepted loss cannot be taken out. |
| The sum of each endpoint's marks | Chosen. It takes 8 bytes and ignores order, so a backup, the witnesses and the roll can each give a part. |

## The rule

A list is whole only if it has the sum. A restore that cannot make up a sum leaves a gap, and `status` fails until the roll fills it or the operator accepts it.
The alarm so no longer rests on the newest item being missing, which a reporter who sends that file again would undo.

A head of fixed size cannot tell of any number of endpoints. It has the sums that changed last, and says when the newest of the others changed.
A backup from after that has them. With an older one they are unknown, which is a gap that no roll fills. Witnesses that were lost leave the same.

## The price

- The roll is now written after the directory's commit, not beside it, so that it has no item outside the sum. That adds one sync to each "stored". It was not measured.
- A bureau that loses only its roll, while the directory is restored, is alarmed although its stores are whole.
- A file that is sent again makes the endpoint read its roll, so that it is not counted twice. Other items wait for that.

## What failed

The first build left it to roll calls to give the roll what only the directory had. `tools/promise-check/stored.py --seed 1` then found `status` failing for good
after its third restore, with 980 items on the roll. The endpoint had been killed some 8 s before. The likely cause was a mark that was counted, never reached the roll,
and had left the witnesses' 16 by the restore. The roll now catches up before the first item after a start or a failure, so such marks are always the newest.
With that, the same seed kept every promise through 5 restores and 279 stored items.

## Accepting a gap

At first `--accept` set the sum to that of the items which could still be named. An item that had lost its name but was still in a store so left every memory.
When the store was lost later, the list had the new sum and passed for whole. Random mixes of losses met that in 2 of 20 cases: 80 listed of 86, and 245 of 255.
The shortfalls, 6 and 10, are the counts of such items at the acceptances before them.

`--accept` now first asks the inbox for every item that the roll lacks, and puts those on the roll and in the directory. It needs every store to be readable.
Remembering that a gap was once accepted would have been simpler, but every later list would then say `may not be whole`, and those items would stay unwatched.
The price is that an instance takes on the items of others that share its inbox, so `status` can count one lost item at each.

## An acceptance that is cut short

`--accept` wrote to the roll first and told the directory afterwards, both for the items that it adopted and for those that it gave up.
A second run found the roll in order, and so never told the directory. Giving the marks also closed the gap, before the new sum was set.

It now works out what the directory lacks from the whole roll, and only the new sum closes the gap. The roll hears of the accepted loss last.
So whichever step fails, the next run finds a loss again. A test cuts the directory off before each of its changes.

## A sound inbox with a gap

A bureau that lost only its roll was alarmed after a restore of the directory. But a list that has the sum is whole wherever it came from, so the endpoint now tries the stores' own list too.
That closes the gap if the stores hold just this endpoint's items. It can fail if they also hold another instance's, or one that was never confirmed: finding a subset with a given sum is too hard.

Where the sum itself is lost, a sound inbox and one that went back look alike. Passing both would hide a loss, so `status` still fails.
Its cause was `store_not_whole`, which claims what nobody knows. It is now `items_unknown`, and says that the endpoint cannot tell.
