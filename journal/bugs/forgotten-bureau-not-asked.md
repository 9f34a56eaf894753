# A forgotten bureau's lost receipts passed audits

It was read in the code, and left open by [the mend that lets such a bureau close the directory](newer-bureau-not-heard.md).

**How it showed.** The directory, a shard, their witnesses and the operator's folder went back to before a bureau was added. The directory closed, and she confirmed the members. Audits then passed without that bureau's receipts, although it ran.

**Cause.** Audits ask only enrolled endpoints, and nobody could trust a stranger's bookmark. The test showed a second cause. An endpoint got its first bookmark of a shard with an opening, so one whose sessions had all opened at another had none.

**Fix.** A shard signs each bookmark, with the key of the endpoint that gets it. An endpoint that the directory refuses leaves its bookmarks there, even while that is closed (`nodes/directory/src/deposits.rs`).
Every audit is held to those, and the shard's leader records the loss within 10 s. An endpoint now follows each shard in which it has saved a claim.

**Tests.** `the_lost_receipts_of_a_bureau_that_everyone_has_forgotten_fail_audits` and `a_forgotten_bureau_fails_no_audit_of_a_shard_that_has_its_receipts`, in `cli/tests/restore/hearing.rs`.

**Cost.** A leader makes one signature for each batch of openings, and for each endpoint every 3 s. It reads the directory once more every 10 s, and so does each audit for each shard.

**Passed over.**
- Failing every audit of the days before a closing. Nothing dates the point at which the two histories parted, so an hour's rollback would fail all earlier days for good.
- Showing the bookmarks straight to the shard. An endpoint that has restarted has no roster, and a replica that has restarted serves nobody while the directory is closed.

**Left.** While that bureau is down or has lost its disk, no node knows that it existed. Audits then pass, and cannot name it.
