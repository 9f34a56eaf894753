# A witness started on any settings

Case: `input/witness-ignores-its-settings`. The independent test of 0.7.0's input found it.

**How it showed.** `listen` in its `node.toml` did nothing, and nothing was said.

**Cause.** It never read that file.

**Fix.** It reads the file, and refuses any key.

**Test.** `a_witness_refuses_any_setting`, in `cli/tests/orders/witnesses.rs`.

**Cost.** None.
