# Empty geometries were refused, and a hole beyond the antimeridian was filled

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/geojson-promises-not-kept`.

**How it showed.** `[[]]` and an empty line made a sound file an error. A hole on the far side of 180° was forbidden.

**Cause.** Only two empty forms were known, and each ring was flattened from its own first corner.

**Fix.** Any geometry with no positions is passed over, and each ring is moved to its outer ring's turn of the map.

**Test.** `what_map_tools_add_to_a_boundary_changes_nothing` and `a_hole_beyond_the_antimeridian_stays_open` in `apps/places/tests/typed.rs`.
