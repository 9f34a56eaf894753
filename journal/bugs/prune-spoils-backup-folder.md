# A backup's folder was refused once its last day had grown and been pruned

Case: `known/prune-spoils-backup-folder`.

**Found by** the independent tests of 0.9.0.

**It showed** as exit 1 at every later backup there.

**Cause.** The backup's file matched no length that the group had removed, and nobody asked the ledger.

**Fix.** The earlier backup's segments are put to the ledger's own test. The files of one that is wholly pruned, and gone from the shard, are needless.

**Test.** `a_backup_goes_only_where_it_was_meant_and_follows_a_prune_of_what_had_grown_since`.
