# A restored group waits for all of its replicas, not most

Found by comparing the changelog with the manual.

**How it showed.** Two of three replicas start on restored disks, and wait for the third. The changelog said that a restore takes effect once most of a group starts on it.

**Cause.** Most must be on it, but all must answer, as after any start with no leader. `status` names the one that is missing, and `remove-replica --force` or `restore --replace` goes on without it.

**Why it stays.** Say that A and C start on the restore and confirm receipts, while B has yet to take part. Then C is down, and A is set up again from the operator's folder, which still has the restored disk. Only one disk is lost.
But A and B are byte for byte two replicas that have just been restored, and if they went on, what only C has would be overwritten. Whatever a restore could write on them is on them then too. Only the operator can say that C is gone.

**Tests.** In `infra/replica/tests/faults/`: `most_of_a_restored_group_wait_for_the_last_since_it_may_alone_have_what_was_confirmed` and `most_of_a_restored_group_are_forced_up_without_the_last`.
The former test "a restore takes effect while a minority is down" was expected to fail.

**Since then.** [The witnesses' register](../witnesses.md) replaced these rules. That test went with them.
