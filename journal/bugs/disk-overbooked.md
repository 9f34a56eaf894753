# Two uploads that each fit filled the inbox's disk

Case: `transfer/disk-overbooked`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as a disk with no free byte, on which no message could be stored.

**Cause.** An upload's file is sparse, and only free bytes were counted.

**Fix.** What the uploads under way still lack is counted too. One that has been idle for 10 minutes keeps no room, and is let in anew when it resumes. Pieces are refused below 50 MB free, whatever filled the disk.

**Tests.** `uploads_under_way_are_promised_no_more_room_than_the_disk_has`.

**Cost.** A resumed upload can be refused for lack of room. Its pieces stay.

**Passed over.** Allocating the whole file at once. One abandoned upload would then keep others out for a day.
