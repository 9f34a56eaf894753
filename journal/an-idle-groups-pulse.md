# Telling an idle group from a dead one, and what a shard owns up to

## A restore replaced a working shard

A restore took a shard for dead if the operator's machine could not reach it, nothing was saved to it, and no bureau could try. Asking the bureaus had only narrowed that.

An idle leader now commits an empty entry after 2 to 4 s, so the register of a group that works always moves. The asking is deleted.

- The time is drawn, since anyone may read a register, and a steady beat would set real commands apart.
- The entry may use half of the disks' reserve, so a full shard is not taken for dead. It is not made unless a majority can write it: a waiting entry would stop the reads of a group whose disks take nothing.
- It costs an idle replica and each witness one sync in about 3 s. An idle group whose disks all go back now stays down until it is restored, as a busy one does.

## Forced removals

If two of five are forced out and a third has an old disk, receipts that no witness had yet are gone, and nothing shows it. Certificates rest on the record of losses, so that was a hole.

| Option | Verdict |
|---|---|
| Have receipts wait for the witnesses | Their outage would then lose claims. |
| Give the endpoint a bookmark with every saved batch | It is exact, but only while that endpoint survives the same power cut. |
| Record the day as lost whenever the barred and one more voter are a majority | Built. That day's audits then fail although usually nothing was lost. |

The leader commits the record before it confirms any read, so no audit can come between. It makes none if a majority was following it when the operator gave the order, or for one voter of five.

## A cosigner's lost answer

A proof from a tree that ends inside a tile needs hashes that a prune deletes. Each replica kept them in its home, but only after the cosigner's answer had come.

The shard now commits each tree before it is offered, and a cosigner gets the same offer until it is seen to hold it. So a few trees at most are kept for each.
The first idea was to commit the tile's leaves. But the proof also needs the leaves that come later in that tile, and reading a tile while applying a command loads its segment's contexts.
The state keeps the tree's right edge instead, which it has at hand, and adds later leaves as they come.

It costs an editor's audit one commit if the shard has grown, and one more exchange with the cosigner if another replica made the last offer. A shard whose disks are full offers no new tree.
