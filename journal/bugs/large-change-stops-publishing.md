# A change of over 16 MiB stopped snapshots for good

An independent tester suspected it from the code. It has no case.

**How it showed.** With over about 100,000 volunteers newly listed at once, as when a ban is lifted, the snapshot's change was too large for a command. It was proposed again without end, so no later change was published.

**Cause.** A snapshot took every change.

**Fix.** It lists at most 40,000 new or changed volunteers, and every anchor. The rest are unlisted until the next snapshots, a second apart.

**Test.** `a_change_too_large_for_one_command_is_published_in_parts`, in `nodes/directory/src/listing/tests.rs`.

**Cost.** Up to four seconds more for the last of 200,000.
