# A site that was cut off had every volunteer dropped as it returned

Case: `nodes/cut-off-site-drops-volunteers`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** after 21 s without the uplink of a site with two instances and a planner.

**Cause.** A surveyor took itself to be connected if anyone answered, and the instances answered each other. Their reports reached the directory when the link returned.

**Fix.** Answers from anchors at the surveyor's own site do not count, unless the network has no other site.

**Tests.** `a_site_that_is_cut_off_gets_nobody_dropped`, `a_site_that_is_cut_off_from_a_working_network_gets_nobody_outside_it_dropped`.

**Cost.** None.
