# With one landmark dead, a moment's queue put a running bureau out for good

**Found by** the independent test of the fix for [returning witnesses](returning-witnesses-ignored.md), which caused it. Case: `dead-landmark-makes-lapse-last`.

**It showed** with a bureau in London that was not steady, and landmarks in Dublin, Rome and Lisbon. Dublin's was dropped. After 12 s of queue the bureau never returned, and `status` advised a survey. The same followed a restart, and so an upgrade from 0.5.0.

**Cause.** Any lapse counted as a start, and a start waits while nobody would see a move in some direction.

**Fix.** An anchor that has not restarted or slept, and was in its place within ten minutes, returns once all its other times are unchanged. Nothing is carried farther in that time than can go unseen anyway, and a move that takes no time needs no lapse.
`status` names the anchors that are down before it advises a survey.

**Tests.** `a_brief_lapse_ends_once_the_other_times_are_unchanged`, `no_delay_ends_a_lapse_in_which_it_could_be_carried_toward_the_living`, `an_unconfirmed_anchor_is_said_to_wait_for_those_that_are_down`.

**Still open.** After a restart or a longer lapse it waits until the dead one is back or revoked. A move toward the living shortens every way that is left, and delay can make up each time exactly. No rule can then admit the honest anchor and refuse the moved one.
The former test "an anchor restarts while its only witness on one side is down" showed it.

It also waits after a brief lapse if no other site is left at all, as the independent test of this fix found (`brief-stall-lasts-with-lone-landmark-dead`). Letting it return was passed over:
with no times to compare, the stall is the only sign that a virtual machine was moved. The former test "an anchor returns from a brief lapse with every witness down" showed it.

**Since then.** [A survey names one boot](../surveys-name-a-boot.md), and remembered times decide nothing. That code and its tests are gone.
