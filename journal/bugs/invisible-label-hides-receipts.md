# A label that only looked the same hid receipts

Found by the independent test of 0.5.0's audits. Cases: `audit/invisible-label-hides-receipts`.

**How it showed.** A session under `harbour` and a DEL was not in the audit of `harbour`.

**Cause.** Only default-ignorable characters and spare spaces were dropped in comparing labels.

**Fix.** Control and format characters, and two blank symbols, are dropped too, which finds receipts that are already stored. A new label with a control character is refused, since an erase or an arrow key leaves more than that character.

**Test.** `labels_that_read_the_same_are_one_story` in `core/records/src/receipts/story.rs`.

**Another case.** `Harbour` is another story than `harbour`, since folding them would widen what editors may read. Each page of a read names the labels that differ from the filter's only in case, and the audit fails on them.
An editor who was not given such a label learns that it is in use on a day, and not by whom: her choice of reporters is ignored for it. Holds keep those labels too. `a_label_in_another_case_hides_nothing`, in
`cli/tests/log/counting.rs`, shows it. It costs a second look at each segment's labels, and two stories that differ only in case can be audited only together.
A look-alike letter of another script is a misspelling like any other, which no audit can find.

The independent test of this fix found that `send` did not yet call the check (`audit/erased-label-hides-receipts`). It does, which `cli/tests/typing.rs` shows.
