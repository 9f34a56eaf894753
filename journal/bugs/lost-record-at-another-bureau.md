# With her record lost, a file that went on at another bureau exited 0

**Found by** the argument for [the attempts' tags](old-upload-record-exits-0.md).

**How it showed.** With several bureaus, the record also says which one the file began at. Without it the next attempt may go to another, whose inbox knows of no earlier one.

**Cause.** Nothing in her home said that there had been a record.

**Fix.** Before anything leaves, an empty file in `data/begun/` marks that there is one. A mark without its record counts as a lost attempt, at any bureau.

**Tests.** `a_lost_record_of_an_attempt_at_another_bureau_is_noticed`, `a_command_that_recorded_nothing_leaves_no_record_to_miss`.

**Cost.** Two syncs for each attempt, and an empty file for each upload.

**Still open.** Her whole home may be put back to before the first attempt, or both files lost. She and the second bureau are then exactly as they are for a file that was never sent, so no rule of theirs can tell the two apart.
The former test "a home from before an attempt at another bureau is seen to lack it" was expected to fail.

| Not built | Why |
|---|---|
| Asking every bureau before any exit 0 | One that is down, or that her policy rules out, would fail every new file. |
| Asking those that she can reach | She goes to another mostly because the first is down or no longer proves. |
| Asking the log | The earlier session may be in any shard, and pruned. Receipts name no file. |
| Having the directory keep each upload's first bureau | It would close this, but for a restore of the directory. It needs a new replicated command, and state that grows with every file for good. |

**Since then.** A file's attempts are [counted from the log](../attempts-from-the-log.md), and that test went with the inbox's notes.
