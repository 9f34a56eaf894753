# A welcome left out replicas whose clocks had run

**Found by** the independent test of the fixes to her position's age, on real processes. No release had it.

**How it showed.**

- She, her bureau and one of three replicas were paused. Later the bureau was cut off from the other two, and her proxy started. Its messages were Proved from a disc that lacked the pause, even after the cut had healed.
- Of five replicas, two died and two were paused with her. The fifth ran and was in reach, but her disc did not grow.
- Two of five replicas were rebooted and the bureau was restarted, and her position expired.

**Cause.** She counts a majority among the replicas that a welcome names. It named at most four, and none that had been silent for 2 s.

**Fix.** A welcome names every replica that the endpoint has heard since its own clock last stopped.
The most that a silent one reads is still known, so it ages her position. Its least is stale, so it is marked, gives no floor, and is not counted toward the majority.
Of a replica that it has not heard since its start or its last stop it has no such knowledge, so if a welcome named no majority, it ends its circuits as such a one answers. It keeps its clock's name.

At first only a process that had never heard a majority did so. The independent test of that (`late-replica-does-not-age-open-circuit`) got 63 short discs after a cut had healed, by a stop of 8 ms during the cut, or by a restart with one replica away after the other two had been paused.
Ending circuits for any replica that was left out mended both, and was undone: after an ordinary restart with one replica down, its return left 8 to 32 round trips Unproved (`returning-replica-spoils-round-trips`). So the second stays open, with the other stops of a majority.

If `r` of `n` replicas are in reach, she has floors for more than `r/2`. If all those stopped, more than `r/2 + (n − r)` have stopped or are out of reach, which is most.

**Tests.** `a_welcome_in_a_cut_still_gives_the_most_that_the_silent_replicas_read`, `a_circuit_whose_welcome_named_no_majority_ends_as_another_replica_answers`, `so_it_does_if_that_replica_was_set_aside_for_a_gain_that_it_does_not_show`, `of_five_replicas_any_two_may_be_rebooted_though_her_bureau_restarts`,
and the seeded `of_three_replicas_or_five_one_that_ran_and_was_heard_ages_her_position_and_no_minority_hides_a_pause`.

**Cost.** The welcome's count byte also counts the silent. Each replica past the fourth takes the room of five of its 100 services, and a list that does not fit is left unsaid. `--bureau any` may then pick a bureau that lacks the service (`many-services-any-picks-wrong-bureau`), as the former test "a welcome lists a hundred services beside five replicas" showed.
A replica that one instance hears and another has long lost makes her position older at the second, by the drift and by any stop of that replica meanwhile.
On `fenwater` at scale 0.02, three runs each on a quiet machine, the clocks' and the client's fixes before this one left the share Proved at 99.6% and the median from reply to saved at 1,327 ms. This one was not measured.

**Left.** A welcome names at most 14 replicas. If every clock in her latest word has stopped or been rebooted, a circuit that opened while most replicas were out of reach keeps its short age after their return.

**Passed over.**

- Telling the directory's size, and asking for floors for most of it. With two of three replicas down, no confirmation would hold at a second instance.
- Ending every circuit that a minority welcomed once a majority is back. That leaves the disc short during the cut, and costs honest users their circuits after each outage.

**Since then.** [Only stages are timed](../stages.md), and that test went with the replicas' clocks. With many hundreds of services, `known_issue_a_bureau_with_thousands_of_services_is_left_for_a_programs_that_it_lacks` is expected to fail.
