# Relays that started together got different operators

Case: `review/16-operator-key-race`.

**Found by** the review of 0.5.0's code.

**It showed** when four relays started on one new `--operator-key` file. One circuit could then use two of them.

**Cause.** Each made a key of its own if the file was missing, and endorsed itself with that.

**Fix.** A key file is made without replacing any, and the relay uses what it reads back. So is the relay's own key. One that was endorsed wrongly must be given the option once more.

**Test.** `relays_that_start_together_on_a_new_operator_key_have_one_operator`.

**Cost.** None.
