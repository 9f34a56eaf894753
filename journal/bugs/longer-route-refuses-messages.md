# A longer route had most of a faster client's messages refused

**Found by** the client's tests of overload. It was a known issue of 0.7.0, and is **partly mended**.

**How it showed.** Its test had added 10 ms one way, which shows nothing. It takes 10 ms each way.

**Cause.** She took each late answer for a queue of her own making.

**Fix.** A delay of under 100 ms that stays the same to within 1.5 ms no longer cuts her allowance. These are the worst shares refused in eight runs:

| Her link's jitter | Before | After |
|---|---|---|
| Up to 0.3 ms | 81% | 0% |
| 1 ms | 72% | 11% |
| 2 ms | 77% | 59% |

**Open.** With more jitter, a few answers cannot tell a level delay from a queue that grows slowly.

**Tests.** `small_shifts_in_delay_get_no_message_refused_of_one_that_has_sped_up`, and an expected failure beside it.

**Cost.** None showed on five seeds of a burst on a nearly full machine.
