# A moved anchor worked on if its witness died after one short time

**Found by** the work on [a witness that went alone](witness-goes-alone.md).

**It showed** when a witness that is not steady reported one short time, and died before the accused had timed it.

**Cause.** One short time may be a pause of the witness, so the accused went on, and only its own trial of the witness could stop it. A trial with no answers counted as an acquittal.

**Fix.** The accusation stands until the accused has had five answers from its accuser that were not too soon. Meanwhile [its other sites must bear it out](two-sites-outvote-their-witness.md), and
with none it stops within 8 s. It goes on asking for as long as that takes.

**Tests.** `a_moved_anchor_stops_although_its_witness_dies_after_one_short_time`, `one_short_time_stands_against_the_accused_until_it_has_timed_its_accuser`, and for honest anchors `an_anchor_that_stayed_goes_on_through_a_dispute_under_load_and_through_a_restart`.

**Cost.** If a landmark is suspended for a pause and is then down, an anchor that it accused, and that has no other site or whose routes have changed, waits until it is back, surveyed or revoked.
That takes a death within seconds of the pause, or a later restart of the accused.
