# One slow listing put off the next for minutes

Case: `storage/status-misses-lost-archive`. The independent test of 0.7.0's storage found it.

**How it showed.** A listing stalled for 2 s. Both stores then lost everything, and `status` passed.

**Cause.** The rest after a listing was 200 times as long as the listing had taken.

**Fix.** It is 2 s for each call that the listing needs. A store that loses everything also [loses its echo](status-passes-with-emptied-store.md).

**Test.** `an_emptied_store_never_passes_for_whole_and_a_slow_listing_puts_off_no_other`, in `cli/tests/log/archiving.rs`.

**Cost.** None.
