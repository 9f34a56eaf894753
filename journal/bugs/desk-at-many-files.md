# A fetch ran out of open files, and `show` took minutes

**Found by** a tester of the clients, after 0.9.0.

**It showed** with 150 items of 64 files on a slow disk, and with 6,000 renamed files on exFAT.

**Cause.** Each of 56 items synced 32 files at once. The list of renamed files was read again for each file.

**Fix.** The desk raises its limit of open files, and a program syncs at most 96 at once. The list is read once.

**Tests.** The tester's scripts, which need a slow disk and exFAT. No test in the repository fails without it.

**Cost.** None measured.
