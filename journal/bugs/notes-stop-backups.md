# Notes of attempts slowed an inbox's backup, and could fail it

**Found by** the independent test of the clients and connectors.

**How it showed.** With a slow bucket among the stores, a backup with nothing new to fetch took longer for each file that had ever been sent. With 1,300 files and 0.5 s a request, it failed after 624 s.
A new store that failed to get the notes was also marked as caught up, and never got them.

**Cause.** The notes were listed item by item, with a request for each. All of those, and the copies, had one limit of ten minutes.

**Fix.** A bucket lists all its notes at once, and each copy has a limit of its own. A store is marked only once it has them.

**Test.** `a_backup_gets_a_buckets_notes_of_attempts_without_a_request_for_each`, on a real S3 server, and `a_new_store_has_not_caught_up_until_it_has_the_notes`.

**Cost.** A new store [waits for every other's notes](new-store-waits-unseen.md). A new bucket still gets its notes one at a time.
