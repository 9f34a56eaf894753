# A rebooted bureau in Nairobi was said to be in Russia

Case: `proof/rebooted-bureau-placed-abroad`.

**Found by** the independent test of 0.7.0's proofs.

**It showed** as a refusal that told her to change her policy, where one `resurvey` was needed.

**Cause.** The planner worded any listed disc that touched a region as the bureau's place, even a proved disc of thousands of kilometres.

**Fix.** A proved disc that the policy rules out has its own cause, under never-twice too, which sends her to the operator. It does not count against the bureau's other instances.

**Test.** `a_bureau_whose_proved_disc_reaches_a_country_is_not_said_to_be_there`.

**Cost.** A client of 0.7 cannot read the new cause.
