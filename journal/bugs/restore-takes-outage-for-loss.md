# A restored shard recorded a loss for an archive that was only away

Cases: `outside/restore-takes-brief-outage-for-loss`, `outside/restore-takes-unmounted-stores-for-empty`, `archive/restore-takes-maintenance-page-for-empty`.

**Found by** the independent tests of 0.9.0.

**It showed** when the link dropped during the reading, when two of three disks were not mounted, and when a web server showed a page in the buckets' place. Audits then failed for good.

**Cause.** An empty listing counted as a store that was up, and two failed reads of any kind gave an object up.

**Fix.** A store counts only if it shows the shard's files before and after its listing. An object is given up, and a loss recorded, only if every call to those stores since has been answered, and each still shows the shard's files (`keeping/sight.rs`).

**Tests.** `a_restored_shard_records_no_loss_whenever_its_stores_go_away_and_however_they_then_look`.

**Cost.** A shard whose stores were mostly emptied, or keep refusing an object that no other gives, waits until it is restored with `--without-archive`.
