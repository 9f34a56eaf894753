# An audit passed on a network whose directory and shards had all been replaced

**Found** while mending [the same for the directory alone](replaced-directory-returns.md).

**It showed** when `restore --replace` had moved every group, and the old hosts ran on. An editor with her first `network.toml` audited those, and passed without all that had been saved since.

**Cause.** She asked only the directory and the shards, and none of the old ones can know that it was replaced.

**Fix.** Only an endpoint saves receipts, so the old shards lack one only if an endpoint has followed the new directory. Before a directory names the shards to a reader, it asks each enrolled endpoint for its position, at the address at which that last registered.
It refuses if one is a whole restore ahead. The answer is signed by the endpoint, which keeps it in `data/tidings-1` for a start with no directory (`nodes/directory/src/tidings.rs`). The directory asks, so this guards an editor of 0.5.0 too.

**Test.** `an_audit_refuses_a_network_whose_directory_and_shards_were_all_replaced_and_run_on`, in `cli/tests/restore/replaced.rs`.

**Cost.** A datagram each way with each endpoint, for each audit. While an enrolled endpoint is down, or still runs 0.5.0, an audit starts 3 s later, or up to 6 s beside others.

**Passed over.**
- Having the new directory tell the old hosts: an audit could come before the word did.
- Having the old directory remember the answer, and suspend its anchors: a trial restore that one endpoint was pointed at would stop the real network.
- Asking landmarks too: they save nothing, and one is nearly always down, so every audit would wait.

**Left.** If every endpoint that went over is down, out of the old directory's reach, at a new address or enrolled since, the audit passes.

No full fix is possible. Cut every node that has the new `network.toml` off from her and from the old hosts. What she then reaches has the same keys, disks and packets as a sound network whose bureaus are down, and that one's audits must pass:
`a_bureau_that_is_down_holds_up_no_audit_of_a_new_shard_or_of_one_that_restarts_in_turn` demands it.
The former test "an audit refuses a network that was replaced whole and runs on while every bureau is down", in `cli/tests/restore/known_issues.rs`, was expected to fail.

## Again in 0.7.0

Case: `regressions/replaced-network-passes-audit`. The independent test of 0.7.0 for regressions found it. Hosts that had been given up for lost came back with three of the four old witnesses, and an editor with her first file audited them.

**Cause.** 8779bedb deleted the question to the endpoints. Only witnesses could retire an epoch, and nothing told the old ones of a founding.

**Fix.** The operator's folder lists every witness that a founding supersedes, and gives the list to each new witness. Those tell the old ones every 2 s, for good. One that hears of a later founding never serves again, so its groups confirm nothing.
An audit could come before that word, but it first waits 5 s for the listed endpoints, which never call the old hosts, and then needs a round. Unlike the first fix, this holds while every bureau is down.

**Test.** `a_witness_that_was_given_up_for_lost_serves_nobody_once_it_is_back`, in `cli/tests/restore/founding.rs`.

**Cost.** Each witness keeps dialling the old addresses. A founding can no longer be taken back once a new witness has reached the old ones.

**Passed over.** Having callers follow an old witness to the new set. An old replica that did so could bring an epoch that outranks the restore's.

**Since then.** [The log's witnesses](../log-on-witnesses.md) replaced these rules. See `an_audit_reads_the_new_hosts_of_a_network_that_was_replaced_whole_and_runs_on_though_every_bureau_is_down`.
