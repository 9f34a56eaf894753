# Bytes left after a stopped proxy was killed

Found by the independent test of 0.6.0's clients and connectors. Case: `kill-after-ctrl-z-sends`.

**How it showed.** She stopped her proxy with Ctrl-Z, programs wrote to it, and she ended it with `kill %1`. In 11 tries of 50 those bytes reached the service.

**Cause.** The signal only woke a task, which hushed the client. The connections' tasks were ready too, and could run first.

**Fix.** The handler sets a flag, and the client's thread looks at it before each order and each poll. That holds for `send` and `send-file` too.

**Test.** `nothing_leaves_once_the_flag_of_a_signal_is_set`, which fails without the fix.

**Cost.** One atomic read for each order.
