# After going back to 0.5.0, a file that had Unproved bytes could exit 0

**Found by** reading the manual's steps for going back.

**How it showed.** 0.5.0 refused the record of an upload that 0.6 had written, and the manual had her move it away.

**Cause.** `record_lost` was among the record's `bytes`, where 0.5.0 allows no other field.

**Fix.** It is now beside them, where 0.5.0 passes over it. A loss also counts as bytes with no verdict, at least one, so 0.5.0 exits 1 for that too.

**Test.** `a_record_tells_0_5_0_of_unproved_bytes_and_of_a_loss`. By hand, 0.5.0 read a record of this shape with 7 Unproved bytes, and exited 1.

**Cost.** None until 0.5.0 writes the record again, which drops its tags. After a second upgrade that file then counts as if a record were lost.

**Her position.** The manual also said that 0.5.0 forgets an expiry. It has not since [an expiry became a rename](expiry-forgotten-on-full-home.md). By hand, with a position that 0.6 had seen expire and the ledgers removed,
0.5.0 said that none was set, and sent nothing. `what_one_command_knows_of_her_home_a_running_one_heeds_at_once` checks that the file is gone.
