# An ambiguous name swallowed its neighbour

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/us-swallowed-by-virgin-islands`.

**How it showed.** `--never "UK, US, Virgin Islands"` allowed the US.

**Cause.** Two neighbours were joined, over any separator, unless both had a meaning, and an ambiguous name had none.

**Fix.** An ambiguous name counts as a reading. A name spans a comma only where a standard has one, or turned round as in `Korea, South`, and never spans another separator.

**Test.** `an_ambiguous_name_never_swallows_its_neighbour` in `apps/places/tests/readings.rs`.

**Cost.** ISO's own `Virgin Islands, U.S.` has two readings, and is refused. `typed.rs` accepted it, and has `Virgin Islands, British` in its place.
