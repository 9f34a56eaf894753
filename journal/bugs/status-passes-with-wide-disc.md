# `status` passed while a lone anchor's place was uncertain by hundreds of kilometres

**Found by** a run in which [five sites rebooted in turn](../surveys-name-a-boot.md#figures).

**It showed** as exit 0, beside discs of 709 to 2,500 km by which little is Proved.

**Cause.** Any listed anchor counted as well.

**Fix.** `status` fails with `place_unconfirmed` while an anchor's proved disc is about another site. A reboot beside a sibling still needs no person.

**Tests.** `status_fails_while_a_lone_landmark_has_only_the_disc_that_another_site_proved`.

**Cost.** After a lone anchor's reboot, `status` fails until it is resurveyed. The anchor serves meanwhile.
