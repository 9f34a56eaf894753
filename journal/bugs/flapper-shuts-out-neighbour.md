# A relay that kept restarting shut out its neighbour

**Found by** the independent test of [the fix that caused it](flapping-relays-grow-history.md). Case: `flapper-shuts-out-neighbour`.

**It showed** as a relay with four recent starts being kept out for over 200 s by another at its address.

**Cause.** Both were held to the same part of the allowance, and the other took each change as it was earned.

**Fix.** The reserve also serves a relay that has made under a quarter of a neighbour's changes.

**Test.** `a_relay_that_keeps_restarting_shuts_out_only_itself`.
