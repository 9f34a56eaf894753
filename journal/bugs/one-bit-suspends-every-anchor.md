# One flipped bit on a landmark's disk suspended every anchor

Case: `replicas/one-bit-suspends-every-anchor`.

**Found by** the independent test of 0.5.0's replicas.

**It showed** when the landmark restarted. The directory concluded that it was on old disks, and nobody could send.

**Cause.** The file of what the anchor last saw had no checksum, and its position is outside the directory's signature.

**Fix.** The file ends with its hash, and a damaged one counts as lost. In a file of 0.5.0, which has none, the snapshot's signed number stands for the position.
Ignoring the position altogether would hide old disks that lack only a revocation.

**Tests.** `no_flipped_bit_raises_the_position_that_an_anchor_testifies_to`.

**Cost.** 32 bytes.
