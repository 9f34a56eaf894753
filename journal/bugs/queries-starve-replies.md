# Queries starved a circuit's replies

**Found by** the simulator. `deaths` at scale 0.05 left 0.74%, 0.89% and 0.78% unanswered on seeds 1 to 3, where seed 1 had left 0.005% before the [new pace](../congestion.md).
The report put most of that beside the leaders' death, which was a wrong lead. On seeds 2 and 3, 96% of it belonged to one or two busy clients, who got no reply for up to a minute.

**Cause.** Others' queues had cut such a client's pace to about 23 cells a second. The endpoint counted every cell without payload against that pace. Once a few replies were late, she asked after each.
Each status put the replies off by another gap, which brought more queries. Her probes were still answered, so the circuit seemed fit.

**Fix.** A status no longer counts against the pace. Messages alone also no longer cut the pace below its starting rate. With both, the three seeds leave 0.009%, 0.032% and 0.028% unanswered, and offers are held for 18 ms at p99, where it was 1.2 to 2.0 s.
The second change alone gave as much on seed 3. The first is for links that really are that slow.

**Test.** `queries_for_late_replies_do_not_hold_those_replies_up` got 0 of its 200 replies without the first change.
