# One damaged note of mounts barred a new store

**Found by** an independent test, before 0.10.0 was released.

**It showed** when one of three stores had a damaged note of mounts, and a fourth was listed. That took nothing, since "no disk is mounted" at it.

**Cause.** Any damaged note made the inbox guess that each unmarked folder is a mount point, although sound notes did not know the folder.

**Fix.** It guesses only if no note is sound.

**Test.** `a_damaged_note_of_mounts_beside_a_sound_one_bars_no_new_folder`.

**Cost.** If the sound notes are all older than a folder, and the only later one is damaged, that folder passes for new.
