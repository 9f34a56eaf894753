# Replaced hosts whose clocks had stood still could call claims saved

The manual of 0.7.0 admitted it as a limit.

**How it showed.** It was never seen on real hosts. A majority that is paused through a restore, and wakes out of reach of the witnesses, has the rest of its 30 s left.

**Cause.** The limit was counted only on those hosts' clocks.

**Fix.** The word "saved" passes an endpoint, whose clock is steady. A restore unlists the hosts before it waits. So an endpoint that has read the directory within 30 s knows of it, and any other asks the hosts for a round of the witnesses first.

**Test.** `no_claim_is_called_saved_by_hosts_that_may_have_been_replaced_while_their_clocks_stood_still`, in `nodes/log/src/submitter/tests.rs`.

**Cost.** After 30 s without the directory, each batch of claims takes a second call and a round.
