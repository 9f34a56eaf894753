# An item was called Proved although the inbox had bytes that no attempt explained

**Found by** the independent test of [the inbox's notes of attempts](certificate-passes-after-founding.md), and by reading their code.

**How it showed.** The log, the witnesses and her home had lost an attempt, and the inbox had its bytes but no note, as after an upgrade from 0.7.0. The resumed item's certificate said "all content Proved".
A note that did exist was also left out in four cases:

- `send-file` went on without an inbox that was silent for 3 s.
- The count under a tag of 0.7.0 never asked for notes.
- The desk did not ask an inbox that was down, if the log had not told it of the delivery.
- The inbox counted a store that was not mounted towards its majority.

**Cause.** The sender saw that the inbox had more than her attempts could have brought, and said so. Nothing told the log. And silence passed for "no notes".

**Fix.** Content that the known attempts cannot have carried is never Proved.

| Who | Does |
|---|---|
| The sender of an item | Ends her attempt with the count that closes nothing, if the inbox had more than the log's other attempts explain. Until the log answers, she does so if the inbox had anything and her home names no attempt. |
| The log | Signs no "Proved" with fewer round trips than the item's size takes. The desk gives that number. This holds for a sender on 0.7.0 too. |
| The endpoint | Gives no count without the notes, if the file went to the inbox that keeps them. |
| The desk | Always asks the bureau from which it fetched the item. |
| The inbox | Names the attempts only from stores that would do for a listing of its items. |

**Test.** `an_item_is_not_proved_if_no_inbox_noted_the_attempt_that_all_others_have_forgotten`, `an_item_is_not_proved_if_its_receipts_are_too_few_to_have_carried_it`, `a_noted_attempt_is_not_left_out_while_the_inbox_is_down_and_the_log_knows_of_no_delivery`, `a_store_that_is_not_mounted_does_not_say_that_there_was_no_attempt` and `a_files_count_waits_for_the_notes_of_its_own_inbox_and_of_no_other`.
`an_item_that_the_inbox_had_is_proved_if_only_her_home_has_forgotten_who_brought_it` shows an honest one.

**Cost.** The story's audit fails for the session with no count. That also befalls an honest item if her home has lost its record, and the next attempt is cut short too. A file whose inbox stays silent for 30 s after storing it has no verdict until the command is run again.
Both stayed open, as `an_honest_items_attempts_have_their_counts_if_her_home_forgets_one_and_the_next_is_cut_short` and `a_stored_file_gets_its_verdict_while_its_inbox_is_down_and_no_store_names_its_sessions`.

**Left.** Receipts hold no sizes, so each round trip explains 32 kB. A lost attempt with no note hides behind known ones that could have carried as much. It also hides if none of its bytes are in the upload at hand, as when the item is sealed anew or the file was removed. A sender on 0.7.0 always gives her count, so only the log's rule covers her.
The tests that were expected to fail were the former test "a small item from a sender on release 0 7…", the former test "an item is not proved if known round trips…", the former test "an item that is sealed anew…" and the former test "an attempt counts although every memory of it and its bytes are lost". The first stands in for 0.7.0 with the library, which gives its count as that release does.

| Option not built | Why |
|---|---|
| A further session that names a made-up attempt | A stored item could get its certificate between the two. |
| Her home counts the bytes that it handed over | A home that is put back would fail an honest item, although the log has every attempt. |
| No "Proved" for any upload that 0.7.0 began or sent | It fails every honest item of a reporter who has yet to upgrade. |
| `send-file` withholds its count too | It has no certificate, and exits 1 already. |
| Give a store the notes that it missed while it was down | It takes a listing of every store for each other, again and again. It helps only once every store of a note's majority is lost too. |

**Since then.** [Keys leave after saving](../keys-after-saving.md), and the inbox's notes are gone. See `an_item_is_not_proved_although_known_round_trips_could_have_carried_what_its_lost_attempt_did` and `nor_is_a_small_one_that_is_sealed_anew_after_its_only_attempt_was_lost` and `an_item_is_not_proved_if_the_log_and_the_witnesses_have_forgotten_the_attempt_that_began_it`. An attempt that every node has forgotten is in [the known issues](../../docs/known-issues.md). `an_honest_items_attempts_have_their_counts_if_her_home_forgets_one_and_the_next_is_cut_short` and `a_stored_file_gets_its_verdict_while_its_inbox_is_down_and_no_store_names_its_sessions` pass.
