# A restore replaced a working shard after one failed try

**Found by** `a_restore_takes_no_shard_on_silence_and_counts_on_from_what_the_witnesses_have_seen`, which failed once at a load of 150.

**It showed** as `restore --group log-0` exiting 0, while only the operator was cut off from that shard. The receipts after the copy were lost.

**Cause.** `hear` asked each bureau once to try saving. No answer, or one try that was too slow, counted as a shard that is down. No bureau was asked if the directory had missed one call.
The directory's own check gave the witnesses one second, and took their silence for no progress.

**Fix.** While a replica of a wanted group is silent, the restore looks five more times, for at least 3 s each. It asks the replicas again, has the bureaus try to save, and reads the registers.
A try that commits too late still moves the register, and so does any other write. The looks are counted and not timed, so a stall of her own machine uses up only one. Silent witnesses end the restore.
A shard is also left alone if she cannot reach a directory that the witnesses see working, since no bureau can then be asked.

**Tests.** The three after that one, in `cli/tests/restore/doubting.rs`. Each saw the shard replaced without the fix. The first test is unchanged.

**Cost.** A restore of a stopped group waits 18 s, where it waited 3 to 8. Each look has every bureau check itself.

**Passed over.** Refusing while no bureau answers, since a shard could then not be restored after the loss of its bureaus' hosts.

**Left.** She names a shard that she cannot reach, and for those 18 s nothing is saved to it, nor can a bureau try. Her word is then all that there is.
`a_restore_takes_no_idle_shard_that_works_while_no_bureau_can_try_it` showed it.

Its replicas do read their register all the while, so a witness could say when it last heard from one. But a lone survivor reads it too, and must not stop a restore.
So a leader would have to tell the witnesses that it has a majority, and they the operator. Those two new calls were not built.

## The other commands that act on silence

| Command | Finding |
|---|---|
| `found-witnesses` | It had [the same fault](founding-trusts-one-failed-read.md). |
| `remove-replica --force`, `replace-replica` | They act on the replica that she names. A bar needs a majority that stays, and a whole disk among those that answer. |
| Removing a shard | It goes by the directory's record that the shard never started. |

**Since then.** That is mended, and its test passes.
