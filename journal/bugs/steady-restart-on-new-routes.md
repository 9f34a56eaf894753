# A steady anchor whose routes had grown could not be restarted

**Found by** comparing the manual with 0.5.0's, which promised that its new times are remembered within two minutes.

**It showed** as `place_unconfirmed` after a crash or an upgrade, until a `resurvey`.

**Cause.** [Remembered times only fall](earlier-delay-excuses-steady-move.md), since risen ones left room for a move.

**Fix.** A steady anchor is trusted not to move while its machine runs, and the end of a process changes nothing in that. So once its routes have changed it writes its times to its own disk, about once a minute, with the
id of the boot and the time spent in suspend (`handover.rs`). A run that finds both unchanged keeps the place, if every site that answers does so in those times, within 1 ms and 5% on either side. The directory's times stay as they were.

**Tests.** Those of `place_check/tests/handovers.rs`, and `times_are_handed_over_across_no_reboot_or_suspend`.

**Cost.** One small file. With a full disk it is not written, and the start is held to the old times.

**Left then**, after a reboot: the former test "a steady anchor returns from a reboot on its new times". No fix is possible. Someone delays all of an anchor's packets by 25 ms for two minutes, it is switched off and moved,
and each way is then padded to its risen time. Every packet and every file is then what an honest reboot on longer routes gives, so a rule that admits the one gives false proofs in the other.
The time that it was off does not part them either, [since an honest power cut lasts as long as a journey](small-move-unseen.md).

**Since then.** [A survey names one boot](../surveys-name-a-boot.md), and remembered times decide nothing. That code and its tests are gone.
