# An earlier stop of the endpoint's clock hid one of hers

Case: `clocks/earlier-stop-of-endpoint-hides-hers`.

**Found by** the independent test of [the rule of two clocks](../stopped-clocks.md#one-rule-in-place-of-the-guesses), before its release.

**It showed** as a request by way of Beijing that was Proved, 5 s and three round trips after a pause of the endpoint.

**Cause.** A cell from before the endpoint's stop seems quicker than any later one, so it was preferred for 10 s. Its pairs came to nothing, and that was taken to bear her time out.

**Fix.** When the way out seems to quicken by over 1 ms, the earlier cells of the way back are dropped, and under never-twice the reverse too. A pair that took no time bears nothing out.

**Tests.** `an_earlier_stop_of_the_endpoint_does_not_hide_hers`.

**Cost.** The first round trip after a long stop of the endpoint is Unproved, unless it is timed in stages.
