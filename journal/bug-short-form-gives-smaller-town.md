# A short form, a village or a province gave another town

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/short-form-gives-smaller-town`.

**How it showed.** `Reggio, IT` picked one of two, `Ontario, CA` was in California, and a place under 15,000 people was unknown, so its namesake was taken.

**Cause.** Only some short forms were listed, and villages and provinces were not looked at. A town 5 or 20 times smaller did not count.

**Fix.** The first words of every town's name, 22,058 places of about 500 people or more that share a town's name, and provinces all stop another town from being chosen.

**Test.** `a_place_with_two_readings_names_both`, `no_towns_own_name_gives_another_town` and `no_other_name_of_a_place_gives_a_town_of_anything_like_its_size` in `apps/places/tests/readings.rs`.

**Still open.** A village, short form or other name does not count against a city 50 times its size. With no limit, `Berlin`, `Warsaw` and `Lisbon`, which the manual uses, are refused, and hamlets that no table lists would remain. `a_far_smaller_namesake_is_never_taken_for_the_city` is expected to fail. The only complete cure is to take coordinates alone.

**Cost.** More names need their country, such as `Minsk` (Mińsk Mazowiecki is a 47th of it), and 0.9 MB of villages.
