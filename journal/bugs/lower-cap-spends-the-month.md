# Lowering a monthly cap could spend it

Case: `nodes/lower-cap-spends-the-month`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** when a relay that had carried a few kilobytes rested for the month.

**Cause.** The file is a thousandth of the cap ahead of the count, and that was the old cap.

**Fix.** It is never further ahead than 0.1 GB, or a thousandth of the count.

The file also had no checksum, which was a known issue. It has one, and a relay refuses a damaged file by name.

**Test.** `a_lower_cap_is_not_charged_for_the_higher_one` and `a_flipped_bit_does_not_lower_the_count`.

**Cost.** Large caps take up to a few thousand writes a month, where they took one thousand. Release 0.7 cannot read the new file.
