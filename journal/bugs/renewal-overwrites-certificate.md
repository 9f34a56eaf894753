# A renewal wrote over a certificate, or never came

Cases: `archive/renewal-drops-cosignature`, `upgrade/revoked-senders-certificate-never-renewed`, `history/fetch-passes-with-failed-certificate`.

**Found by** the independent tests of 0.9.0.

**It showed** as a lost cosignature, as a certificate that failed for good after a change of keys, and as a fetch that printed a failure and exited 0.

**Cause.** The desk compared only the log's words, in which a name counted as more. It gave a replica 12 s, which may make a cosigner two offers of 10 s. A failed certificate was not counted.

**Fix.** One function replaces a certificate, and keeps any old one that is cosigned, shows more or does not hold, under a name of its own. A key in force outranks a name. The desk waits 30 s, and a later fetch adds a further cosigner. A failed certificate fails the fetch until it is dismissed.

**Tests.** `a_revoked_senders_certificate_is_renewed_and_the_one_that_names_her_is_kept`, `a_certificate_gains_a_cosigned_checkpoint_once_a_cosigner_answers_and_verify_can_require_it` and `no_certificate_that_is_set_aside_takes_the_place_of_another`.

**Cost.** With cosigners, each fetch asks each shard for a checkpoint.
