# What the notes of attempts give away, and hold up

**Found by** the independent test of [the mend that added them](certificate-passes-after-founding.md). Both faults are open.

## A note names its session, even after `inbox remove`

**Cause.** A note is the item's mark and the session's id, and the log's records give both. The note's time then points to the file that came with it.

| Option, each dropped on paper | Why |
|---|---|
| `inbox remove` deletes the notes | A removed file can be sent again, and an unfetched item comes again by itself. A lost attempt would then no longer count, which is a false proof. The inbox also does not know which notes are a file's, and to tell it would make the link exact. |
| Blind the note with the item's tag | The log's records have the tag. |
| Blind it with a key of the bureau's | That key must be shared by the instances, and outlive them. In a store it hides nothing, and anywhere else its loss silently loses every note. |

For a posted item the note adds nothing. Its id follows from its sender's key and its tag, and its record in `kept/` has had that id since 0.7.0.

**Test.** The former test "no store names a session of the logs once its file is removed".

## A certificate waits while its bureau's inbox is down

**Cause.** The inbox may have the only memory of an attempt, so its silence cannot pass for "none".

The desk could keep the notes as they were when it fetched the item. A later certificate would then claim every attempt up to its own day, and lack one that was made and lost meanwhile. That trades a right answer for time, so it was not built.

**Test.** The former test "a fetched item gets its certificate while its inbox is down".

**Since then.** [Keys leave after saving](../keys-after-saving.md), and the inbox's notes are gone. See `a_stored_file_gets_its_verdict_while_its_inbox_is_down_and_no_store_names_its_sessions` and `a_certificate_waits_for_every_shard_and_for_no_bureau`.
