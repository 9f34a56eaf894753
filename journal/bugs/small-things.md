# A huge --wait-s aborted

Case: `review/18-small-things`, its third part. The review of 0.5.0's code found it. The others are `verify-counts-repeats.md` and `two-outputs-one-file.md`.

**How it showed.** `add-replica --wait-s 18446744073709551615` aborted.

**Cause.** The deadline overflowed.

**Fix.** The option takes 32 bits, which is 136 years, and more is bad input.

**Test.** `no_order_needs_a_tidy_folder_or_a_listed_relay_and_no_hold_the_directory`, in `cli/tests/orders/together.rs`.

**Cost.** None.
