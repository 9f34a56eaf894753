# A label that only looked the same hid receipts

Found by the independent test of 0.5.0's audits. Cases: `audit/invisible-label-hides-receipts`.

**How it showed.** A session under `harbour` and a DEL was not in the audit of `harbour`.

**Cause.** Only default-ignorable characters and spare spaces were dropped in comparing labels.

**Fix.** Control and format characters, and two blank symbols, are dropped too, which finds receipts that are already stored. A new label with a control character is refused, since an erase or an arrow key leaves more than that character.

**Test.** `labels_that_read_the_same_are_one_story` in `core/records/src/receipts/story.rs`.

**Still open.** `Harbour` is another story than `harbour`, as is one with a look-alike letter of another script. Folding them would widen what editors may read. The log would have to tell an editor that such sessions exist without showing them, which was not tried. `known_issue_a_label_in_another_case_hides_nothing` is expected to fail.

The independent test of this fix found that `send` did not yet call the check (`audit/erased-label-hides-receipts`). It does, which `cli/tests/typing.rs` shows.
