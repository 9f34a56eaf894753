# With the log down, hiccups on her own link stopped her proxy

**Found by** the independent test of the overload's fixes. Its case is `hiccups-stop-proxy-while-log-is-down`. No release had it.

**How it showed.** The log was down, and her link added 20 ms for half a second in every four. Her connection stalled for 10 s at a time, and got 70 to 93 echoes in 40 s where it should get 230.

**Cause.** Payload [waits for late runs](full-machine-collapses.md) if the network may be why they are late. One answer that was 12 ms late was taken for that, for 10 s.

**Fix.** It takes a queue that stands, which a dozen answers in a row have met over at least 2 s, or one of over 100 ms in an overload. Hiccups and jitter let some answers by.

**Test.** `hiccups_and_jitter_hold_no_payload_back_while_the_log_is_down`, in the client's `storms.rs`.

**Cost.** On a network that does queue, and whose log says nothing, payload leaves for a few seconds longer. A link that stays slower, or stalls again and again for over 100 ms, still counts as swamped.

| Tried | Result |
|---|---|
| Asking only whether she is in an overload | Not built. That needs queues that vary, so it misses one that stands. |
| A dozen answers in a row that are each over 12 ms late | A standing queue of 20 to 24 ms held nothing back, since her jitter is taken off each. |

**Still open.** A queue that stands on her own link counts as the network's. With the log down, one of 20 ms had 184 of some 200 offers refused in 40 s, and none with the log up.
The endpoint's word that the log is unreachable cannot tell the two apart, since a log that an overload starves gives the same. Only timing her entry against its usual time could, and that was not built.
`a_lasting_queue_on_her_own_link_holds_no_payload_back_while_the_log_is_down` was expected to fail.

**Since then.** That is mended, and its test passes.
