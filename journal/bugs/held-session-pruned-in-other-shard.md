# A prune deleted the rest of a held session from another shard

Cases: `restore/held-session-pruned-in-other-shard`. The independent test of the fixes to orders and holds found it.

**How it showed.** A proxy ran past midnight and moved to a newly added shard. After a hold of the first day and a prune, that day's audit had half of
its receipts, and failed for good. A withdrawal that lay there would have gone too, and left its Proved receipt.

**Cause.** Each shard followed only the sessions that it had itself saved on the held days. An audit follows them through every shard.

**Fix.** Before it prunes a shard, `Retention::prunable` asks each other shard for its held sessions (`log.held`, in pages), and has the shard strike
every segment with one of them from the list (`log.spare`). It begins again if the holds change meanwhile. No replicated command changed.

**Test.** `a_prune_keeps_the_rest_of_a_held_session_in_a_shard_that_stood_in`, in `cli/tests/log/operating.rs`. It does not reach a second page, which
takes 250,000 held sessions in one shard.

**Cost.** Two new calls. Each shard reads its held segments' dictionaries once for every other shard that has something to prune.

**Passed over.** Sending all the sessions with `log.prunable` would stop pruning once they outgrew one message.
