# A damaged record hid an item, and left its reply unstored

**Found by** looking for the mistake of [the damaged memory](damaged-memory-fails-every-fetch.md) in the desk's other files.

**It showed** once the item had left the stores. It was no longer listed, every fetch exited 1, and a reply to it that the bureau had lost was not stored again.

**Cause.** Only the item's parcel could make its record again.

**Fix.** The `item.json` in the item's folder stands in for the record.

**Test.** `an_item_whose_record_is_damaged_and_that_has_left_the_stores_stays_listed_and_keeps_its_reply`.

**Left.** A new reply to that item is refused, since only the record and the parcel say where its sender asks. An answer to any other item of hers reaches her.
