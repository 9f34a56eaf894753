# An item that was called removed went anyway

Case: `history/removed-item-goes-anyway`, and her page in Chromium. The independent tests of 0.9.0 found it.

**How it showed.** `outbox --remove` exited 0 while another command gave the item a waiver and a new id. It was then sent. Her page said "It has never left" of an item that left while she was asked.

**Cause.** A folder that had been renamed was taken for one that was gone. The page's action did not say what she had seen.

**Fix.** Whatever waits for an item follows it through a renaming, and a former id finds it too. A removal says how far the item had got. The page's is refused if editors can get an item that she was told had never left.

**Test.** `an_item_is_removed_by_the_id_that_it_had_before_its_waiver_and_she_is_told_how_far_it_got`, and `an_item_that_leaves_while_she_is_asked_is_not_removed_unseen_and_a_copy_goes_without_its_record`.
