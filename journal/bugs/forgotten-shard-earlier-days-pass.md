# After a power cut, an audit of earlier days passed without a forgotten shard

Case: `forgotten-shard-earlier-days-pass`. The independent test of the fix for [forgotten shards](restored-directory-forgets-shard.md) found it.

**How it showed.** After a power cut, the directory and the operator's folder came back from backups that were older than a shard. The bureau was still down. An audit of a day four days back passed without 3 of 7 saved receipts.

**Cause.** Log replicas knew only in memory which shards had started. After a restart they relied on the endpoints, but an audit of earlier days does not wait for one that is down.

**Fix.** Each replica keeps in `data/shards` those that its rosters have shown as started, and reads that before it serves (`nodes/log/src/strays.rs`). A restore from a survivor copies it.
A damaged note counts as none, and a failed write is tried again every 5 s, off the path of saving. A replica with no note hears from the others: the roll now waits for half of the voters even if no endpoint is listed.
A sound note bars audits only until `admin add` takes the shard back, which needs none of its hosts.

**Tests.** In `cli/tests/restore/strays.rs`: an earlier day with the bureau down, lost marks, a restore from a survivor, and a note that cannot be written.

**Cost.** One small synced write on each replica when a shard starts or changes its replicas. A network of one shard writes none.

**Passed over.**
- Noting what endpoints tell too: one lie would then bar audits after the endpoint was revoked and the replicas restarted.
- A command in each shard's log, which backups would hold too: it changes the replicated format, and a shard with no majority could note nothing.
- Having all audits wait for every endpoint: one dead bureau would stop the audits of all days.

**Left.** A backup has no note. If most replicas of every listed shard lack it, because they were down for all of the forgotten shard's life or their disks were lost or went back, only the endpoints know. An audit can then pass if those lost their marks or were revoked, or, for earlier days, are down.
The former test "a forgotten shard is noticed though every note and the bureaus marks are lost" was expected to fail.
A replica that was down while the forgotten shard's replicas changed names the old ones.

**Since then.** [The log's witnesses](../log-on-witnesses.md) replaced these rules. See `a_forgotten_shard_is_noticed_after_a_power_cut`.
