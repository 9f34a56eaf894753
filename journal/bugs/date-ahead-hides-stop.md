# A date that was ahead hid as much of a stop

Cases: `sender/date-ahead-hides-stop`, `sender/date-ahead-hides-stop+connected`.

**Found by** the independent test of 0.5.0's senders.

**It showed** as a disc of 25 km, two hours after she gave her position.

**Cause.** A confirmation was dated by her wall clock and its last known distance from the endpoints', which may since have changed.

**Fix.** The home keeps the last date that a bureau told to `join`, `position` or `confirm`, in `date.toml`, and to any other command in its store. A confirmation is dated no later than that and her raw clock allow. If her wall clock is over 10 s from it, as after a restart, she asks a bureau.

**Tests.** `a_date_that_no_bureau_has_borne_out_does_not_make_her_position_younger`, in `cli/tests/reporter.rs`.

**Cost.** Such a confirmation builds one circuit, and waits up to 3 s for it. If none opens, she is asked to confirm again once she is connected. A fixed position never asks.

**What failed.** Without the call, a date that went wrong cannot be told from one that was set right after a pause, so she would have to confirm twice after every restart.
