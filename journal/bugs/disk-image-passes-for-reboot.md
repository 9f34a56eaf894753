# An image of an anchor's disk passed for a reboot

**Found by** the test of [an earlier fix](replaced-host-inherits-steady.md), and left as stated trust.

**It showed** by reading only. An image that is started at the same address, on the same make of machine, inherits the word `steady`, although that machine may be paused or migrated.

**Cause.** All that described a machine was on its disk, or common to its make.

**Fix.** The anchor keeps the serial numbers of its disks and the permanent addresses of its network cards in its home, so an image carries them along. If it finds none of those disks, or none of those cards,
it describes itself as another machine from then on, and the operator must state it steady again. The earlier attempt rejected cards because one may be late, bonded or random. Asking only for one in common, among those that are permanent, ends that.

| Option | Why not |
|---|---|
| The firmware's UUID | Only root reads it, so the same machine would differ by the user who starts the node. |
| A TPM | Not every machine has one, and a hypervisor copies its own with the guest. |
| Hashing the numbers into the description | Every anchor would become another machine at the upgrade, and again with each new disk. |
| The operator's word at each boot | Every reboot would need a person. |
| The same, only where a hypervisor shows | It is the one way to close the rest. But every reboot of a virtual anchor would then stop its payload until a person came, also in a rolling reboot. |
| The processor's model, or [its counter](../the-counter-under-the-clock.md) | A copy on a like host has the same model, and a reboot starts the counter anew too. |

**Test.** `an_image_shows_on_other_disks_or_cards_and_a_repair_or_a_late_card_does_not`, on made-up device files. No real machine was imaged.

**Cost.** Replacing a machine's only disk or only card needs the operator's word. An anchor whose `hardware-1` is damaged does not start.

**What is left.** A copy of a virtual machine that keeps its card's address and its disk's number, or has none, shows a process nothing new. Nor does an image from before this release first ran there.
