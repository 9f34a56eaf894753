# A fork dropped a hold whose name had been used again

Case: `vstore/fork-drops-hold-of-same-name`. The independent check of [the first mend](restore-revives-failed-release.md) found it.

**How it showed.** A hold was lost, and its name was used for another, which was changed twice. A restore from a backup with the first hold dropped it, and a prune deleted its receipts.

**Cause.** A lower version was taken for an earlier state of the same hold.

**Fix.** A restore that loses a change of holds leaves the file `lost-holds` in the folder. From then on, any differing hold in a copy of an earlier epoch stands, under a new name. Doing so always would bring released holds back whenever one backup was restored twice.

**Test.** `a_restored_copy_ends_a_hold_only_if_its_release_is_known_to_be_the_later`, in `nodes/log/src/orders.rs`.

**Cost.** After such a loss, a released hold can come back. The restore names it.
