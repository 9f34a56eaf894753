# Sealed items: two seals, and two signatures on an editor's key

## The problem

Release 0.6.0 left a reporter's notes at the bureau as anonymous plaintext. An item had to be sealed to its story's editors, and three
wishes pulled apart. She must be able to post offline, even before she has ever heard who the editors are. An editor who is revoked
must get nothing new. And an item must wait sealed, at any size, in bounded memory.

## When to seal

| Option | Why not |
|---|---|
| One age file, sealed at posting to a cached list of editors | A first item that is posted offline has no list. An editor who is revoked while it waits can open it. If all its editors leave, nobody can open it, and she may have deleted the originals. |
| Seal to herself, and seal anew when it leaves | A second pass over up to 8 GB, twice the disk, and again at each change of editors. |
| Rewrite age's header with the same file key | The crate does not hand out the file key, so that would be our own copy of its format. |
| **A body sealed to a key of its own, and a small cover that holds that key** | Chosen. |

The cover is last in the file. So sealing is one pass, the list of hashes is known by then, and addressing is a truncation and an append.
The price: her own key opens what is in her outbox. Sealing to the editors alone would have protected a seized laptop better.

None of the losers was built. On the demo's network the pass that seals cost 1% of a 300 MB file's time, and 3% as 10,000 files.

## Whose keys

An editor's Ed25519 key has an X25519 form, which age can seal to, so editors of 0.6.0 need no new folder. age 0.13 deprecates X25519 for a
post-quantum key. That one cannot be derived from a public key, so each editor would have to publish one and have it signed. It is left for later.

The operator's signature alone cannot be taken back: a bureau could replay it for a revoked editor. The directory's alone would let a replica add
its own key. So a reporter wants both, and the directory's is over her nonce. That costs one round trip for each attempt.
The first plan signed an editor's whole list of stories, which would have shown it to every reporter. There is now one signature for each story.

## What was wrong at first

- age reads a header of any length into memory. A sender could have given an editor an 8 GB header. The opener now wants its end within 64 KiB.
- A cover with one flipped bit looked like somebody else's. The desk therefore had the inbox read every such parcel through, which for a new
  editor is the story's whole past. A hash in the trailer tells the two apart.
- A revoked editor who also had a reporter's key could have uploaded a file named like a reply. Editors' files now get ids from a hash that no upload can have.
- A limit on files alone let 100,000 deep paths ask for millions of folders. The limit now counts both.
