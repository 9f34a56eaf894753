# A city's disc missed its districts

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/city-disc-misses-districts`, and from the test of its fix `input/municipality-still-missed`.

**How it showed.** Sochi's disc of 15 km missed Lazarevskoye by 32 km.

**Cause.** The radius came from the population alone.

**Fix.** From 100,000 people, the disc holds each smaller town of the province within 50 km, and 5 km around it. The gazetteer has no city limits, and does not say which towns are districts, so all count. A municipality such as Chongqing or Harbin reaches farther, so the disc also holds every known place of a county that has the city's name, and every listed town of such a province. Counting a province's hamlets too was tried: Tokyo got 990 km and Valparaíso 3,692, for their islands.

**Test.** `a_citys_disc_holds_its_far_districts` in `apps/places/tests/readings.rs`.

**Cost.** A disc of up to 55 km in place of 15 takes up to 80 km, or 0.4 ms, off a round trip's limit. Coordinates still give 15 km. 608 cities reach past 50 km, up to Khabarovsk's 657, and among them are those that only share a name with their state, such as São Paulo.

**Left then.** The extracts have no city limits, and name some divisions otherwise or not at all. Hulunbuir's disc misses Zhalantun by 242 km, and a district with no known place may be missed anywhere. The former test "a citys disc holds the districts that the gazetteer does not give it" was expected to fail. Only refusing every name would close it.

**Since then.** [A proof has no position](../no-position.md) now, so nothing can expire one or rest on one. That code and its tests are gone.
