# The way back to 0.5.0 missed some steps

Found by the independent test of 0.6.0's operator's tools. Cases: `way-back-after-replaced-log-replica`, `way-back-strands-upload-at-inbox`.

**How it showed.** If a log replica had been replaced since the upgrade, the restored shard never had a quorum. An upload that 0.6.0 had begun could never be finished.

**Cause.** The manual put back only the operator's `orders`, while 0.5.0's `restore` takes a shard's members from `hosts/`. And 0.5.0's inbox cannot read the record of a partial upload that 0.6.0 wrote.

**Fix.** Both are in the steps, since it is the released program that reads these files. The operator keeps a copy of the whole folder and puts it back, and empties each inbox's `partial/`.
The independent test of those steps found that a restored group then waits for the dead replica, so its replacement is repeated first, with `--force`.

**Test.** None in the project, whose tests do not build an old release. Both cases pass by the new steps. A removal was not tried.
