# An upload crawled once its uplink had fallen

**Found by** the independent tests of 0.9.0, as `field/uplink-falls-midway`.

**It showed** as 94 to 98 s for a file that the link carries in 32.

**Cause.** The pace learnt only from whole, timed round trips, and there are none after a steep fall. Each new flight left at the old rate.

**Fix.** A row of ever later or lost pieces restarts the search at an eighth. [The design](../slow-uplinks.md) has the variants.

**Test.** `an_upload_soon_follows_a_link_that_falls_to_an_eighth`.

**Cost.** A milder fall is cut as deeply, and takes about 4 s to climb back.
