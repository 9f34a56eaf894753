# An interrupted add-replica lost the new key

Cases: `operator/interrupted-add-replica`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** Run again, it named a home that did not exist, and `restore` refused.

**Cause.** The key was listed before its home was written.

**Fix.** The home is drafted first, as in `interrupted-add-spoils-restore.md`. `orders` also notes each removal, so that `remove-replica` and
`replace-replica` can be run again.

**Test.** `orders_about_replicas`, in `cli/tests/orders/killed.rs`.

**Cost.** None.
