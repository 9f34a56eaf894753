# An outage was blamed on the directory, or on slow circuits

**Found by** the independent test of 0.7.0's clients.

**How it showed.** During and just after an outage of her link or her bureau, the proxy said that the directory was out of reach, that relays answered late, and that every circuit was too slow.

**Cause.** The refusal named an old lease or a broken circuit, which came of the silence.

**Fix.** While nothing answers, she is told what is silent. For 3 s afterwards she is told only that she has no circuit yet, unless an instance has declined a lease. A circuit that took seconds to open is put down to late answers.

**Tests.** `an_outage_of_her_own_link_is_blamed_on_nothing_else` and `the_death_of_her_bureau_is_blamed_on_nothing_else`. The test of a very slow link no longer leaves a cause out.

**Cost.** None.
