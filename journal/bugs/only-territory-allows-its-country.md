# A territory before its country allowed the country

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/only-territory-allows-its-country`.

**How it showed.** `--only "Hong Kong, China and Japan"` allowed all of China.

**Cause.** The guard split the text a second time, by other rules than the reader.

**Fix.** The guard looks at the reader's own items, and at what parts them: a space, a comma or a slash. It also refuses the order of the United Nations, `China, Hong Kong SAR`.

**Test.** `a_territory_before_its_country_never_allows_the_country` in `apps/places/tests/readings.rs`, for every territory and separator.
