# A site's dead anchors were never dropped

Case: `nodes/dead-site-stays-listed`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** when three or more instances in one town died. They stayed listed, as did a dead volunteer near them, and five kept a sound bureau from restarting.

**Cause.** An anchor's three watchers were its nearest, and so died with it. A starting anchor needed half of the listed anchors to answer, counted by key.

**Fix.** The nearest anchor of each of three other sites watches it too. A starting anchor counts sites.

**Tests.** `a_dead_site_is_dropped_however_many_anchors_it_has_and_then_a_dead_volunteer_beside_it`, `a_site_counts_once_however_many_instances_it_has`.

**Cost.** Up to three more watchers for an anchor that shares its site. A volunteer beside a dead site is still dropped only after it, in about a minute.
