# After the directory's reboot, a change of instance ended a new position

**Found by** the independent test of [the rule with no dates](slow-date-hides-pause.md). No release had it.

**How it showed.** Her proxy ran while the directory's only machine rebooted. She then confirmed, and her instance was killed. Her position expired at the other.

**Cause.** The confirmation's floors came from the proxy's old circuit, which still named the clock from before the reboot.

**Fix.** Only a welcome gives floors, and `confirm` [asks for a new one](directory-pause-hides-hers.md). Circuits from before a confirmation carry no more payload, and now say nothing of her position's age either.

**Test.** `a_circuit_from_before_the_directory_restarted_ends_no_position_that_she_confirms_afterwards`.
