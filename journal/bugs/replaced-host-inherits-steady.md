# An anchor's home made any machine steady

Case: `anchors/replaced-host-inherits-steady`.

**Found by** the independent test of 0.7.0's anchors.

**It showed** when a dead bureau's home was started on a virtual machine, which was later migrated to Boston. Messages were Proved as never US, and the operator had given no command.

**Cause.** Only the disc was tied to a boot. Each entry took `steady` from the roster, where it belongs to a key.

**Fix.** The directory keeps the machine that the operator's word is about (`surveys/machine.rs`), and only a run on it is steady, or times others.
A new boot is on that machine if it keeps the address, the system's id and the make of its hardware. Each alone would not do: a replacement often gets the old address, and machines made from one image share an id.
A restore may have lost a change of machines, so it leaves none steady until it is surveyed, and her folder remembers the last that she named.

The same record mends a second fault. A copy at the surveyed machine's own address got the surveyed place at a bare `resurvey`, which now refuses it until she gives `--at`.

The test of the first fix found two gaps, each with false proofs. After a restore from a backup that was older than the anchor, a bare `resurvey` made any machine at its address steady.
Where nothing can be compared, she must now state that again. And two machines with an empty `/etc/machine-id` passed for one, so a machine without an id is another at each boot.
Their tests are `a_copy_from_before_an_anchors_first_boot_does_not_reopen_its_survey` and `only_a_machine_with_an_id_is_known_again_after_a_reboot`.

**Tests.** `steadiness_outlasts_a_reboot_but_passes_to_no_other_machine`, `after_a_restore_no_machine_is_steady_until_it_is_surveyed`, and `another_machine_at_an_anchors_address_gets_neither_its_steadiness_nor_its_place`.

**Cost.** A reboot that changes the address or `/etc/machine-id` needs the operator. The directory's state and two calls have a new form.
The host rides in the second half of the boot's hash, so logged commands and an anchor's files keep theirs.

**What is left.** An image of the whole disk, on the same make of machine, at the same address, shows a process nothing that a reboot does not.

| Option | Why not |
|---|---|
| Serial numbers | Only root may read them, and nodes do not run as root. |
| Network cards' addresses | Bonds, and cards that appear late or with random addresses, would make a plain reboot need a person. |
| Steadiness for one boot only | Every reboot would need a person. |
