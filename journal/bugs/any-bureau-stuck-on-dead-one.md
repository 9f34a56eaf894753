# `--bureau any` never got past a dead bureau of three instances

Case: `nodes/any-bureau-stuck-on-dead-one`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** as every send refused, while another bureau was well.

**Cause.** Instances were dialled by rank, three at a time, and the attempt that was meant to go elsewhere took the turn of the only live one.

**Fix.** Bureaus take turns, instances that her latest contacts lack come last, and the attempts that go elsewhere have a count of their own.

**Tests.** `a_dead_bureau_of_many_instances_does_not_keep_her_from_another`.

**Cost.** None.
