# Two buckets could confirm a message that no disk had

**Found by** a reading of the archive's loss in a power cut, for the same mistake in the inbox.

**It showed** only in the code. No real power cut was tried.

**Cause.** Some S3 servers answer before they sync, and so sooner than a folder does. A copy that a power cut spoilt also counted until the next inspection.

**Fix.** A message waits up to 10 s for a folder, and a file is in one anyway. A bucket's copy is read again after two minutes. While every folder fails, only the buckets' word is left: no S3 call shows a sync, and no sender waits for minutes. The roll reports such a loss.

**Tests.** `two_buckets_confirm_nothing_while_the_folder_is_still_syncing_and_their_copies_are_read_once_settled`.

**Cost.** Each bucket's copy is read once more.
