# A waiting `post` waived all beside a certificate

**Found by** the tester of [one verdict](../one-verdict.md), before its release.

**It showed** when a copy of her home sent the item Proved while `post --anyway` waited for a connection. That `post` then sent all of it again Unproved, and the certificate still held.

**Cause.** The process that made a tag never asked the log about it, however long it ran. Nor did an attempt that found a waiver made, and its earlier tag not yet retired.

**Fix.** The session that retires a tag asks whether that was delivered, once the log has saved its opening. No certificate can come after that.
Only the first try at an item leaves out the question before the waiver. That alone was tried first, and failed the tester's script: one try can last long enough.

**Tests.** `the_program_that_posted_an_item_waives_nothing_once_a_copy_of_her_home_has_sent_it` and `an_item_that_got_a_waiver_stays_once_an_older_copy_of_her_home_has_sent_it`.

**Cost.** Every waiver needs the log's answer. After a failed try, `post` needs the log's answer as `outbox` does. On the day of a loss, the item then waives no more, and is NOT KNOWN.

**Left.** If the copy sends it during the first try, the item stays unsent but its tag is retired, so the log gives no further certificate.
If the copy waives during that try, `post` itself may still call its own attempt Proved. The log, and so every certificate, does not.
