# An inbox stops with its only folder, unless a bucket syncs

**Found by** the check of the promises. It is the cost of [an earlier mend](unsynced-buckets-confirm-alone.md).

**It shows** with one folder and two buckets as they are by default. While the folder fails, nothing is confirmed, although an inbox is to go on with two stores of three.

**Cause.** "Stored" must outlast a power cut, and all stores are at one site. With the folder gone, no disk is known to have the item.

**Open.** These were tried or weighed, to keep both promises.

| Way | Outcome |
|---|---|
| Make the server sync, by some S3 call | SeaweedFS 4.18 was traced through a put, a read, a `HEAD`, a listing, a conditional put, a copy, an upload in parts, `?fsync=true`, and a minute's wait. It answered 200 to each, and synced no file of objects until it was shut down. Nor did it sync one for a put just after `fs.configure -fsync`. |
| Read the copy back | Those reads passed with nothing synced. A server that has synced and one that has not give the same answers. |
| Wait for the kernel, as the archive does | That takes 15 minutes to be safe. No sender waits so long. |
| Keep a copy in a temporary folder | It may be in memory, on the dead disk, or emptied at boot. It puts sources' words on a disk that nobody listed. |
| Have the endpoint keep a copy, and give it again | It could work for messages, and was not built. It makes the endpoint's home a store that `inbox remove` does not reach. |
| Refuse such a list of stores | The inbox would stop at once, and not only when its folder fails. |

So the inbox refuses, and `status` fails. A second folder, or a bucket that syncs, keeps both promises.

**Test.** `known_issue_an_inbox_goes_on_without_its_only_folder_although_no_bucket_syncs`.
