# Codes parted by spaces were joined into a name

Found by the independent test of 0.5.0's typed policies and places. Cases: `input/spaced-codes-become-one-name`.

**How it showed.** `--never "PE RU"` forbade Peru alone, and traffic inside Russia was Proved.

**Cause.** An item was first looked up with its spaces dropped, and the first reading that worked was taken.

**Fix.** `lists.rs` finds every way to group a list into names, and refuses a list with two. A name typed in more words than any proper spelling has is not that name. Commands that send show the policy back.

**Test.** `no_items_that_spell_a_name_are_read_as_that_name` in `apps/places/tests/readings.rs` cuts every name into items in every way, with every separator. `no_two_items_are_read_as_other_countries_than_each_alone` tries every pair.

Every triple would be 700 million lists for each separator. A longer list can only go wrong where its items join into a name, which is what the cuts cover. No cost.

The independent test of this fix found that `PE-RU` and `PE.RU` were still Peru. They are refused.

So are `PE(RU)` and `PE'RU`, which a second test found.
