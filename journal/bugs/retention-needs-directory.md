# Retention needed the directory, and did not note its roster

Cases: `operator/retention-needs-directory`, `audit/retention-needs-directory`, `replicas/retention-needs-directory`,
`restore/retention-does-not-note-roster`. The independent tests of 0.5.0's operator's tools, audits and replicas each found it.

**How it showed.** `show`, `hold` and `release` failed while the directory had no majority. With it up, a restore forgot a reporter who had joined
before such a command.

**Cause.** They asked the directory only for the shards, and could not do without.

**Fix.** They read and record the whole roster, and after three seconds go by the one in `orders`. That may lack a new shard, so `prune` gives each
shard the newest holds, and looks at shard 0's again before each deletion.

**Test.** `no_order_needs_a_tidy_folder_or_a_listed_relay_and_no_hold_the_directory`, in `cli/tests/orders/together.rs`, and
`a_pruning_that_nobody_heard_of_stands_and_a_later_hold_does_not_undo_it`, in `cli/tests/orders/restored.rs`.

**Cost.** `admin backup` still needs the directory, which it copies.
