# One replica's fast clock ended every circuit

**Found by** the independent test of [the check by third clocks](both-ends-stop.md). No release had it.

**How it showed.** One of three replicas was paused for a second, and its clock then caught up at 5% fast. A bureau, even a steady one, said again and again that it had been stopped, and nothing could be sent.

**Cause.** Any one replica's gain was taken for a stop.

**Fix.** A gain is dropped once a majority shows none in later calls, and until then that replica checks nothing. It is a stop if no such majority is left, or none has spoken in 2 s. A steady bureau takes none for a stop.

**Tests.** `one_replicas_fast_clock_costs_nothing_and_nor_do_all_at_a_steady_endpoint` and `a_replica_that_stopped_with_it_hides_no_stop_whether_or_not_the_third_answers`.

**Cost.** A stop is found by the second replica's answer, not the first's, and up to 2 s late if only one shows it.
An unsteady bureau still ends its circuits for a fast clock if the other replicas are no majority, as in a directory of one. Nothing then tells which clock is wrong.
