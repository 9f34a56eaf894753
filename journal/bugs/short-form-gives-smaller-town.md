# A short form, a village or a province gave another town

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/short-form-gives-smaller-town`.

**How it showed.** `Reggio, IT` picked one of two, `Ontario, CA` was in California, and a place under 15,000 people was unknown, so its namesake was taken.

**Cause.** Only some short forms were listed, and villages and provinces were not looked at. A town 5 or 20 times smaller did not count.

**Fix.** The first words of every town's name, 22,058 places of about 500 people or more that share a town's name, and provinces all stop another town from being chosen.

At first a village, short form or other name did not count against a city 50 times its size, so that the manual's `Berlin` would work. That left `Berlin` in Germany for someone in New Hampshire. The limit is gone for every place that a proof rests on. Only `explain` and a volunteer's `--place` keep it. With it gone, the test found one more reading: a village called `Ejido Mérida` was split into a town and its province. A text that is any place's whole name is not split.

**Test.** `a_place_with_two_readings_names_both`, `no_towns_own_name_gives_another_town`, `no_other_name_of_a_place_however_small_gives_another_town` and `only_a_forecast_passes_over_far_smaller_namesakes` in `apps/places/tests/readings.rs`.

**Cost.** More names need their country, and 0.9 MB of villages. Without the limit, 178 of the 300 largest cities are accepted by name alone (235 with it), and 68 need more than their country (32). Over all 34,006 that is 25,321 (26,576) and 5,470 (4,536). Each error offers a spelling that works. A hamlet that no table lists cannot be seen at all.
