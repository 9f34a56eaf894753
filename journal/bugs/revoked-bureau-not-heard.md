# Audits passed without lost receipts that only a revoked bureau had seen

**Found** by reading `take_deposit`, after [an unreleased mend](forgotten-bureau-not-asked.md). Release 0.7.0 heard no such bureau either.

**How it showed.** A shard went back with its witnesses, and the one bureau that had seen more was revoked. Audits passed, even while that bureau ran.

**Cause.** No audit asks a revoked endpoint, and the directory dropped its bookmarks.

**Fix.** The directory takes them from any key that is no member. The shard has signed each for that key, so a hostile one can show only states that the shard really had.

So a bookmark can now grow old in ordinary use. One whose loss was on record would then have failed sound days too, once the shard had joined their spans.
A span that is recorded as lost now stands for those before it, as one that the shard has does.

**Tests.** `the_loss_that_only_a_revoked_bureau_knows_of_fails_audits` and `a_revoked_bureaus_bookmark_shows_no_loss_in_a_sound_shard_even_after_a_prune`, in `cli/tests/restore/hearing.rs`.
`a_bookmark_whose_loss_is_on_record_fails_no_more_days_as_it_ages`, in the log crate.

**Cost.** A bureau that runs after its revocation leaves a bookmark of each shard for good, or up to 256 if it is hostile. Each audit of those days compares them, which may read the archive.

**Left then.** A revoked bureau that never runs again is not heard, and no audit names it. The former test "an audit names a revoked bureau that was not heard" showed it.
An audit names those in the roster, which a revocation leaves. To name every revoked bureau would put a warning on all later audits for good.
The directory would have to keep the days on which each had served, and whether it has been heard since. That was not built.

**Since then.** [One set at the witnesses](../the-witnesses-set.md) replaced these lists. See `an_audit_of_its_days_names_a_revoked_bureau_until_that_is_heard_even_after_a_restore`.
