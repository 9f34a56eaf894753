# A node said nothing of a damaged bookmark or note

[Breaking each stored file](../breaking-stored-files.md) found it.

**How it showed.** An endpoint or an anchor started on such a file, and was silent about it.

**Cause.** Any error read as "no such file".

**Fix.** It logs the file and the damage. It goes on, since the directory and the log give it a new bookmark, and an anchor finds a conflict again by timing. A witness [does not start](damaged-witness-passes-for-sound.md).
The directory also heeds the bookmark of every running node, and not only an endpoint's or a log replica's, so one damaged file hides less.

**Test.** `a_landmark_closes_it_too_and_an_endpoint_names_its_damaged_bookmarks`, in `cli/tests/restore/closing.rs`.

**Cost.** None.
