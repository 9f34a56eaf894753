# A shard that was cut off from the directory kept its runs

Case: `core/shard-without-directory-keeps-runs`.

**Found by** the independent check of clients' records under faults.

**It showed** as "its receipt is not saved yet" for every `send` of that shard's reporters, beside a sound shard.

**Cause.** A batch in which every run was refused as lagging still counted as an answer.

**Fix.** A shard that has refused a run so for a second counts as down, until it passes a trial under the newest snapshot. One that only says that it is busy keeps its runs, as a slow one does.

**Tests.** `another_shard_saves_the_runs_of_one_that_is_down_within_three_seconds`.

**Cost.** None.
