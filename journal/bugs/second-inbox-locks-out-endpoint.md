# `status` passed while an inbox on another host refused every message

**Found by** the independent test of the mends to the inbox. Case: `vmail/second-inbox-locks-out-endpoint`.

**How it showed.** The endpoint listed it as a plain service, and so never showed its pass.

**Cause.** `status` tries only inboxes, and nothing on the wire said that this was one.

**Fix.** An inbox greets a caller who needs a pass. A checkup connects to each other service on another host, sends nothing, and listens for that greeting. The refusal stays: an inbox that is listed as plain has no roll, and would let a reporter ask as an editor.

**Test.** `status_fails_for_an_inbox_on_another_host_that_is_listed_as_a_plain_service`.

**Cost.** Such services see an empty connection at each `status` or `doctor`, which takes up to half a second.
