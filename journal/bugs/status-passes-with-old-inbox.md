# `status` passed with an inbox that the upgrade had missed

**Found by** the independent test of the operator's tools.

**How it showed.** Every node was upgraded, and the inbox still ran 0.7.0. It stored items, but no editor could fetch one, and `status` said that all was well.

**Cause.** That inbox hangs up on the asks that are new since, and an endpoint's checkup made none of those.

**Fix.** The checkup asks for notes of attempts. If an inbox that stores hangs up on that, `status` fails with `inbox_down`, and says to upgrade it.

**Test.** `status_names_an_inbox_that_stores_but_knows_nothing_of_attempts`.

**Cost.** One more listing of the stores in each checkup.
