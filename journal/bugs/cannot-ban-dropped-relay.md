# An unlisted relay could not be banned

Cases: `operator/cannot-ban-dropped-relay`, `replicas/cannot-ban-unlisted-relay`. The independent tests of 0.5.0's operator's tools and replicas both
found it.

**How it showed.** `ban` refused the twelve digits that `relays` showed.

**Cause.** It matched them against the newest snapshot only.

**Fix.** It matches them against what `relays` prints.

**Test.** `no_order_needs_a_tidy_folder_or_a_listed_relay_and_no_hold_the_directory`, in `cli/tests/orders/together.rs`.

**Cost.** None.
