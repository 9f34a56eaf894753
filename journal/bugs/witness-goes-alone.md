# Behind jitter, the honest witness alone was sometimes suspended

**Found by** the independent check of the survey in 0.5.0, as [survey.md](../survey.md) records.

**It showed** in 4 of 400 runs with an anchor 66 km off.

**Cause.** A short time that the next few answers did not bear out was put down to a stop of the clock. The other anchor never heard of it, and stopped timing its witness once that was dropped.

**Fix.** The directory tells the accused, through [the stored charges](two-instances-outvote-their-witness.md). It times its accuser 600 times, listed or not, and one short time by its own clock suspends it too.

**Tests.** `an_error_that_jitter_mostly_hides_never_costs_the_witness_alone`, on 20 seeds.

**Cost.** A minute of ten challenges a second between the two.

For a witness that dies before the other can time it, see [its own entry](witness-dies-after-first-sign.md).
