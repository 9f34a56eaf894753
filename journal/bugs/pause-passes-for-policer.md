# An upload crawled after its endpoint had stalled

**Found by** [runs of the tests under stalls](../steady-tests.md).

**How it showed.** On virtual time, 2 of 48 uploads kept to under 3% of their link for over 30 s after the last of 40 stalls. Both were under `echo`. The real runs were not repeated, so they may have had another cause too.

**Cause.** The pace took losses that were seconds apart for one spell behind a policer. She had sent little between them, so the rate came out far too low.

**Fix.** Half a second without a loss ends a spell. Two other runs of the 48 then sent nothing for 25 s. The one that was traced sat out [the longest wait](../../docs/internals/circuits.md#crowds) between tries at a circuit, as it should.

**Test.** `it_recovers_from_an_endpoint_that_has_stalled_again_and_again`.

**Cost.** None showed behind a true policer.
