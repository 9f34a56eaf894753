# One fast clock postdated the list of disownings

Case: `core/wrong-date-postdates-disownings`. A later record of 0.7.0 under faults found it.

**How it showed.** `verify` said that no anchor had been disowned by a time a month after one was.

**Cause.** A replica signed its own clock.

**Fix.** It signs the earliest of a majority's clocks, read before the roster.

**Test.** `no_one_replicas_date_postdates_the_list_of_disowned_anchors`.

**Cost.** One round trip between replicas in each audit and fetch. A slow clock dates a list too early, which is still true.
