# A steady anchor whose only neighbour was in its own town could not restart on its new times

Case: `proof/handover-needs-far-site`.

**Found by** the independent test of proofs.

**It showed** as `place_unconfirmed` after a restart of the process, two minutes after the one route had grown by 6 ms.

**Cause.** [A handover](steady-restart-on-new-routes.md) was checked only against sites that are not beside the anchor, and it had none.

**Fix.** An anchor that remembers no farther site is checked against those beside it. One that remembers any still needs it.

**Why no proof is false for it.** The handover is written only by a steady anchor that is beyond doubt, and read only if its machine has neither rebooted nor slept since.
Had the process not ended, that anchor would have kept its place whatever its times. So the restart admits no machine that was not already admitted. The same site is also all that such an anchor's ordinary start goes by.

**Test.** `a_site_in_its_own_town_bears_out_a_handover_only_if_the_anchor_knows_no_other`, which also tries a move, a reboot and a silent far site.

**Cost.** None.
