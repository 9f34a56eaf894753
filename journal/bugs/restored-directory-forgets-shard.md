# An audit passed without a shard that a restored directory had forgotten

Case: `restored-directory-forgets-shard`. The independent test of the operator's tools found it.

**How it showed.** A shard was added after the nightly backups, and saved receipts. The directory and the operator's folder were then lost, and came back from those backups. `status` found all well, and an audit passed without 4 of 9 saved receipts.

**Cause.** The other shards followed the restored roster, and so agreed with it. An endpoint showed its marks only to shards that were listed.

**Fix.** No order takes out a shard that has started, so one that is missing was forgotten. A log replica [notes on disk](forgotten-shard-earlier-days-pass.md) those that it has seen started. Endpoints tell it of those whose marks they hold, each time they attest, and replicas pass that on with the roll.
While a replica knows of one that the roster lacks, it refuses audits (`nodes/log/src/strays.rs`).
`status` names the shard, as `shard_forgotten`. `admin add` with its addresses enrols its replicas again under their own keys, with all their receipts, and gives its number to no other.

**Tests.** In `cli/tests/restore/strays.rs`.

**Cost.** One shard's addresses in each attestation, and two more calls to each log replica for `status`, and for an `add` of shards.

**Passed over.**
- Having `restore` ask: after a power cut, nobody may be running yet.
- Having the directory enrol the shard on an endpoint's word: one stolen endpoint could then have all receipts sent to hosts of its choice.
