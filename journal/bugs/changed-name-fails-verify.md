# `verify --file` did not know an original whose name the item had changed

**Found by** the independent test of the clients and connectors, by reading.

**How it showed.** An empty file called `a\b` was posted as `a_b`, and its original failed. Such an original also passed after another of the item's files had overwritten it.

**Cause.** Its name was none of the item's, so it counted as renamed.

**Fix.** `verify` and the desk first change the name as `post` does.

**Test.** `an_original_whose_name_the_item_had_to_change_passes_even_if_it_is_empty_and_not_once_it_is_overwritten`.

**Cost.** None.
