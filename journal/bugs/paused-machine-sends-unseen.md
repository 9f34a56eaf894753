# After days of pause, payload left on the old opening

Case: `audit/paused-machine-sends-unseen`.

**Found by** the independent test of 0.5.0's audits.

**It showed** as an audit that passed for a day on which her payload had reached the service without a receipt.

**Cause.** An opening aged by her clocks alone.

**Fix.** It also ages by the endpoint's date. After a leap of her own date, no request leaves before the endpoint has answered a question.

**Tests.** `a_session_opens_again_before_payload_leaves_after_a_stop_of_days`.

**Cost.** None.

**Left.** If nothing on her machine shows the pause, the first request can still leave on the old circuit. Every relay and the endpoint have forgotten that, so it dies at the entry.
