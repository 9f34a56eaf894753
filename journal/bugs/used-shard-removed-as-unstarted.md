# A shard that had saved receipts was removed as never started

Cases: `tools/used-shard-removed-as-unstarted` (and `--instead-of`), `members/status-stops-bureau-on-hung-disk`. The independent test of the fixes to losses and restores found them. No release had them.

**How it showed.** A shard was added just before a restore of the directory, and then saved receipts. Later it was cut off, and the endpoint got a new disk. `remove-shard` took it out, and a new editor's audit passed with 1 of 6 receipts.
Also, two runs of `status` stopped an endpoint whose disk hung.

**Cause.** An attempt at [taking back a shard that never ran](restore-pins-mistyped-shard.md) took the endpoints' lack of marks for proof. To answer, an endpoint listed its marks' folder on a thread of its runtime.

**Fix.** That attempt is undone: after a restore of the directory every shard counts as started, and a checkup reads no marks.

**Test.** `a_shard_that_saved_and_fell_silent_is_not_taken_for_one_that_never_started`, in `cli/tests/restore/unheard.rs`, which takes the endpoint's marks away.

**Cost.** The older bug is back, which is an outage and no wrong answer.

**Passed over.** Asking the directory's marks too mends the case, but not its kind. If the shard saved before the restore and the endpoint has a new or old disk, every node that answers is just as if the shard had never run.
