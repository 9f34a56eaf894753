# Far sites stood in for a dead witness, though their times had changed

**Found by** the independent test of the fix for [returning witnesses](returning-witnesses-ignored.md). Case: `far-sites-stand-in-for-dead-witness`.

**It showed** with landmarks in Dublin, Lima and Almaty. Dublin's was dropped, and the bureau was carried from London to Tunis. It started, and messages were Proved as never TN. Nothing delayed any packet.

**Cause.** Any site within 90° stood in for a dropped one if it was merely prompt, and Lima's 3.9 ms more is within 5%. For a silent one that was still listed, the others had to be unchanged.

**Fix.** The same rule holds for both (`weigh_without_the_gone`). While all sites behind some direction are gone, an anchor in doubt needs every other site that it asks to answer within 0.5 ms of its old time, on either side.

**Test.** `far_sites_stand_in_for_a_dropped_witness_only_if_their_times_are_unchanged`.
Three older tests let a moved anchor in by giving far sites 40 ms of room, which was this bug. Those sites now keep their times exactly. The assertions are as they were.

**Cost.** Such an anchor cannot restart if any of its other routes has changed, until the dead one is back or revoked.

**Not taken.** Counting only sites within 60° would keep out an honest anchor whose neighbours leave a gap of 120° once one is dead. So a move that changes no living site's time, or that lengthens only the dead one's while delay makes up the rest, still passes.
