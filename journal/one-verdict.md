# One verdict

## The problem

Six places decided that content was Proved, and her outbox stored their results. Seven cases showed a certificate, verdict or count that said more than was true. Each had found a rule that some of the six lacked.

## The rule

`Testimony::facts` (`core/records/src/verdict.rs`) is the only code that makes a verdict, a speed or a count's "at least". Its result cannot be deserialized, so it cannot be stored. A home keeps the testimony, and reads a verdict of 0.9.0 as the least testimony that gives it.
The log, an audit and the sender each make `Attempts` of single sessions by one function, and add them by another.

| Where the sender gets her testimony | Why not, or why |
|---|---|
| The signed word, in a second session after the first has closed | Not built. Every item would take two sessions and need every shard, and the second would need her consent and count against her limit. |
| **The log's answers to her own round trips, and its findings on the other attempts** | Chosen. Both come through her endpoint, unsigned, as before. Her record takes the signed word once an editor has the item. |

## A delivery of those very bytes

An upload's name at the inbox follows from its tag. So if the sessions of a tag have had every piece taken, they carried the whole parcel.

| When the log gets her word of that | Why not, or why |
|---|---|
| After the item is stored, as before, and a certificate needs it | A laptop that is seized at that moment would leave its item NOT KNOWN for good. |
| Before the cover leaves, beside the check of the editors | It costs no time. But a short item is one piece, so the word would be given with nothing sent. |
| **After the last piece is taken, and before the offer that stores them** | Chosen. It costs a round trip and a saving. |

It is an opening with a number of its own, so a log of 0.9.0 saves it, and no replicated rule changes. The word of a delivery counts too, for older senders.
The one word both allows a certificate and forbids a waiver, so a home that was put back cannot have both. If the log may have lost or pruned it, the waiver is refused.

## A file's attempts

| Link | Why not, or why |
|---|---|
| The file's hash | The log could confirm a guessed file. |
| A derived tag for each waiver | She could not list the waivers to ask about. |
| **One tag from her secret key, the policy, the story and the file** | Chosen. A waiver no longer starts a file again. |
| Teach the log that terms which differ by a waiver are one | An outbox of 0.9.0 relies on the log's doubt of a retired tag. So the sender lifts that doubt, and only if no attempt waived more than hers. |

A home with no record cannot know the first day. If the inbox has bytes of the file, the upload goes on with no first day, so that any loss counts against it.

## What is left

**A lost attempt that nobody remembers.** If her home was put back, the log has lost the attempt, and this bureau's inbox lacks the file, a new attempt looks exactly like a first. Doubting it means doubting every new file after any loss, or at least each reporter's next one, for good. `known_issue_a_file_whose_waived_attempt_everyone_has_forgotten_is_not_proved` shows it.
An audit with `--from` can also miss an earlier attempt that her home forgot, if that went to another bureau.

**An item that is sealed on the day of a loss** is NOT KNOWN, even after the loss. None of these was built:

| Option | Why not |
|---|---|
| Bind the tag to a checkpoint | Items are sealed offline, so it is her last one, which may be from before the loss. A loss is on record only by its days, and can be recorded long after it happened. So each shard would have to place its losses in its tree, which changes replicated state. |
| Have the first session say that it is the first | That rules out an earlier attempt, but not a later one that the same day's loss took. |
| Ignore losses unless under never-twice | The lost session may be the one that retired the tag. |

`known_issue_an_item_that_is_sealed_after_a_loss_on_its_day_is_proved` shows it. It errs towards NOT KNOWN.

**An item of 0.8.0** has no first day, so any loss counts against a new certificate. One that a desk has kept stands. Passing it to a new editor would be a new kind of parcel, and no other source for the day is safe ([upgrading a used network](upgrading-a-used-network.md)).
