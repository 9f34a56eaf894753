# Ordinary ways to write a place were refused

Seen by the independent test of 0.5.0's typed policies and places. It has no case.

**How it showed.** `Puerto Rico (US)`, `Sao Paulo, SP`, `48.8566°, 2.3522°`, `48.85n 2.35e` and an en dash for a minus were errors.

**Cause.** No rule read them. Brazil's states also mattered for another reason: `Vitoria, ES` gave the Spanish town, though that is how the one in Espírito Santo is written.

**Fix.** Each is read. A territory before its country in brackets is the territory. Small letters are hemispheres only if there are just two, since `s` may be seconds. `Vitoria, ES` is an error that names both.

**Tests.** Rows of `lists_are_read_however_they_are_written`, `coordinates_are_read_as_maps_write_them_or_refused`, `a_city_is_found_only_when_one_fits` and `a_place_with_two_readings_names_both`.

**Cost.** None.
