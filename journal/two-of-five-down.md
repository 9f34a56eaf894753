# Two of five down, and a third restarts

**The problem.** Three replicas of five run, and yet the group stops until a person acts. `status` said only "it has no quorum", and showed no shard at all while the directory was down.

**Why it must stop.** Call the two that kept running A and B, the restarted one C, and the silent ones D and E. Two histories look the same to A, B, C and the witnesses:

1. D and E are dead, and C has restarted on its own disk.
2. D and E are cut off from A and B. With C they elected a leader and confirmed a claim. Then C came back on an older disk.

The second loses one disk, so P3 covers it, and going on loses the claim. The recovery model has that schedule, in `with_two_of_five_silent_the_word_of_the_two_that_kept_running_is_not_enough`.

| Option, none of them built | Why not |
|---|---|
| Bar both after a minute | Two bars use up the minority. C's disk would then be trusted, which no start may do. |
| Trust a mark of a clean stop on C's disk | A copy of that disk has the mark too. |
| Let A vouch for C if it was away for less than an election takes | That rests on A's clock, and replicas run on virtual machines. |
| Have each new leader register its term before it confirms a claim | The witnesses could then tell the histories apart. But claims would wait for witnesses after every election, and a survey would no longer hear every voter. |
| Have C tell A and B its last term and entry as it stops | It seems sound, since any later process of C's needs A or B to get in. It is a third way in, and helps only a planned restart, which can wait. |

**What changed.** No rule of recovery did.

- While a group has a bare majority, `status` says to restart none of it.
- Once it has stopped, `status` names who waits for whom, what will happen by itself, and the command that forces it up. It finds the shards in the operator's folder if the directory is down.
- `remove-replica` takes several addresses. Forcing two out took three commands for each group, of which the first had to fail.
