# A band around the world was read as a polar cap or a sliver

Case: `anchors/world-wide-area-not-avoided`.

**Found by** the independent test of 0.7.0's anchors and areas.

**It showed** as a Proved receipt for a round trip that lay wholly inside the forbidden band.

**Cause.** An edge of 360° is either a line around the Earth or a jump of no length. `flatten` chose by the two neighbouring edges alone.

**Fix.** A reading is taken only if the ring would run into itself under the other. A cap is widened to hold both readings, and any other ring is refused, with the way to redraw it.
That also covers the opposite mistake, in which two halves that were joined across the antimeridian were read as a band.

The first fix widened caps that were holes too, which opened forbidden land. The test of that fix found it. Only a polygon's sole ring is widened.

**Test.** `a_ring_with_two_readings_is_refused_or_covers_both`.

**Cost.** A shape that is tallest just where it jumps the antimeridian is refused, since it is also a sound band.
