# Two homes of one name shared a systemd unit

An independent tester saw it. It has no case.

**How it showed.** `alibi service a/relay b/relay` exited 0 and left one unit, so the first node never started again.

**Cause.** A unit is named for the last part of its home's path.

**Fix.** A home is refused, before anything is written, if its unit's name belongs to another folder that still exists. A home that was moved keeps its unit.

**Test.** `a_home_does_not_take_the_unit_of_another_with_its_name`, in `cli/tests/service.rs`.

**Cost.** Who copies a home and keeps the old one must remove the unit first.
