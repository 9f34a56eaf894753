# `outbox` exited 0 although it could not ask after a fetched item

**Found by** the independent test of the clients. No release had this.

**It showed** once she had forbidden her only bureau's country. An anchor that had timed her item was disowned, `fallen` stayed empty, and the exit code was 0.

**Cause.** The question avoids what the item or her usual policy forbids, so it could not be asked. That failure was only printed.

**Fix.** `outbox` exits 1 whenever that question goes unanswered, as it does for a stored item, and names the items. She can ask under another policy with `replies`, or end the asking with `--remove`.

**Test.** `the_outbox_fails_while_it_cannot_ask_whether_the_proofs_of_a_fetched_item_hold`.

**Cost.** An empty outbox exits 1 while she is offline, or while her usual policy cannot be proved, if she has notes of fetched items.

**Left then.** She learns only that the answer is unknown. Every answer comes from a bureau, so none can reach her while she forbids them all. The former test "a sender learns of a disowning although her policy can no longer be proved" showed that.
For the same reason, an item that is stored at a bureau which she now forbids stays in the outbox: the editor's word that she has it is in that bureau's inbox alone. Passing it unasked would hide its loss there.

**Since then.** That test was replaced by `a_sender_learns_of_a_disowning_although_the_items_policy_and_her_own_cannot_both_be_proved`, which passes. She still learns nothing while she can prove a way to no bureau.
