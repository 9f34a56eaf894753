# Ctrl-C on the proxy did not stop what had not left

Found by the independent test of 0.6.0's clients and connectors. Case: `transfer/ctrl-c-sends-what-waited`.

**How it showed.** Her link dropped, a program wrote, and she pressed Ctrl-C. The link came back, and the service got the bytes half a second later. By reading, `send-file` did the same.

**Cause.** Only `send` took its offer back. The others closed the session, which finishes what waits.

**Fix.** `Client::hush` refuses whatever has not left, at every turn from then on, so it also holds for a step that comes back from a dead circuit. A stream's closing still leaves, or the service would wait for minutes. All three commands use it.

**Test.** `what_waits_in_the_proxy_at_ctrl_c_never_leaves` in `cli/tests/transfer/ends.rs`, which failed first.

**Cost.** None.
