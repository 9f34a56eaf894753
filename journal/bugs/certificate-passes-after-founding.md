# A certificate said "all content Proved" of an item whose first attempt was forgotten

**Found by** the independent test of the core under faults.

**How it showed.** An upload was stopped at 40%. Its shard was restored, and the witnesses were founded anew or went back. Once the rest was sent on the next day, `verify` exited 0, while her outbox said that an attempt was lost.

**Cause.** The log took the attempts that it and the witnesses still had for all. It compared the day of the founding with the first day of those, which the loss had moved.

**Fix.** Each attempt names the one before it, from her home's record, or says that it is the first. That is a part of the session's nonce, so every receipt signs it, and no format changes. An attempt that is named and that no shard has counts as lost. The certificate then says "not known" and lists no anchors, so any disowning fails it. An audit counts no item's content as Proved unless it has the named attempt too. A session of 0.7.0 says nothing, so its item is "not known" once the witnesses have been founded anew.

**Test.** `an_item_is_not_proved_if_the_log_and_the_witnesses_have_forgotten_the_attempt_that_began_it`, `an_attempt_that_only_a_later_one_names_is_lost_until_a_shard_has_it` and `an_item_whose_earlier_attempt_is_not_in_the_audit_never_has_its_content_proved`.

**Cost.** After `found-witnesses`, a sender on 0.7.0 gets no Proved certificate. A resumed attempt's nonce has 48 random bits, which need only keep apart the attempts that follow the same one.

**Left.** If her home has forgotten the attempt too, or she is on 0.7.0 and the witnesses went back unseen, nothing names it. These were weighed, and not built:

| Option | Why not |
|---|---|
| Compare the receipts with the item's size | Receipts hold no sizes. A round trip carries from one cell to 32 kB, so most losses would pass. |
| Have her sign, at the end, that the log's count explains the inbox's bytes | An item would never be Proved if the witnesses were silent just then, or if 0.7.0 sent it. |
| Have the inbox keep the sessions that brought each item | It would close the rest. It changes the stores' format, and the calls between endpoint, inbox and desk. |
