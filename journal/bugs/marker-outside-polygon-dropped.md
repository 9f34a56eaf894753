# A marker outside the polygon was dropped

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/marker-outside-polygon-dropped`.

**How it showed.** A marker 1,240 km from the outline was accepted and not forbidden.

**Cause.** A point in the box around a polygon was taken for its label.

**Fix.** A point is passed over only where a polygon forbids it anyway.

**Test.** `nothing_drawn_beside_a_polygon_is_dropped_for_lying_in_its_box` in `apps/places/tests/typed.rs`.

**Cost.** A boundary whose label lies outside it, as a crescent's centre does, is refused until the label is removed.
