# After one restart, no sleep expired a fixed position

Cases: `proof/fixed-position-ignores-sleep-after-restart`, `client/fixed-position-sleeps-after-reboot`.

**Found by** the independent tests of 0.5.0's proofs and of its client.

**It showed** as a fixed position that held after ten hours' sleep.

**Cause.** Under another boot id the clocks cannot be compared, so neither was looked at.

**Fix.** All the sleep of a later boot came after she confirmed, so it counts. Sleep in a boot during which no command ran leaves no trace, like time switched off, which a fixed position outlives.

**Tests.** `a_fixed_position_outlives_a_restart_but_not_a_sleep_after_it`.

**Cost.** None.
