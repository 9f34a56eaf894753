# A town's name in its own script gave another town

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/own-script-name-gives-another-town`.

**How it showed.** `Сарни` gave Sārni in India, and `舞鶴` Wuhe in China.

**Cause.** Names were compared in Latin letters, and the table dropped most names of towns under 100,000, so the true owner was never seen.

**Fix.** A name keeps its script, and the table keeps every name of every town.

**Test.** `no_other_name_of_a_place_gives_a_town_of_anything_like_its_size` in `apps/places/tests/readings.rs` looks up every name in the gazetteer.

**Cost.** The table of cities grows from 2.6 to 4.9 MB.

The independent test of this fix found two faults that it had caused. `input/own-script-name-hides-namesake`: GeoNames often gives the native spelling to only one of two namesakes, so `विजयपुरा` chose the smaller. A country's towns of the same own name stand against it, which `a_place_with_two_readings_names_both` shows. `input/georgian-names-refused`: Georgian names were dropped as transliterations for having no capital. They are kept, which `a_name_in_its_own_script_finds_its_own_town` shows.

That in turn refused `Washington DC` (`input/washington-dc-refused`). A name that adds to the town's own brings in no namesakes.
