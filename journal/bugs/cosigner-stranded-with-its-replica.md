# A cosigner signed no more once its last records were pruned and one replica was lost

**Found by** reading the code. It was on the list of known issues.

**How it showed.** No proof led on from the tree that it held.

**Cause.** Only the replica that had offered that tree kept the hashes of its last tile.

**Fix.** That replica tells the others after each offer, and each keeps the tile.

**Test.** `a_cosigner_is_led_on_from_pruned_records_although_the_replica_that_offered_them_is_gone`.

**Cost.** One small call to each replica for each offer.
