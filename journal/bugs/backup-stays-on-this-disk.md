# A backup to an address, or to a disk that was away, stayed on this one

**Found by** a tester of the operator's tools, on 0.9.0.

**It showed** when `admin backup s3://BUCKET/PATH` and `inbox backup` made a local folder called `s3:`, and exited 0.

**Cause.** Both made every missing parent of any path.

**Fix.** `files::check_backup_place` refuses an address, a missing parent, and an empty place whose disk was mounted at the last backup and is not now.

**Test.** `a_backup_goes_only_where_it_was_meant_and_follows_a_prune_of_what_had_grown_since`.

**Cost.** A script must make the parent folder. A first backup to a bare mount point still passes, since nothing shows that a disk belongs there.
