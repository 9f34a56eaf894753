# A directory that knew it was on old disks let a revoked editor read

Case: `tools/old-directory-hides-shard`.

**Found by** the independent test of the operator's tools.

**It showed** once its numbers had passed the log's. A revoked editor read receipts, and a first audit passed without a shard that the old disks lacked.

**Cause.** Word that it had gone back suspended the anchors, and nothing else.

**Fix.** Its news for log replicas says that it may lack orders, and they then show nobody a receipt. That lasts until a restore, or until the operator surveys an anchor, which she can do only if the directory has all that her folder has.
A directory that 0.5.0 left in that state, and that was surveyed since, thus carries on.

**Test.** `a_revocation_that_old_disks_lack_is_noticed_by_restarted_anchors_and_nobody_reads`.

**Cost.** No audit runs meanwhile, and [the directory says why](old-directory-serves-revoked-editor.md). The lab, which reads the log after its `rewind` world, first surveys an anchor.
