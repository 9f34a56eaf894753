# A quick rolling restart made audits wait for a dead bureau

Case: `v4/rolling-restart-loses-roll`. The independent test of the fixes to replicas and audits found it.

**How it showed.** One instance of a bureau was down. A shard's replicas were restarted in turn, each as soon as `status` found the last one sound. Audits then waited for that instance.

**Cause.** A replica copied the others' roll up to half a second after it had caught up. If the next stopped first, fewer than half of the voters had it.

**Fix.** It asks within 5 ms of catching up.

**Test.** Only the case, since it is a race.

**Left.** The next replica can still be stopped within that call's round trip. Audits then wait, as after a power cut, and none passes wrongly.
