# She sent from a home that could not keep the receipt

Case: `client/receipt-lost-on-full-home`.

**Found by** the independent test of 0.5.0's client.

**It showed** as "its receipt is not saved yet", for a receipt that was gone for good.

**Cause.** A failing store held payload back only while a new snapshot number waited to be written.

**Fix.** A client writes its ledger as it starts, and sets 64 kB aside on the disk for the claims of round trips under way. No payload leaves until both have worked, or while either fails. If a receipt still cannot be kept, `send` says that.

**Tests.** `a_home_that_cannot_be_written_sends_nothing_under_a_snapshot_that_it_has_stored`.

**Cost.** Two syncs that every command made anyway come before its first payload, beside the building of its circuit.
