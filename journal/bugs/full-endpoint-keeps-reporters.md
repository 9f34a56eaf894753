# An instance with a full disk kept its reporters

Case: `inbox/full-endpoint-keeps-reporters`.

**Found by** the independent test of 0.7.0's inbox.

**It showed** as a `doctor` that passed before each `send` failed.

**Cause.** The trial tried the inbox, but not the roll.

**Fix.** It tries both, for `doctor`, for `status`, and for the advice to use another instance.

**Tests.** `an_inbox_counts_as_down_while_the_roll_cannot_be_written`.

**Cost.** One more sync for each trial.
