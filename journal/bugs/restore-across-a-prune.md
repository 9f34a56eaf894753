# A restore from before a prune failed the audits of later days

**Found by** a tester of the operator's tools, on 0.9.0.

**It showed** with a backup of day 0, whose later receipts had been pruned. The archive gave back all of day 3, and its audits still failed for good.

**Cause.** The tree could not be grown over a deleted segment, so later ones got new leaves and the witnessed tree was never reached. The same held for a segment that had been adopted from other leaves, so a restore from before a `--without-archive` recorded a second loss.

**Fix.** Each store gets an *outline* of every such segment, before it is swept: its header and the roots of its tiles. A restored shard's search for the witnessed tree takes outlines as steps. One passes for pruned only if the shard's own ledger has its prunes.
The copy's open segment may be its start. The last tile's other leaves are gone, so the tree drops that tile's leaves and takes its root. That is done only if all of the copy's part is pruned too.

**Test.** `a_restore_grows_the_witnessed_tree_over_segments_that_were_pruned_after_its_copy`, and the two after it.

**Cost.** Each store keeps 32 bytes for every 64 pruned records. A shard's totals leave out the receipts that it passed over. A replica of 0.9.0 cannot apply the new step, so upgrade a shard before you restore it.
