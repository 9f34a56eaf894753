# A witness ran on a damaged disk, and the next replacement stopped the network

Case: `witnesses/damaged-witness-passes-for-sound`. The independent test of 0.7.0's witnesses found it.

**How it showed.** A bit was flipped in a file of attempts, and `status` passed. The next new witness sealed the old set, and only then met the damage.

**Cause.** Only a question about an item read its file. A file that was gone read as empty, and a witness that had met damage still took writes. A new witness copied the attempts after sealing, and each member then synced every file once for each other member.

**Fix.** A witness reads all its files at its start, and one a second afterwards. An index names those that it has written. Damage, a bad sector or a missing file silences it for every call. A new witness copies everything before it seals, and a file that gains nothing is synced only once in a run.

**Test.** `a_witness_with_a_damaged_or_missing_file_of_attempts_falls_silent_and_does_not_start` and `a_new_witness_that_cannot_copy_the_attempts_seals_nobody`, in `infra/witness/tests/sets.rs`.

**Cost.** A start reads every attempt. The first write to each of the 256 files takes one more sync.
