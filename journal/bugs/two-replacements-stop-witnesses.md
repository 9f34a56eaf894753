# Replacing two lost witnesses together stopped the network for good

Cases: `witnesses/two-replacements-stop-witnesses` and `witnesses/second-replacement-strands-folder`. The independent test of 0.7.0's witnesses found it.

**How it showed.** Two of six were lost, and the operator replaced both at once. No quorum ever answered again. If one change won, the folder could be left naming the other, and refused all further ones.

**Cause.** The folder signed the second change as a rival of the first. Each new witness sealed its two nearest old ones. Such a tie was settled only once all six answered.

**Fix.** A new witness seals only a set that the old ones have chosen, by one instance of Paxos (`infra/witness/src/election.rs`). That needs only a quorum, and the old set serves meanwhile. It covers rivals from copies of the folder too.
The folder refuses a second change while one waits, unless that only corrects its addresses, or `--instead` gives the first up. It takes up whichever set is in force, and a command whose change lost says so.

**Test.** `rival_changes_are_settled_with_two_of_six_lost`, in `infra/witness/tests/sets.rs`, the seeded model in `election.rs`, and `a_second_replacement_waits_for_the_first_and_a_second_try_replaces_nothing`, in `cli/tests/orders/witnesses.rs`.

**Cost.** Two more round trips and syncs for each change. A quorum of the old witnesses must be past 0.7.0 before a new one can join.

**Passed over.** Settling a tie after the seals, with a quorum. Either rival may have sealed the two silent witnesses, and so may have served. Nothing that the other four know rules one out.

**Left.** If a set is chosen, and its new witnesses all die in the moment before they seal, no other set can follow while that one has no quorum that runs. That takes a set that is mostly new, as when a trial grows. The old set goes on serving, and starting those homes ends it. It was only read in the code.
