# A directory on old disks could excuse every bureau

A review of the code found it. The shard's start was shown on real processes, and the audit that follows only by reading.

**How it would show.** The directory and a shard go back to disks from between `admin add` and the shard's first start, while a bureau that saved to it is down. The shard takes itself for new, and waits for no bureau.
That outlasts the directory's restore, so an audit passes without the lost receipts.

**Cause.** The directory said that the shard had never started even during its roll call, or once it knew that its disks were old.

**Fix.** It then gives no answer about a shard that has not started, which asks again.

**Test.** `no_shard_starts_as_a_new_one_on_the_word_of_a_directory_that_may_be_on_old_disks`, in `cli/tests/restore/unheard.rs`, which fails without the fix.

**Cost.** A new shard does not start during a roll call.

**Left.** A directory whose anchors mostly went back with it is believed, here as elsewhere.
