# A failed `lock --remove` left her plain key

Case: `access/failed-unlock-leaves-plain-key`. The independent test of 0.7.0's access rules found it.

**How it showed.** Her key file was read-only. The command failed, and `identity.new` held the key in a home that still asked for its passphrase.

**Cause.** The draft was written before the step that could fail, and nothing removed it.

**Fix.** The key file is opened first. A draft is destroyed after any outcome, and one that a kill has left is destroyed by the next unlocking.

**Test.** `a_plain_draft_does_not_outlast_the_next_use_of_a_locked_home`, in `apps/client/src/app/passphrase.rs`.

**Cost.** None.
