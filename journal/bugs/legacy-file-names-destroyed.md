# Names that were not UTF-8 were destroyed

Case: `input/legacy-file-names-destroyed`. The independent test of 0.7.0's input found it.

**How it showed.** Two Russian names from a Windows archive both arrived as six replacement marks.

**Cause.** They were converted with loss.

**Fix.** Each such byte is written as `%` and two hex digits, from which the name can be worked out. No encoding is guessed.

**Test.** `files_as_people_name_them_come_out_whole_for_each_recipient_and_for_nobody_else`, in `apps/parcel/src/tests.rs`, which had expected the replacement marks.

**Cost.** None.
