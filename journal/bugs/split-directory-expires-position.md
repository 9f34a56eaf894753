# A split of the directory ended every new position

**Found by** the independent test of [floors with nothing added](directory-pause-hides-hers.md). No release had it.

**How it showed.** One instance and one replica were cut off from the other instance and two replicas. Every send, straight after a `confirm`, said that her position had expired.

**Cause.** A welcome leaves silent replicas out, so the two sides named no clock alike. Her floors were from one side, and she met both.

**Fix.** She keeps the floors of replicas that only earlier words named, and uses them where the latest word has no clock in common. They were told before she confirmed, so they are floors like any other.

**Test.** `a_split_directory_ends_no_position_and_hides_no_pause_on_either_side`.

**Left then.** On the other side, her position is as old as her last word of those replicas, so she may have to confirm once more: the former test "one confirmation lets her send on the side of a split that she has not heard for hours".

**Since then.** [A proof has no position](../no-position.md) now, so nothing can expire one or rest on one. That code and its tests are gone.
