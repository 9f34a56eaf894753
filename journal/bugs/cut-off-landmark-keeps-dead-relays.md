# A cut-off landmark kept dead relays listed

Case: `nodes/cut-off-landmark-keeps-dead-relays`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** when every volunteer was dead and listed, and `status` passed.

**Cause.** Both of a relay's watchers had to report it, and nobody stood in for one that reported nothing.

**Fix.** Any answer clears a node, so silence from the other watcher is no defence. One surveyor's word is enough once it has stood for a further minute. A relay whose watchers are all cut off still stays listed.

**Test.** `one_surveyors_word_is_enough_once_nobody_has_contradicted_it_for_a_minute`.

**Cost.** A relay that its only working watcher cannot reach is dropped, and registers again.
