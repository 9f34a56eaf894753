# The witnesses name a file's attempts

## The problem

[Counting from the log](attempts-from-the-log.md) asked every shard "have you any other session for this file?". A "no" was worth something only if every shard was known, up and whole.
Each way in which that could fail gave a wrong exit 0, or punished files that had nothing to do with it.

| Event | What `send-file` did |
|---|---|
| A restore lost some days | Exit 1 for every file for a week, and a wrong exit 0 after it. The week was a guess. |
| Any shard was down | Waited 30 s and exited 1, for every file |
| A restored directory forgot a shard | A wrong exit 0 |
| New witnesses were founded | Nothing, although the log may have gone back unnoticed |

All four try to prove an absence from a memory that can have holes.

## The rule

Keep the list of attempts in the one memory that is never restored. A shard confirms an opening that names an item only once a quorum of the witnesses has noted it.
The log then has to prove only presence: each named session's signed count, and a receipt for every round trip within it. That needs no dates, no list of losses, and not every shard.

| Option, none of which was built | Why it lost |
|---|---|
| Doubt every file for good after a restore | Exit 0 would never be seen again. |
| Trust her home's date of the first attempt | A home that is put back together with a restore gives a wrong exit 0 at once. |
| A Bloom filter or counters of marks in each shard's head | A head has 16 kB and is written in every round. Lost attempts would cast doubt on other files by collision, and a shard that is down would still be needed. |
| The list in the directory | The disaster that needs the log restored needs the directory restored too. |

It costs one more call to the witnesses for an opening that names an item, made beside the round that the opening needs anyway, and 34 bytes at each for good.
A witness keeps them in 256 files and rewrites one for each attempt, so a million attempts make that a write of 133 kB. A first upload now asks no shard.

## Releases up to 0.6.0

Their counts are in her home, under a hash of her secret key, the file's name and `--bureau`. This release first used the same ids, and so could not tell whose bytes an inbox held.
It now has ids of its own, and uses an old one only to resume an upload that her home has counts for. So anything that an inbox has under an old id is an old attempt.
She makes the old ids again for each way to name her bureaus, and asks the inbox which of her other old ids had the same contents.

The inbox does not say whether *anyone's* old upload had those contents. That would catch a renamed file from a home that was put back, and would tell any reporter which files the others have sent.

## What nobody can tell

Take two histories. In the first she tries to send a file, a round trip is Unproved, and no piece arrives. In the second she does nothing. In both, the log is then restored from
an earlier backup, the witnesses are lost and founded anew, and her home is put back from an earlier copy. Every disk that is left is the same in both, so the next `send-file` must say the same.
The same holds for an attempt by 0.6.0, once her home is put back and she sends to another inbox: its session is in the log, and nothing ties it to a file.

Exit 1 in both would fail every first upload on that network for good. So the command speaks of the attempts *on record*, and names the day on which the witnesses were founded.

## Left

After a founding, every question needs every shard again, since the log is then the best memory of the earlier attempts. Each shard could copy its rows to the new witnesses once.
