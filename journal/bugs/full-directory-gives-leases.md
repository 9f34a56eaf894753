# A directory with full disks gave fresh leases on a snapshot that it could not change

Case: `proof/full-directory-gives-leases`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** when a bureau was moved while the directory refused every command. It found its own conflict, could not report it, and was still giving false proofs 70 s later.

**Cause.** A lease rested on a confirmed read, which needs no disk. And an anchor that had found itself misplaced only reported it.

**Fix.** A replica answers an endpoint's read only within 5 s of an empty entry that the group committed at its request. That is the same path as any command, so it covers full, failing and hung disks alike.
Asking each replica about its free space would not. Other readers are still served, so the operator can look and editors can audit.

An anchor also [stops itself](two-instances-outvote-their-witness.md) on its first short time.

**Tests.** `a_directory_that_cannot_record_gives_no_lease_and_a_slow_one_does` in `outages`.

**Cost.** One empty entry every 2 s for each replica that an endpoint follows. Nobody can send while the directory cannot write.
