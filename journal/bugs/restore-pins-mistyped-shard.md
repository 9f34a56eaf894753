# After a restore of the directory, a shard that never ran could not be taken back

Cases: `restore/restore-pins-mistyped-shard`. The independent test of the fixes to orders and holds found it.

**How it showed.** A shard is added at mistyped addresses, and the directory is restored. `remove-shard` and `add --instead-of` then refuse. The one way
out, a restore of that shard with `--replace`, recorded a loss of any receipt, so audits of that day and all before it failed.

**Cause.** Only the directory's mark shows that a shard has started, and a restore may lose it. A shard that started after the copy, saved receipts and
fell silent looks just like one that never ran, so a restore takes every shard for started.

**Narrowed.** That way out now [fails only the days since the eve of the backup](new-shard-restore-fails-all-past.md).

**Left then.** The refusal stays. `a_shard_that_never_started_is_taken_back_after_a_restore`, in `cli/tests/restore/known_issues.rs`, was expected to fail.

**Tried, and undone.** Such a shard counted as never started again once every endpoint answered that it had no mark of it. That [removed a shard with saved receipts](used-shard-removed-as-unstarted.md).

**Passed over, by reasoning alone.**

- Keeping the folder's "not started": the shard may have started since her last command, and audits would pass without its receipts.
- Dating the loss from the day of `admin add`: that is the operator's date, and the shard files receipts by its own. If hers was ahead, an audit of a
  day that lost receipts would pass.
- A removal that the operator confirms, recorded as a loss in another shard. It would fail the same audits as the way out, and spare her only a host. But a restore of that other shard could drop the record, and a shard
  that is only cut off could save after the record's last day. A restore keeps the loss in the shard that had it, under the number by which endpoints and editors remember it.

**Since then.** That is mended, and its test passes.
