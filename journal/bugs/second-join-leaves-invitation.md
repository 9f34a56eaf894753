# A second `join` left its invitation usable

Case: `known/second-join-leaves-invitation-usable`.

**Found by** the independent tests of 0.9.0.

**It showed** when an enrolled reporter joined with a new invitation. Another home then joined with it, and posted under her name.

**Cause.** The client took only the relays from a new invitation. The directory would not have used it up either, for a key that was enrolled already.

**Fix.** Every `join` that succeeds redeems its invitation. For an enrolled key the directory logs a new command, `Rejoin`, which uses it up and is noted as any joining is, so a restore keeps it used.
A new meaning for `Join` would have needed new rules for the replicas, and so a stop.

A `join` that was killed at its last sync left a complete home, and its repeat failed. A repeat now says that the home has joined, and exits 0.
One that asks for other settings still fails, so that an old command cannot undo what she has set since.

**Tests.** `cli/tests/joining.rs`, and `an_invitation_that_a_reporter_has_used_again_stays_used_after_a_restore`.

**Cost.** One more call in a second `join`. A replica of 0.9.0 cannot apply the new command, so the directory is upgraded before the reporters, as the manual has it.
