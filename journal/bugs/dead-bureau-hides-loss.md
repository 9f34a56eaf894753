# An audit passed while the only bureau that knew of a loss was down

The fix for [hosts that went back together](hosts-rolled-back-audit-passes.md) left this open. The second and third causes were found by reading.

**How it showed.** All of a shard's disks went back, the directory lacked its last receipts, and the endpoint that saved them was down and not listed. An audit passed without them.

**Causes.** A replica waited only for listed endpoints, and those not surveyed since a restore. It waited only for days from its last segment on, which a save or a wrong date moved past the lost ones.
And a replica that ran on through a restore kept what it had heard before.

**Fix.** A replica waits for every enrolled endpoint that has ever registered (`nodes/log/src/roll.rs`). One that never ran cannot have saved, and stops nothing. The leader notes each day on which it has heard them all, and the wait covers the days from the eve of that.
A copy's note is no later than the copy, so with right dates all that it lacks is covered. In a replica's first seconds the wait covers every day.

A dead bureau would then stop audits after any restart. So replicas pass on whom they have heard, and a new shard waits for no bureau that was down when it started.
That took one replica's word at first, which [was wrong](lagging-replica-clears-dead-bureau.md).

**Tests.** `an_audit_waits_for_a_bureau_that_is_down_and_was_surveyed_since_the_restore` and `a_bureau_that_is_down_holds_up_no_audit_of_a_new_shard_or_of_one_that_restarts_in_turn`, in `cli/tests/restore/doubting.rs`.

**Cost.** If a bureau is down when a whole shard restarts or is restored, audits of the days since wait until it is back or revoked. One command a day, and two small calls a second between replicas while an endpoint is unheard.

**Left, with no fix possible.** If every endpoint that knew has gone back too, each node is in just the state that it had before the receipts were sent. An audit that failed then would have failed before, with nothing lost.
The same holds for all that may still speak once the operator has revoked that endpoint, or has surveyed it anew in a directory that never saw it run.
`an_audit_fails_after_a_shard_the_directory_and_every_endpoint_go_back` showed it.

**Left, by choice.** A receipt that a wrong date filed before the noted day, or any if the note's own date was ahead, is missed while that bureau is down. The nodes that run cannot tell this from a sound shard.
So the only fix is to refuse every audit of the whole archive while a bureau is down, which `a_shard_that_goes_back_fails_the_audits_of_days_whose_marks_the_directory_lost` forbids. The day fails once the bureau is back.
The former test "an audit of a past day waits for the dead bureau that alone knows of a receipt misdated to it", in `cli/tests/restore/dates.rs`, showed it.

**Since then.** [The log's witnesses](../log-on-witnesses.md) replaced these rules. See `a_loss_takes_in_a_past_day_to_which_a_receipt_was_misdated_though_its_bureau_is_down`. `an_audit_fails_after_a_shard_the_directory_and_every_endpoint_go_back` passes.
