# An item that moved to another bureau hid an attempt that the first had noted

**Found by** the independent test of the mends to certificates and alerts.

**How it showed.** 3 of 8 MB went to one bureau, whose inbox noted the attempt. The log and the witnesses lost it, and the item then went to a second bureau. `verify` said "all content Proved", although the first was up all along. The sender ran 0.7.0, or had lost her own record.

**Cause.** The desk asked for [notes](certificate-passes-after-founding.md) only where the item was whole, delivered or fetched. An attempt that breaks off leaves none of those signs.

**Fix.** It asks every bureau, all at once. It still waits for those that have or had the item. Any other that fails, or takes over 30 s, is left out.

**Tests.** `a_noted_attempt_counts_although_its_item_then_went_to_another_bureau` and `a_certificate_does_not_wait_for_a_bureau_that_never_had_its_item`.

**Cost.** One more ask of each bureau for each certificate that is made or renewed. A bureau that lists its items and then hangs delays each by 30 s.
The independent test of this fix measured that: with eight items at a time, 24 took 87 and 90 s, against 0.7 s before. Skipping such a bureau for the rest of the fetch would end it, but would leave out its notes once it is back, so the wait stays.

**Left then.** If the first bureau is revoked, or silent just then, the certificate still says too much, and no later fetch renews it: the former test "so it does while the inbox that noted it is down".

| Option not built | Why |
|---|---|
| Wait for every bureau | One dead inbox would stop every certificate of the network, until it was mended or its bureau revoked. |
| Remember who was silent, and ask again at each fetch | The first certificate may have been handed on by then, and it takes a new record for each item. |

**Since then.** [Keys leave after saving](../keys-after-saving.md), and the inbox's notes are gone. See `nor_is_one_that_then_went_to_another_bureau_while_the_first_has_no_inbox`.
