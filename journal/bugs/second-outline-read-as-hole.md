# A second outline was taken for a hole

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/second-outline-read-as-hole`.

**How it showed.** Outlines of Russia and Kazakhstan in one `Polygon` forbade only the edge of Kazakhstan.

**Cause.** A further ring counted as a hole if one corner was in the box around the first.

**Fix.** Each corner and the middle of each edge must be inside the first ring or on it, one of them inside, and none inside another hole. `enclosure.rs` sorts them by latitude, and refuses a file that needs too many comparisons.

**Test.** `nothing_drawn_beside_a_polygon_is_dropped_for_lying_in_its_box` in `apps/places/tests/typed.rs`.

Reading rings by the even-odd rule needs no check, but leaves open the overlap of two outlines.

The independent test of this fix found that a sound polygon with 3,600 holes passed the first limit, of 20 million comparisons (`input/many-lakes-refused`). Only the positions in a ring's box are compared with its edges, and the limit is 300 million of these cheaper ones. `a_land_of_many_lakes_is_read` shows it.
