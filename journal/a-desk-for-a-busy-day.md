# A desk for 200 items a day

**Problem.** The page listed 200 identical rows, with no words of the items, and kept no trace of what she had read or answered. It also did
everything for every item: it checked all certificates before it served, sent the whole list to the page at each change, and went through all items at each fetch.

## No index

| Option | For | Against |
|---|---|---|
| SQLite with full-text search | The quickest first search | A second copy of every message, which a removal must also destroy. A stored verdict could outlive its certificate. Its tokens do not split Chinese. |
| Keep every checked row in memory | Little change | The start stays linear in signatures, and a command would pay that each time |
| **Read her folders at each call, and check only the 50 rows that are shown** | Commands and the page share it, and see each other's changes. No verdict is ever remembered. | Each call lists three folders |

Only the last was built. It remembers what never changes: each item's record, and its folded text if that is under 8 kB.
A mark is an empty file, so setting it twice is harmless and needs no lock. The page says what is to hold, and never "toggle".
"Mark all" names the look that she was shown, so an item that comes meanwhile stays unread. A cursor by time would not do: senders' items come out of order.

## Figures

Real items on a small real network, in Chromium. Development builds on three cores of a machine with a load of 40 to 80, with the folders in memory, so no disk is timed.
Old and new ran in turn, three times each. The new build was less optimised than the old. Of the 20,000 certificates, 10,424 were signed with the log's key by a script, for the reason below.
There were hardly any marks and no replies.

| | 200, before | 200, after | 20,000, before | 20,000, after |
|---|---|---|---|---|
| From the command to the first rows | 0.3–0.7 s | 0.2–0.4 s | 9.9–11.0 s | 0.7–1.6 s |
| To the end of the first fetch | 0.4–0.7 s | 0.4–0.5 s | 46–66 s | 21–26 s |
| The desk's CPU for one new item | 0.2 s | 0.1 s | 17–18.5 s | 1.4–1.5 s |
| From the end of `post` to its row | 0–1.0 s | 0–0.9 s | 3.1–5.4 s | 2.3–3.1 s |
| First search, and a later one | | 48–68 ms, 45 ms | | 306–808 ms, 100–182 ms |
| Opening an item | 9–27 ms | 13–63 ms | 15–26 ms | **57–160 ms** |
| `desk list`, and with a word | | 0.07 s, 0.06 s | | 0.25 s, 0.41 s at most |
| Most memory | 48 MB | 52 MB | 335–347 MB | 248 MB |

The first row is the lazy list's gain. The third is mostly that of passing over *settled* items: those whose final certificate is unchanged on disk, and of which the log has shown no new attempt.
Every 15 minutes a fetch looks at all again. The two changes were not timed apart. Opening is slower, since it now finds the thread.
A new item still waits for the bureau to list all 20,000, and for the desk's memory to be written whole. That is the next thing to mend.

**The log was the limit for a desk that starts far behind.** For each certificate it decoded the whole open segment, on one thread. With 20,000 items posted in half an hour it gave
5 to 10 certificates a second, and three fetches in a row stopped asking after one answer took over 30 s. The items themselves all came.

Only a sealed segment had an index. Readers now keep in memory what that index would say of the open one, and each reads only what the segment has gained since the last. The index is built by the same code.
Sealing smaller segments would have bounded the scan too, but audits and the archive pay for each segment. Having the writer keep the table would have put work on the main job, for readers who may never come.
`bench/commands.py network`, development builds side by side on a busy machine, one run each: a fetch of 105 items behind 300,000 receipts took 6.8 s before, and 1.6 s after. `post` took 0.35 and 0.39 s, so it gained nothing at that size.
The first reader of a segment pays one more pass over it, on one thread. The 20,000 items were not timed again.

Commands were also killed at random for a minute, 261 times, while three fetches ran side by side into an empty folder. None of 96 confirmed removals came back, none of 148 marks was lost,
each of 139 replies arrived once, and the other editor saw a sign for each.

## The sign that an item was answered

| Option | Why not |
|---|---|
| Seal the reply to the other editors too | A reply is promised to that reporter alone |
| A sealed, signed note | A read for each sign, and a new editor could not open old ones |
| A label keyed by the item's tag | `desk reply` has no folder of items, and so no tag |
| **An empty parcel, labelled by a hash of the item and the editor's key** | Chosen. The listing that each fetch makes anyway brings it. |

**Cost:** the stores can test a guess at who answered, and by the times can tie a reply's mailbox to an item. One editor of a story can leave a sign in another's name.

## Writing first

A mailbox follows from the reporter's secret, and only her items name it. One that followed from her public key would let an editor write to somebody who has never posted.
But the stores could then test whose a mailbox is, editors would need a list of all reporters, and such a reporter's page asks for no replies.
So "a reporter of her story" is one from whom she has ever fetched an item of it. A letter's tries are matched by its reader and story, since her latest item may change between them.

## What was wrong at first

The thread's earlier items stood above the open one. In a screenshot the message had no fixed place, so they went below.
Enter in the search field moved to the first row of the list as it then was, which could be empty, and the next keys were typed into the search.
