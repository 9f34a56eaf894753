# A change of keys that failed had changed the keys

Cases: `operator/change-keys-repeated`, `review/06-stray-file-in-hosts`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** A plain file in `hosts/` made four commands fail. Repeating `change-keys` then put a key in use that no reporter had.

**Cause.** Every entry of `hosts/` was taken for a folder, and `network.toml` was written before the homes.

**Fix.** Other files are passed over. The folder's own `network.toml` is written last. A mark stays from the start of a change until it has been
reported, and a run that finds the mark finishes that change and says so.

**Test.** `init_and_change_keys`, in `cli/tests/orders/killed.rs`.

**Cost.** None.

**Passed over.** Syncing the mark's removal, which the test showed to be one more place at which a kill leads to a second change.
That sync was added later, since a power cut brought the mark back. The kill in it is a known issue, with a test that is expected to fail.
