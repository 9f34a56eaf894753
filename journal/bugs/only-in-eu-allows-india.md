# A word of a phrase allowed a country

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/only-in-eu-allows-india`.

**How it showed.** `--only "only in eu"` allowed India, `EU NO HU` Norway and Hungary, and `FRANCE AND SPAIN` Andorra.

**Cause.** Any short words in one case were codes.

**Fix.** Under `--only`, `in`, `no`, `to`, `by`, `and` or `nor` with only a space after it is refused. Under `--never` the same mistake forbids more, so it stays.

**Test.** `a_word_of_a_phrase_never_allows_a_country` in `apps/places/tests/readings.rs`.

**Cost.** `--only "DK NO SE"` needs commas.
