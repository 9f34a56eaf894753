# The advice for one machine stated another steady

Case: `anchors/steady-advice-covers-other-instance`.

**Found by** the independent test of 0.7.0's anchors.

**It showed** when the operator followed the advice for a new instance. That also made steady a virtual one, which stood in Boston, and messages to it were Proved as never US.

**Cause.** The advice gave the bureau's name, and `resurvey` took a name for all its instances.

**Fix.** `resurvey` refuses a name that covers several machines, and lists their keys and addresses, unless it only withdraws. Advice gives a key and an address.
`--steady true` refuses an anchor that has run and is down, since she may mean the machine that is to replace it.

The runbook also told her to disown a misplaced anchor only if it had carried payload. One that only timed others can be the root of their discs, so it now says to disown any that was listed.

**Test.** `a_rolling_reboot_needs_no_person_and_its_receipts_pass_their_audit`.

**Cost.** A script that surveys a bureau of several instances by name must use their keys, or `--all`.
