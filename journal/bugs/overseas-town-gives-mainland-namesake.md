# A territory's town gave its namesake on the mainland

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/overseas-town-gives-mainland-namesake`.

**How it showed.** `San Juan, USA` was in Texas.

**Cause.** A town lay only in its own code, and not in its sovereign's.

**Fix.** Places and lists share one test of what is part of what, so the name has two readings and is refused.

**Test.** `a_place_with_two_readings_names_both` in `apps/places/tests/readings.rs`.
