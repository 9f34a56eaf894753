# `revoke` left a key whose name only read the same

Case: `input/revoke-misses-same-looking-name`. The independent test of 0.7.0's input found it.

**How it showed.** An editor had two keys. One's name was pasted with its accent as a second character, and that key opened items after she was revoked.

**Cause.** Names were compared by their bytes.

**Fix.** The operator's commands and the directory's search compare names as stories' labels are compared. Stored names are unchanged.

**Test.** `names_that_read_the_same_are_one_persons`, in `cli/tests/typing.rs`.

**Cost.** A search normalises every name that is not one plain ASCII word.
