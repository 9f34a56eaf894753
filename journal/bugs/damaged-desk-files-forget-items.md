# One damaged file at the desk hid missing items, or barred a reply

**Found by** the independent test of the mended desk and pages.

**It showed** once `memory.json` was damaged: fetches no longer named missing items that the log had pruned, and named those dismissed under 0.7.0. `desk reply` refused an item whose record was damaged, once it had left the stores.

**Cause.** Both files were treated as caches. After a prune or a removal, each is the only memory.

**Fix.** Each has a copy with a checksum, which is written first and believed first. So a flipped digit, which JSON does not show, changes nothing either. Every fetch writes whichever of the two is missing or wrong, which gives 0.7.0's files their copies.

**Tests.** `a_damaged_memory_hides_no_missing_item_that_the_log_has_pruned`, `a_damaged_memory_undoes_no_dismissal_by_release_0_7`,
`an_item_whose_record_is_damaged_and_that_has_left_the_stores_can_be_answered`, and `no_flipped_bit_or_loss_of_either_file_changes_the_value_and_the_next_write_mends_it`.

**Cost.** Twice the room and the writes for those files. If both of the memory's files are damaged between two fetches, the fetch says what is forgotten.
