# In a small network, one failed circuit had her refused for 30 s because the relays were "full"

**Found by** CI, where `a_running_proxy_turns_to_ipv6_when_ipv4_is_gone` failed now and then.

**It showed** with three idle volunteers: the proxy exited with "the relays that could prove this are full". It did so in 3 of 60 runs.

**Cause.** A relay drops a create toward a near address while it asks the directory about it, and a client sends a create three times. The test's hosts share
a /24, so a circuit whose three links were all new used up its attempts, and the exit was taken for dead. A stall of half a second or three lost packets do the
same anywhere. She then shunned that relay for 30 s, and the planner, which is not told why, took it for full.

**Fix.** If the planner says that the relays are full, and her last failure was no crowd's, she asks again without shunning those that she took for dead. The
budget paces the tries, and if they keep failing she is told that circuits broke. A relay that is full or unlisted stays shunned.

**Passed over.** A relay could keep the create until the directory answers, but a stranger's packet would then make it send two. A fourth attempt would delay
the finding of every dead relay.

**Tests.** `a_relay_that_she_cannot_do_without_is_tried_again_after_a_silence_and_never_called_full`, `a_relay_that_is_full_or_unlisted_is_not_tried_again_for_want_of_others`.

**Cost.** In a true crowd, one more request for a plan after a circuit that broke. A first circuit over three near links still fails, which costs half a second.
