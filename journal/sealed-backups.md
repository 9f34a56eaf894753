# Backups in age

## The problem

Release 0.8.0 encrypted a shard's backup sector by sector with AES-CBC. Reading it showed four faults: only CRCs guarded the files, a manifest with no seal passed, every log key ever listed opened each new backup, and the directory's copy was in the clear.
A fifth turned up while writing this: a restore replayed any `wal/` that somebody had put in a backup.

## The form

| Option | Why not |
|---|---|
| One age file for each of the machine's files | A file that grows, or has one bad block, is written again whole. |
| **One for each chunk of 1 MiB, which is what a copy fetches** | Chosen. It was not timed. It takes two syncs for a chunk where there was one. |

age does not authenticate a sender. A signature would have needed the network's keys wherever a backup is opened. But whoever does not know a recipient cannot write to it, so each recipient is worked out from a secret.
For a part that includes its file and number, so parts cannot be swapped either.

Sealing the old key to new holders would have left it with the retired ones. So a change of holders takes a new key, and fetches everything again.

The log's key in use stays a holder, although a former operator has it until the second change. Without it, a backup would be lost with the one folder that changed the keys.

## Older backups

They must still restore, and so must a replica's own folder, and nobody can vouch for either. A forger would simply make his look like one. A flag for those would have broken the documented restore.
So the folder notes each place where it has sealed a backup, and refuses anything less there. Elsewhere the restore says that the backup is unchecked.

At first a retired key could do the same, since a restore tries every key that the folder has: a shard's copy from an old folder's backup, put into a new one, was restored with exit 0.
So the note names the key too, and each copy must open with the key that signed the backup, or a later one. Binding the copies' hashes into the signature would have refused a backup that broke off.

A backup's `archive` is still the stores' own objects, under a key that never changes.

**A backup that was moved** had no such note, so a forger could strip its signature or put a retired key's in its place. A flag for every unsigned backup would break 0.8.0's restore. Two narrower rules do not:
a network that 0.9.0 founded has never had an unsigned one, and after a change of keys and a new backup an older one is no longer what she expects. Left are a network that 0.8.0 ran and whose keys have not changed since, and a forgery that poses as a replica's folder.

Both have a `known_issue_` test. Asking for a flag once this folder has signed any backup would close the first, but an operator who keeps 0.8.0's backups beside new ones could no longer restore them as documented. The second needs a replica's disk to be authenticated.
