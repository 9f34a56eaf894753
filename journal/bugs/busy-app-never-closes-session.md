# No audit passed while she kept sending by her app

A later independent test of 0.7.0's clients found it.

**How it showed.** With a `send` every 7 s, each audit failed for a session with no closing count.

**Cause.** Each command began the session's 10 s anew. Had it closed, the audit's second reading would have met the next session.

**Fix.** A lent session closes 10 s after its first command. An audit's second reading takes only the sessions that its first one had.

**Test.** `an_audit_gets_every_count_although_she_keeps_sending_by_her_app`.

**Cost.** One `send` in every 10 s takes three round trips in place of two.
