# A fast date at a founding failed the audits of the coming year

Case: `core/wrong-date-founds-witnesses-in-future`. The independent test of 0.7.0 that recorded its clients found it.

**How it showed.** The operator's machine was a year fast. Founding again under the right date mended nothing.

**Cause.** The command took the later of her date and the replicas', however far apart. One number was both the day and the order of foundings.

**Fix.** It refuses dates that are a day apart, and prints the day. The order has high bits of its own, so a later founding may have an earlier day.

**Test.** `no_set_is_founded_on_a_date_far_from_the_replicas` and `a_founding_follows_one_with_a_fast_date_and_keeps_its_own`.

**Cost.** An editor on 0.7.0 cannot read the day of a founding that has those bits.
