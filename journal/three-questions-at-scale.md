# Three questions at scale, before 0.9.0

1. In an hour at full size, with churn, does every promise hold? Which roles' memory grows, and why? Does a shard stop answering, and why?
   It needs 32 cores that do nothing else for an hour.
2. Do the ledger, the witnesses' set and the keys that wait for the log survive power cuts that lose unsynced writes? SIGKILL keeps such writes, so one machine cannot show a missing `fsync`.
3. Does the share hold at ten times the load, through a burst and the loss of a site? The aim is 2 points, against scale 1 on the same hosts. Scale 1 already fills 32 cores.
