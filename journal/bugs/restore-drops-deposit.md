# A restore of the directory dropped a forgotten bureau's bookmarks

The independent test of the mends to audits found it, in [an unreleased mend](forgotten-bureau-not-asked.md).

**How it showed.** A forgotten bureau left its bookmarks, and the operator stopped it. Before she confirmed the members, she restored the directory from an earlier backup. An audit then passed without 3 of 4 saved receipts.

**Cause.** Only the directory's state had the bookmarks. A closed directory refused them to the shard. A replica that started meanwhile never asked, since it first waited for a roster.

**Fix.** Log replicas may read the bookmarks of a closed directory, and do so from their start. So the shard records the loss in its own state.

**Test.** `the_loss_that_a_forgotten_bureau_showed_outlasts_a_restore_of_the_closed_directory`, in `cli/tests/restore/hearing.rs`.

**Cost.** A closed directory answers one call from each shard every 10 s.

## A bookmark that no shard had read

A restore still dropped one for 10 s, while the shard was down, or if the directory had forgotten that shard too. That was read in the code.

**Fix.** A bookmark follows the directory's head in its register, and a restore gives it to the new directory. It leaves the register once the shard's leader says that it has answered for it, in a state that its witnesses hold.
A head with no such bookmark has the bytes that it had in 0.7.0.

**Tests.** `a_forgotten_bureaus_bookmark_that_no_shard_has_read_outlasts_restores_of_the_directory`, whose audit passed without the fix, and `the_register_has_as_many_as_fit_until_their_own_shard_has_answered`.

**Cost.** The head is a few kB larger for each, for some 10 s. A shard that has any makes one more call every 10 s.

**Passed over.** Keeping them in the operator's folder, which misses those that come after her last command. Keeping all in the register for good, which would fill it.

**Left.** A head holds 64 kB, so of dozens that wait at once, some enter it only as others leave. A restore meanwhile drops those.
The former test "the register gives a restore every bookmark that no shard has answered for" showed it.
The directory could refuse a bookmark that does not fit, but its bureau may never run again. A larger head would be refused by the witnesses of 0.7.0. Neither was tried.

**Since then.** [One set at the witnesses](../the-witnesses-set.md) replaced these lists. See `a_directory_that_knows_nothing_gets_every_bookmark_from_the_witnesses_and_no_head_has_any`.
