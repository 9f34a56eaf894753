# The old release could not restore the backup from before an upgrade

Case: `way-back-refused`. The independent test of the operator's tools found it.

**How it showed.** After the new program's first `status`, 0.5.0's `restore` failed with "orders: is not in format 1".

**Cause.** The operator's folder was upgraded in place, and the steps kept no copy of it.

**Fix.** The first command that converts `orders` keeps the old file as `orders.before-upgrade`. Going back puts that in its place, which docs/upgrades.md now says.

**Test.** `all_that_a_release_stored_opens_whole`, in `cli/tests/upgrade/opening.rs`. The case needs that step, and passes with it.

**Cost.** One more file.

**Passed over.** Leaving the old file under its name would let the old program restore at once, and silently undo every revocation since the upgrade. Keeping both formats current would need a writer for the old one, and a merge at the next upgrade.
