# The third border set dropped spots that other maps call land

Found by the check of 0.5.0's promises against two maps that are not the set's inputs ([promise-check.md](../promise-check.md)). It has no case.

**How it showed.** Six spots at sea were within the second set's regions and in none of the third's: 15.25,41.29; 41.01,139.03; −53.95,−38.95; 17.35,−102.94; 26.23,−79.72; 21.2,−91.98.

**Cause.** The third set leaves out sea on which its own three maps agree.

**Fix.** No chart was at hand to settle them, and a doubt is settled by making a region larger. The fourth set keeps the outlines' sea for about 0.3° around each.

**Test.** `a_spot_that_any_map_calls_land_is_in_a_country` in `core/proof/tests/borders.rs`. `the_fourth_set_has_all_of_the_third` shows that nothing was lost.

**Cost.** 369 kB more in the program. A receipt that only just passed one of those spots fails an audit as Proved under superseded borders.

**The 2.5 km.** A cell that an outline touches counts whole, so coarser cells gave between nothing and 5 km more than the 30, and finer ones give between nothing and 2.5. Neither set promised
any of that: both hold 30 km around the outlines. How far a real border strays from both outlines cannot be measured from the maps at hand.
