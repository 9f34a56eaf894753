# One landmark's pause or move barred honest volunteers for good

Cases: `nodes/paused-landmark-bars-volunteers`, `nodes/moved-landmark-bars-volunteers`, `nodes/misplaced-relay-barred-for-good`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** as volunteers that were "too fast to be at its stated place" after a pause of 0.3 s or a short migration of a landmark, and stayed so after restarts and true moves.

**Cause.** One short time convicted a volunteer, whatever came after it and whatever the surveyor's own check said. The directory kept the conviction until the relay named another place.

**Fix.** A conviction takes five more short times than twice the others, over 8 s, with the surveyor's own place confirmed in between. It ends with the relay's run or address: a liar could always have taken a new key.
A convicted relay also takes none of its address's 64 places.

**Tests.** `stops_of_a_landmark_s_clock_while_it_times_volunteers_cost_nobody`, `a_landmark_that_cannot_confirm_its_place_accuses_no_volunteer`, `a_silent_relay_returns_by_registering_but_one_that_was_misplaced_must_restart_or_move`.

**Cost.** A liar that jitter hides in over a third of its answers stays listed. No proof rests on a volunteer's place.
