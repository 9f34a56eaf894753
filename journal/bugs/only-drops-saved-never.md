# `--only` allowed a country that she had saved as forbidden

**Found by** the independent tests of 0.9.0.

**It showed** as `--only EU` over a saved `--never HU`, which allowed HU again.

**Cause.** Both options fill one list, and either replaced all of it.

**Fix.** `--only` keeps a saved list of forbidden countries, and replaces only an earlier `--only`. A policy that was saved with both is one list of allowed countries, and is replaced as one.

**Tests.** `an_option_replaces_only_its_own_part_of_a_saved_policy`.

**Cost.** `--new-policy` is needed to allow such a country again.
