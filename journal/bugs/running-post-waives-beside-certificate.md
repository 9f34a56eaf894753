# A waiting `post` waived all beside a certificate

**Found by** the tester of [one verdict](../one-verdict.md), before its release.

**It showed** when a copy of her home sent the item Proved while `post --anyway` waited for a connection. That `post` then sent all of it again Unproved, and the certificate still held.

**Cause.** The process that made a tag never asked the log about it, however long it ran. Nor did an attempt that found a waiver made, and its earlier tag not yet retired.

**Fix.** Only the attempt for which a tag was made leaves out the question. A later one that retires a tag asks whether that was delivered, once the log has saved its session.

**Tests.** `the_program_that_posted_an_item_waives_nothing_once_a_copy_of_her_home_has_sent_it` and `an_item_that_got_a_waiver_stays_once_an_older_copy_of_her_home_has_sent_it`.

**Cost.** After a failed try, `post` needs the log's answer as `outbox` does. On the day of a loss, the item then waives no more, and is NOT KNOWN.

**Left.** A copy of her home that is made, and sends the item, within that one attempt.
