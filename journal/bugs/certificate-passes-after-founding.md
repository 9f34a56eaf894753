# A certificate said "all content Proved" of an item whose first attempt was forgotten

**Found by** the independent test of the core under faults.

**How it showed.** An upload was stopped at 40%. Its shard was restored, and the witnesses were founded anew or went back. Once the rest was sent on the next day, `verify` exited 0, while her outbox said that an attempt was lost.

**Cause.** The log took the attempts that it and the witnesses still had for all. It compared the day of the founding with the first day of those, which the loss had moved.

**Fix.** Each attempt names the one before it, from her home's record, or says that it is the first. That is a part of the session's nonce, so every receipt signs it, and no format changes. An attempt that is named and that no shard has counts as lost. The certificate then says "not known" and lists no anchors, so any disowning fails it. An audit counts no item's content as Proved unless it has the named attempt too. A session of 0.7.0 says nothing, so its item is "not known" once the witnesses have been founded anew.

**Test.** `an_item_is_not_proved_if_the_log_and_the_witnesses_have_forgotten_the_attempt_that_began_it`, `an_attempt_that_only_a_later_one_names_is_lost_until_a_shard_has_it` and `an_item_whose_earlier_attempt_is_not_in_the_audit_never_has_its_content_proved`.

**Cost.** After `found-witnesses`, a sender on 0.7.0 gets no Proved certificate. A resumed attempt's nonce has 48 random bits, which need only keep apart the attempts that follow the same one.

## If her home has forgotten it too

Then nothing named the attempt, and `send-file` exited 0 as well. Nor did anything if she was on 0.7.0 and the witnesses went back unseen.

**Fix.** The inbox, which has the bytes, remembers the attempts. Once the log has saved a session's opening or a receipt, the endpoint has a majority of the stores note the session, and tries until they have.
The desk adds the notes of the item's bureaus to the attempts that it asks the log to count, and the endpoint does so for a sender. The sender has no part in it, so it holds for 0.7.0's too.
Only saved sessions are noted, so while nothing is lost the inbox names none that the witnesses lack, and no verdict changes. A new store, a backup and a restore get the notes.

**Test.** `an_item_is_not_proved_if_her_home_has_forgotten_its_first_attempt_too`, `an_attempt_counts_although_her_home_the_log_and_the_witness_have_all_lost_it`, and those in `nodes/inbox/src/stores/tests/attempts.rs`.

**Cost.** A certificate waits for its bureau's inbox. Each store keeps an empty file for each attempt, even after `inbox remove`. Whoever has both a store and the log's records can tell whose those are.

| Option not built | Why |
|---|---|
| Have her sign, at the end, that the log's count explains the inbox's bytes | An item would never be Proved if the witnesses were silent just then, or if 0.7.0 sent it. |
| Make each note a parcel, which the roll would guard | Editors would find empty files among their items, and 0.7.0 cannot read a list with a new kind of parcel. |
| Hold each upload until its note is written | A stream does not name its session, and an endpoint that takes one over may learn of it only from its first receipt. |

**The notes had loosened four tests** in `cli/tests/transfer/attempts.rs`. Each shows that her home, the log, the witnesses or the inbox's bytes still name an attempt, and a note would have stood in for any of those. They now take the notes away first.

**Left.** [An attempt that no inbox noted](unnoted-attempt-passes.md). A sender asks only the bureau in use, and an audit asks none. The desk [asks every bureau](moved-item-hides-noted-attempt.md).
