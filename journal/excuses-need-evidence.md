# A test excuses a late message only on evidence

**The problem.** The harness sent any late message twice more, whatever had made it late. So a client that was late once in a while, or always after some fault, failed no test of real processes.

| Option | Outcome |
|---|---|
| Repeat nothing | Wrong: a machine that stalls for 150 ms makes a round trip rightly Unproved. |
| Read each thread's time in the run queue | Dropped on paper. The command has ended by then, and its figures are gone. |
| A sleeping thread on each core notes any wake that is 4 ms late | Chosen. A message is repeated only if that happened while it was being sent. |

A full suite keeps the machine busy enough to excuse most lateness. So `no_new_command_is_late_of_itself` runs alone, and sends 100 messages under both timings.
Before the change, 421 tests of the command line ran at a load of about 250 on 32 cores. None repeated a message or a command, so the old rule hid nothing in that run.

## Other tests that had been made looser

| Test | Now |
|---|---|
| A receipt that is saved later had three tries. | A second try needs the same evidence. |
| An upload that changes instance had lost its audit. | Its counts and exit code must agree with the log's. Its bound on round trips stays on virtual time, where it is tighter than it was. |
| Resuming has no bound on bytes. | Left. A break loses whatever waits in the endpoint's window, so the old bound was wrong. No piece may be taken twice. |
| A planted bug gets three runs. | Left. A judge that is blind to the harm misses it in all three. |
| No test mixed versions. | `tools/upgrade mix` runs 0.7.0's volunteers and reporter with today's nodes. It needs a build of that release, so it is run by hand. |
| A test of over four minutes could meet midnight. | Only the upgrade's takes so long. Each of its networks now keeps clear of midnight. |
