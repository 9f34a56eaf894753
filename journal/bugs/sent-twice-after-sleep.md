# One message reached its service twice, after a sleep or a pause

Cases: `client/sent-twice-after-sleep`, `client/sent-twice-after-sleep+vm`.

**Found by** the independent test of 0.5.0's client.

**It showed** as a message run twice, when her machine slept for two minutes between its attempts, or all its clocks stopped for four.

**Cause.** At most once rested on the endpoint's memory outlasting her 30 s. She checked those only as an attempt ended, and by clocks that may have stood still.

**Fix.** The endpoint numbers each record that it keeps of a sender, and names it in the welcome. A circuit keeps its record alive, and a repeat leaves only on a circuit with the first attempt's. So no clock matters. The 30 s are also checked as the repeat leaves.

**Tests.** `a_retry_never_goes_to_an_endpoint_that_has_forgotten_her_while_her_clocks_stood_still`, `no_order_of_attempts_runs_a_message_twice_and_nothing_is_kept_for_ever`.

**Cost.** 8 bytes in a welcome. After such a sleep she is told that the message may have arrived.

**Passed over.** Keeping each sender's highest number for ever, since every `send` is a new sender.
