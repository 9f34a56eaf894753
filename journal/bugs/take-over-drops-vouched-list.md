# A take-over dropped `vouched.list` while the directory was down

**Found by** a tester of [one history of keys](../one-history-of-keys.md), before 0.10.0 was released.

**It showed** as earlier evidence that needed `--trust-retired`. The new list lacked all that the lost folder had vouched for, and then took the place of the directory's copy.

**Cause.** The directory's silence was taken for its having no list.

**Fix.** The folder notes whose list it still lacks, and puts no list into the directory's homes meanwhile. `sign-editors`, the take-over's last step, fetches the earlier list and signs both.
Refusing the take-over would not do, since a lost directory can be restored only after one.

**Test.** `a_take_over_while_the_directory_is_down_keeps_what_the_lost_folder_vouched_for`.

**Cost.** Whoever has the lost key can add to the directory's list until its hosts have the new files. He could already do so until the take-over, and now also if the directory is started with its old files in between.

**Left.** If the directory's hosts have lost their lists too, the operator must still copy an editor's before the take-over.
