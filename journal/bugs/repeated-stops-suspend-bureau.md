# Repeated stops of a landmark's clock suspended an honest bureau

**Found by** the simulator's `hostile` world at scale 0.05, seed 1, as [survey.md](../survey.md) records.

**It showed** as the loss of a bureau for the rest of the run.

**Cause.** A second short time within some seconds convicted both anchors, and a second stop gave one.

**Fix.** In [the stored charges](two-instances-outvote-their-witness.md), a clock that is not steady counts against another anchor only by five short times in a row whose flights do not overlap. Otherwise the other's own clock must show the same, which a stop of this one's cannot bring about.

**Tests.** `stops_of_a_landmark_s_clock_cost_only_that_landmark_however_many_they_are`. It replaces a test that asked for a second short time to cost both.

**Cost.** The trials. In that world the survey's packets rose from 1.7 to 2.7 for each round trip. It keeps its bureaus, and 81.9% of offers prove, against 68.3% in 0.5.0.
