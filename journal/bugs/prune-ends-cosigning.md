# A prune ended cosigning

Case: `core/prune-ends-cosigning`. A later record of 0.7.0 under faults found it.

**How it showed.** After a routine prune, over half of new bundles had no cosignature. A known issue lay beside it: a cosigner whose own last records were pruned never signed again.

**Cause.** A replica began from the size that it had last had signed, and gave up if no proof led on from there. A prune leaves only the hashes of whole tiles, and a proof from inside a tile needs its leaves.

**Fix.** Without a proof from what it remembers, a replica asks the cosigner what it holds. It also keeps the leaf hashes of the tile in which its last cosigned tree ends. Once that tile is pruned it makes an offer with them, whether or not it leads.

**Test.** `a_proof_leads_on_from_a_checkpoint_whose_last_records_were_pruned`, and the prune in `a_certificate_gains_a_cosigned_checkpoint_once_a_cosigner_answers_and_verify_can_require_it`, whose cosigner checks each proof.

**Cost.** For each cosigner, a replica reads one tile a second and keeps a file of 2 kB. That has the hashes of up to 64 pruned records until its next offer is signed.

**Left.** If the one replica that made the last offer loses its home, and that tree is then pruned, the cosigner is stranded. So is one whose last answer was lost, and which then stays away until the prune. Keeping every pruned leaf's hash would end that, at 32 bytes a record for ever.
