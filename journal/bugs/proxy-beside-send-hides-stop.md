# A proxy beside `send` hid a stop from the next command

Case: `clocks/proxy-beside-send-hides-stop`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as a claim that was left on her disk after a pause, and saved as Proved by her next command.

**Cause.** Kept claims were checked against one date for the whole home, which the proxy had overwritten.

**Fix.** [The rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses). A claim on her disk has been borne out already, or is Unproved. Claims that 0.5.0 left unsaved go as they were signed.

**Tests.** `a_round_trip_that_no_endpoint_bears_out_is_unproved`.

**Cost.** It shares [the rule's cost](../stopped-clocks.md#what-the-rule-costs).
