# A replacement at the same address, run again, removed the replica that it had made

Cases: `restore/replace-in-place-run-again`. The independent test of the fixes to orders and holds found it.

**How it showed.** `replace-replica A --new A` was cut short while it waited. Run again, it removed the new replica, and waited in vain for a third key.

**Cause.** Whoever had the address was taken for the old replica.

**Fix.** The operator's record keeps the old key (`Orders::rebuilding`) from before its removal until the new replica votes or is removed. While it is
there, another key at that address is the new replica's, and the command goes on with it.

**Test.** `a_replacement_at_the_same_address_goes_on_with_the_replica_that_it_made`, in `cli/tests/orders/replacing.rs`.

**Cost.** One more field in the record. A run after one that has ended is a new replacement, as it must be when the host is rebuilt twice.

**Passed over.** `Orders::removed` outlasts the replacement, so going by it would skip every later one at that address.
