# A directory with slow disks gave no leases

Case: `proof/slow-directory-gives-no-leases`.

**Found by** the independent test of the fixes to the survey.

**It showed** with 2.2 s added to each sync. Every write succeeded, and nobody could send.

**Cause.** [The empty write](full-directory-gives-leases.md) that a lease needs was given up after 2 s.

**Fix.** It may take as long as any command, and counts from when it ended.

**Test.** `a_directory_that_cannot_record_gives_no_lease_and_a_slow_one_does` in `outages`.

**Cost.** None.
