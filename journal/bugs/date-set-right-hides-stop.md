# Setting her date right hid a stop of her clocks

Case: `clocks/date-set-right-hides-stop`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as a reply by way of Beijing that was Proved as never CN, after a pause of 10 s and a step of her date.

**Cause.** A claim was signed on her clocks alone, and withdrawn if a stop was seen later. The leap of her date was taken for a later stop, and wiped the evidence of the real one.

**Fix.** [The rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses). Nothing is signed as Proved before the endpoint's clock has borne it out, so there is nothing to withdraw.

**Tests.** `a_round_trip_that_no_endpoint_bears_out_is_unproved`.

**Cost.** It shares [the rule's cost](../stopped-clocks.md#what-the-rule-costs).
