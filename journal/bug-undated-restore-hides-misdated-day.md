# After a restore, a misdated day is often left out of the loss

Found by the independent test of the last fixes to losses in 0.6.0. Case: `tools/undated-restore-hides-misdated-day`.

**How it shows.** A shard saves under a date five days ahead, is put right, and is restored. When that day comes, its audit passes with 1 of 3 receipts, in three runs of four.

**Cause,** by reading. A restore's loss has no last day at first, so `compare` in `witness.rs` takes it to cover every mark, and replaces them. The loss is then dated today.

**Fix.** None was tried. Replacing no marks while a loss is undated should do.

**Test.** None yet, since it is a race.
