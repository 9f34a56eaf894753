# Working witnesses were founded anew after one failed read

**Found** by looking for [a restore's mistake](restore-trusts-one-failed-try.md) elsewhere.

**How it showed.** `found-witnesses` exited 0 while the witnesses had stalled for 7 s, or only the operator was cut off from them. The new ones then silence the old, and every earlier day's audit fails for good.

**Cause.** Five seconds without a quorum counted as their loss.

**Fix.** It waits 30 s, as other changes of witnesses do. It then refuses if any replica that leads or follows says that it reaches a quorum of them.

**Tests.** `no_set_is_founded_in_place_of_one_that_only_this_machine_cannot_reach` and `no_set_is_founded_in_place_of_one_that_has_stalled`, in `cli/tests/restore/founding.rs`.

**Cost.** A founding takes 25 s longer.

## Ruled out: new witnesses that the replicas cannot reach

The command cannot check that, since they start only afterwards. Nothing more is lost: `status` says `cut_off_from_witnesses`, and she can stop them and found another set.
`a_set_that_the_replicas_cannot_reach_is_reported_and_can_be_founded_again` shows that, and passed before this fix too.
