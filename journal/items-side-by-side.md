# Sending items side by side

**Problem.** 200 short items took 343 s, and a note waited for the whole of a video. The outbox sent the oldest item to its end before it looked at the next.

The figures are from a development build, on three cores of a machine with a load of 50 to 160, on the network of the `reach` cases.

## Where a short item's time goes

One item that an earlier command had sealed, by `strace`:

| Step | Seconds |
|---|---|
| A circuit, the session's opening, and who edits the story | 0.53 |
| Sealing to the editors, with ten syncs | 0.02 |
| Eight round trips to the inbox. The offer and the piece each wait for the log before their keys leave. | 1.16 |
| The log's word on other attempts, and the closing count | 1.28 |

It sends 3 kB in all. So nearly all of it is waiting, and the last step does not use her link.

## The options

| Option | For | Against |
|---|---|---|
| One session for a batch of items | One circuit, and one wait for the log | A session names one item, and certificates count by sessions. It changes the log's records, and one Unproved round trip would count against every item. Not built. |
| Many sessions on one circuit | One pace for all | A circuit's context names its session. Not built. |
| Pausing a video for a note | No shared queue | A note that cannot go would hold up the video. Not needed: the note took 3.2 s beside it. |
| **A client for each item, side by side** | No rule for keys, receipts or certificates changes | Each paces only itself, and costs a circuit |

## What then held it up

The first build, with up to 40 at once, took 46 s for 200 items.

| Cause | Change |
|---|---|
| An endpoint took 16 of a client's questions for the log at once, and each waits over a second | 80. They share one check. |
| An item kept its place while it waited for that | It gives it up when the inbox has stored it |
| About a third of her processor time went on reading the other clients' ledgers, at every turn | One `statx` shows that a ledger has not grown |
| Items that met one stall each halved the number | They halve it once |

These were made together, and what each gains by itself was not measured.

## How many at once

The number starts at one, grows by three for each item that went in time, and halves when one was late. A lost cell does not count.
A slow link would then be crowded again and again, so growth stops while over a tenth of the items are late.

That rule first counted every late item. On a machine so busy that 8 of 33 were late though they went alone, it never sent two at once. Now items that went alone give the share that is late anyway, and only the excess counts.
In a model where all items are late once there are too many, growing by three after a halving made 59 of 200 late. Growing by one from then on keeps it to 40 or fewer. No real slow link was measured.

## Result

One run each, with a load of 30 to 60. In the last row's run the host took 11% of the cores during the outbox, and 27% during the fetch.

| | Before | After | Aim |
|---|---|---|---|
| A note behind 300 MB | Until the video had gone | 3.0 s | 5 s |
| `reach/many-small-items`: stored within 20 s | 5 of 200 | 175 | 200 |
| All 200 stored, and fetched | 343 s and 32 s, on another day | 24.5 s and 10.5 s | 20 s and 8 s |

In that last run 46 items had an Unproved round trip. Growing to 32 at once took the first 5 s, and each generation then started in one burst.
Untried: starting items 25 ms apart, growing faster, and at the desk taking more at once, with an item's certificate asked for beside the word that she has it.

## Starting them one by one

Items now start one at a time, a room's worth in 0.8 s, up to 48. A late one takes half an item off the room, and no longer half of it. Growing by five made 54 of 200 late in the model, so it stays three.

The desk's wait was not its disk. Each certificate takes three calls, and the log asks the directory about each, so an item waits 0.8 s however many go beside it.
It now takes 56 at once, and gives the log the age of its listing, so that one check serves all.

| One run each, with a load of 80 to 180 | Stored | Fetched |
|---|---|---|
| Before | 20.2 s; in a second run, 40.9 s | 9.8 s; 10.0 s |
| After | 19.7 s | 6.9 s |

These were made together. In a run in between, 54 items met a stall of the machine, which kept the room near 35. Batches in one session were not built, for the reasons above.
