# A reply could carry its editor's spare

**Found by** a tester of the clients, after 0.9.0.

**It showed** when she attached the folder of the stick that had it.

**Cause.** Only her own key was looked for.

**Fix.** Her home no longer has the spare's secret, so each line that ends in 64 hex digits is tried as a key, against her spares' public keys.

**Tests.** `no_editor_answers_in_anothers_name_and_what_is_removed_is_gone` and `either_form_of_the_key_is_found_however_the_reads_cut_it`.

**Cost.** A reply with a long list of hashes takes longer to seal.
