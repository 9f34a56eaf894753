# The outbox asked after stored items past her `--stop-after`

**Found by** reading the code beside [the same fault in replies](replies-go-on-after-stop.md).

**It showed** as a new session a second after one had reached her limit.

**Cause.** Only the sessions that send an item or fetch replies looked at their counts. Items with different limits also shared a session, under the first one's.

**Fix.** Every session that only asks ends in `hang_up`, which fails if it has reached her limit. That stops whatever began it:

| The session | Stops |
|---|---|
| Asks after stored items | Asking after every stored item that has a limit, until `--resume` or **Go on** |
| Looks for an editor, an inbox or a bureau for a waiting item | That item |
| Learns the bureaus or the disownings, for replies | The asking for replies |

**Test.** `the_outbox_asks_after_no_more_items_once_a_session_has_reached_her_limit`, for the first row.

**Cost.** Until she resumes, a stored item that its bureau loses does not go again, and `outbox` exits 1.
