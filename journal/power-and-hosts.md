# Two questions for real machines

1. Do the witnesses, the inbox's stores and the archive keep what clients were told, through power losses and partitions under load? SIGKILL keeps unsynced writes, so one machine cannot show a missing `fsync`.
2. Does the share hold as hosts are added, on an equal wire? Scale 1 already [fills 32 cores](earth-share.md).
