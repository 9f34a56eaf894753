# Trying to get a false certificate

Somebody who had not written [keys after saving](keys-after-saving.md) tried to break it, on real processes: a reporter in Nairobi, bureaus in France, and one or two shards.
Never-twice was the probe, since only there does one forgotten attempt change the verdict. A pause of every relay spoiled an attempt, and a clean one followed.

## What held

- One kill resumed to all content Proved, for a file and for an item, and so did a kill of the client and the whole log together. The inbox gained no byte while the log was stopped.
- A spoiled attempt still counted after her home was copied or put back. Another policy, or a lost record, took over no stored bytes.
- A restore of the log, new witnesses, and a rollback of the log, the directory and all witnesses each left the item without a proof. An operator's wrong date hid no loss.
- Three reporters made 44 uploads through 20 faults of nodes, and were killed at random. Each certificate's counts matched the exported receipts. All 31 uploads without never-twice ended Proved, 20 of them after kills.

## What did not

**A bureau's date hid a disowning from the sender.** A first attempt asks the log nothing, so her note took its last day from the endpoint's clock. With that two days behind, a disowning from today seemed to come after the item.
Her outbox said all content Proved while the editor's certificate failed.

| Where to get the day | Why not |
|---|---|
| The later of her date and the endpoint's | A date that is ahead would then fell sound proofs. |
| The time on the signed list of disownings | It is the earliest of a majority's clocks, so one slow replica moves it back. |
| **The log's answer to each run** | Chosen. It is the date that audits use, and costs three bytes an answer. |

**A certificate outlived the word of a silent bureau.** The log, the directory and all witnesses went back, while the one bureau that had seen more was down. The item went again through another, and got all content Proved.
An audit passes then too, but fails once that bureau is heard. The desk took its certificate for final.

| Option | Why not |
|---|---|
| NOT KNOWN while any bureau is silent | One dead instance would stop every proof of never-twice, and for good if its disk is lost. The fault that it guards against is beyond what the witnesses are trusted for. |
| **The word counts the silent bureaus** | Chosen. Such a proof of never-twice says so, is asked for again at each fetch, and gives way to a loss. |

The sender's own verdict was not asked again. The first option [has since replaced this one](a-silent-bureau.md).

## Wrong guesses

- A damaged index of items might have hidden an attempt. It is read through the replicas' checksums.
- Double taps might have passed the guard against double clicks. Chromium counts them alike.
