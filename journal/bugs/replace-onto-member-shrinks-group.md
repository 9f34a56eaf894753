# Replacing a replica by another member shrank the group

Cases: `replicas/replace-onto-member-shrinks-group`, `restore/replacement-by-a-member`. The independent tests of 0.5.0's core under faults and of its
operator's tools both found it.

**How it showed.** `replace-replica OLD --new MEMBER` removed one, added none, and exited 0.

**Cause.** Any member was let through as the new one, so that a try could be resumed.

**Fix.** An earlier try lists the new one only after the old one is gone, so two present members are refused.

**Test.** `no_order_needs_a_tidy_folder_or_a_listed_relay_and_no_hold_the_directory`, in `cli/tests/orders/together.rs`.

**Cost.** None.
