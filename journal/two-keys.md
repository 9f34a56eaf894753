# An item outlives its editor's machine

## The problem

A story's only editor fetched an item, its sender dropped her copy, and the editor's laptop was lost. The bureau still had the item, sealed to a key that no longer existed.
A script showed it twice in two runs, with every command exiting 0. The same cause kept a story from changing hands.

## Giving an item to another key

| Option | Why not |
|---|---|
| The sender seals it again and sends it again, as 0.8.0 did for an orphan | Up to 8 GB over her link for each new editor, each time one more attempt that can go Unproved. It needs her copy, which is the thing to be rid of. |
| The giver seals the cover again, and stores it beside the body | A cover has the message and the files' names. A revoked editor's spare would have to read them, and a sender's new cover would be content in a new attempt. |
| A key of the story's own, which editors pass on | A revoked editor would keep it, and 0.8.0's items have none. |
| **Seal the cover's age file key to the new holder** | Chosen. |

Only the last was built. [Sealed items](sealed-items.md) says that age does not hand out the file key. That was wrong: an `Identity` that wraps the real one sees it, and another can give it back.
So it works on 0.8.0's parcels unchanged, and the giver needs only the header, which has no content. The inbox cuts that out for her, after checking the cover's hash, since a damaged header looks like somebody else's.

A sender is no recipient of her own item, so that a seized key opens nothing that she has dropped. Her cover is therefore also sealed to a key worked out from the body's key, which goes with her copy.

A key is one file for each parcel, holder and giver. Half of its label says whom it is for, so a desk finds its own without trying all. The other half takes the giver's secret.
Without that, a former editor's spare could leave junk under the label first, and every later hand-over would skip the item. A sender counts only keys that she gave, unless an earlier release sealed the item.

The cost: age's header does not say whom it is for, so a hand-over also writes keys for those who were recipients all along.

## When a spare counts

The first plan was that the desk counts a spare once its file is gone from her home. A deleted file looks the same, and would have released every sender's copy. So it takes `desk spare`, which sees the key at its new place.
The directory keeps that word, since `status` needs it too. A restore can lose it, which only makes senders keep more, and her next fetch says it again.

Signing a new spare revokes the earlier one, for whose sake senders have dropped their copies. At first the new one got its keys only at her next fetch. With her laptop lost before that,
a script lost 120 of 120 items, with every command exiting 0. So `desk spare` and each fetch now hand over to it before it is signed. They do so only while the directory lists the very spare
that it replaces: a desk that fed any unsigned spare would go on feeding one that was stolen and revoked.

Keys of one name count once. The usual reason for two is a lost laptop whose key was never revoked.

## What keeping costs

A story with one key now costs its reporters a session for each `post` and `outbox`, to ask after what they keep. It was not timed.
A kept item that the stores lose goes again. One that the bureau removed on purpose must not, so the inbox now tells the two apart.

## A revoked editor's spare

A spare that was still in her folder could list her stories' later items. Revoking it with her was the first plan. But a restore can lose the word that a spare has left, after senders have dropped their copies for its sake, and no command enrols a revoked editor's spare again.
So it stays enrolled and loses its stories, which `admin stories` can give back.
The first build did that to a newly signed spare too, which counts only from her next fetch, and an older test of a lost laptop caught it. The operator's folder now notes each spare that it signs.
