# A restored shard confirmed receipts on files that nobody had synced

Case: `power/restored-homes-never-synced`. An independent test of the operator's tools under power cuts found it.

**How it showed.** Homes were copied to their hosts with `cp -r`, and started. A power cut 15 s later left two files empty on every replica. The shard never started again, and its new receipts were lost. New homes lost their keys in the same way.

**Cause.** A start synced only the write-ahead log, and took all else for durable.

**Fix.** Every node syncs the files of its home, all of `data`, and the folders above, before it reads any. `syncfs` would be one call, but would make each start wait for all else that the host has written.

**Test.** `a_node_syncs_its_whole_home_before_it_reads_any_of_it`, in `cli/tests/restore/copied.rs`.

**Cost.** One sync for each file at a start.
