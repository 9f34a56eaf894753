# An endpoint whose place had lapsed still sent the replies that it owed

Case: `proof/lapsed-endpoint-still-replies`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** when a running bureau was moved from London to Tunis. A slow service answered 8.3 to 10 s later, and those replies were Proved as never TN.

**Cause.** The place was checked only as cells came in, and the worker read its confirmation only then.

**Fix.** The worker reads it again just before it sends, and nothing leaves on a circuit that can carry payload while it does not hold. The reply waits, and leaves if the place is confirmed again.

**Test.** `a_reply_that_is_owed_does_not_leave_an_endpoint_while_its_place_is_in_doubt`, in the onion crate's `sim`.

**Cost.** Two atomic reads in each turn of a worker.
