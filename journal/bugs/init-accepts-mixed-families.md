# A layout could mix IPv4 and IPv6

Cases: `restore/init-accepts-mixed-families`. The independent test of 0.5.0's restores found it.

**How it showed.** `init` exited 0 and every node ran, but nothing could be saved.

**Cause.** A node calls from one socket, and nothing compared the families.

**Fix.** `init`, `add` and `add-replica` refuse an address of another family than the directory's.

**Test.** `init_and_change_keys`, in `cli/tests/orders/killed.rs`.

**Cost.** None.
