# A cut-off planner took a revoked node's timings

There is no case. **Found by** the tests of cut links.

**It showed** when an endpoint was revoked while a planner could not reach the directory: the planner went on taking its timings, for as long as the cut lasted.

**Cause.** The planner let callers in by a roster of any age.

**Fix.** Timings and feedback wait until a read of the directory that began after they came shows their bringer, and their surveyor, as nodes (`nodes/planner/src/intake.rs`). What has waited 10 s is dropped.

**Test.** `a_cut_off_planner_takes_no_timings_of_a_revoked_node`. It used to look at whether the call was answered; it counts the timings that are taken, during the cut and after it.

**Cost.** Up to four reads of the directory a second for each planner, and news is later by one read. A cut-off planner learns nothing, so it offers relays that have died meanwhile.

**Passed over.** Refusing the call until the read is in. During an election in the directory, endpoints would take every planner for dead. A limit on the roster's age leaves that long open.
