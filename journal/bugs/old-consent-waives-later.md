# One consent let every later `outbox` waive

Case: `history/old-consent-waives-later`. The independent tests of 0.9.0 found it.

**How it showed.** With an empty outbox and no option, `outbox` sent round trips with her whole policy waived.

**Cause.** The note of a fetched item kept its consent, and the asking for disowned anchors took that.

**Fix.** Notes keep no consent. A session that waives for one item no longer asks for another's certificate.

**Test.** The end of `every_command_that_waives_in_asking_after_an_item_says_so`.

**Cost.** A reporter who can prove nothing learns of disownings only by `replies --anyway`, or while an item is in her outbox.
