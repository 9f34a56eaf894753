# The proxy dropped a request in silence

Case: `clients/quick-request-dropped-silently`. The independent test of 0.7.0's clients found it.

**How it showed.** A program wrote a whole POST and closed. Most never arrived, and nothing was printed.

**Cause.** The kernel does not say whose a closed socket was, so the proxy refuses it. It printed that refusal only for a malformed request.

**Fix.** It prints every such refusal, with its cause. The request is still refused: serving it would let any user of her machine send under her key by closing quickly.

**Test.** `she_is_told_of_a_request_whose_program_hung_up_too_soon`, in `apps/client/src/app/transfer/proxy/mod.rs`.

**Cost.** None.
