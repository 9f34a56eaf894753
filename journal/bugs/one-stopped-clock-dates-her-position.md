# One clock that had stopped was enough to date her position

**Found by** the independent test of the latest changes to clocks, on real processes. No release had it.

**How it showed.** She and her bureau were paused for 60 to 90 s, and her next message was Proved from a disc that had not grown. There were three ways:

- One replica was paused with them, and the other two had been silent as she confirmed.
- The same, and the other two had been rebooted since.
- All three had been rebooted, and the bureau's process was restarted after it had found the stop.

**Cause.** Any one clock that her floors and the welcome had in common was taken to bound the age, though it might be the one that had stopped. And a restart gave the bureau's clock back the name that it had before the stop.

**Fix.** The clocks in common must hold one that has run. The endpoint's own has if it kept its name, which it now loses at each start too. Otherwise they must be most of the replicas in the welcome:
if all of those have stopped, then most of the directory has stopped or is out of reach. Her earlier words may make up the number, and failing that the position expires.
Half of a name lasts through renaming, so a renamed clock still adds to the age.

**Tests.** `one_replica_that_was_paused_with_her_and_her_bureau_hides_no_pause_though_no_other_is_in_both_words`, `a_restarted_bureaus_clock_adds_to_the_age_and_alone_does_not_bound_it` and `each_start_gives_the_same_clock_a_new_name`.
The seeded `her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do` no longer excuses a stop of one replica.

**Cost.** A position that is not fixed expires once most replicas' machines have restarted, at any endpoint but the process that she confirmed by. One `confirm` mends that. Two tests that had one replica's clock suffice now ask for two.

**Left.** Welcomes [left some replicas out](welcome-leaves-out-replicas.md).

**Passed over.** Always adding her earlier words' floors. It does nothing for rebooted replicas, and makes a new position as old as a silent replica's last word.
