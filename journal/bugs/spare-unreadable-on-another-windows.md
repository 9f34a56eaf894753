# A spare on an NTFS stick admitted only the lost machine's user

**Found by** the independent tests of 0.9.0.

**It showed** by reading. It was not run on Windows.

**Cause.** The spare's folder and files got the private list of users that a home's do.

**Fix.** On Windows they take the list of the folder that they are put in.

**Tests.** None fails without it: Wine keeps no such lists.

**Cost.** On Windows, any user who can read the stick can read the spare, as on exFAT.
