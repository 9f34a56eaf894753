# `status` repeated an old finding about the stores

Case: `inbox/status-repeats-old-finding`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as exit 0, 20 s after all stores had lost three messages.

**Cause.** If a roll call took over 3 s, the endpoint answered with the one before.

**Fix.** The endpoint says that it is still looking, and `status` asks again with the same nonce until that very call has ended.

**Tests.** `status_waits_for_a_slow_roll_call_and_repeats_no_earlier_one`.

**Cost.** `status` takes as long as the slowest roll call, up to 10 minutes.
