# A file forgot what had gone under another waiver

**Seen.** On a link that added 300 ms, `send-file --anyway` waived all and exposed 200 kB. On a good link the same command without the option exited 0, and said "All of its content went by Proved round trips" and "over all attempts". Receipts and audits were right.

**Cause.** A tag stands for its waiver, so any other waiver makes a new one. An item's statement then owns to its past. A file's record was simply overwritten, also when the waiver grew.

**Mend.** The record keeps the same `Past`. After a waiver has grown, the count says "at least". After one has shrunk, or under never-twice, the content is NOT KNOWN for as long as her home has the record.
Keeping the old tag was no option, since she would have waived without consent.

An item had a small hole of this kind. Sealing it afresh first clears its list of keys, so after a crash there it passed for one that had never left. The bureau at which it began now counts too.

An item that an editor has [no longer goes again with more waived](../waivers.md#an-item-that-may-have-arrived).
