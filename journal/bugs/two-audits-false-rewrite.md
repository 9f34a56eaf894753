# Two audits at once accused an honest log

Found by the independent test of 0.5.0's audits. Cases: `audit/two-audits-false-rewrite`, `review/02-parallel-audits-accuse-the-log`.

**How it showed.** An audit said that the log had rewritten history, and sealed that in its bundle.

**Cause.** It fixed its checkpoints, and only then read what the editor remembered, which another audit had moved on meanwhile.

**Fix.** An audit takes a lock on the file before it asks the log anything, and keeps it until it has written the file. `Editor::audit` needs that turn as an argument.

**Test.** `audits_at_once_from_one_folder_accuse_nobody` in `cli/tests/log/counting.rs`.

Reading the file first needs no lock, but the later write could move it back. **Cost.** Audits of one folder take turns for their first few calls.
