# An inbox whose only folder failed took no file for its buckets

**Found by** a reading of the inbox's page and code against its promises.

**It showed** as `the inbox refused: its disk failed`, while two of three stores were sound.

**Cause.** Pieces were written in place, which only a folder can do.

**Fix.** After its folders, an upload tries a bucket that has `syncs = true`. Each piece is an object there, and they are joined and checked into that store's copy. [No other bucket could confirm it](buckets-cannot-replace-the-folder.md).
A temporary folder would have left sources' files on a disk that nobody listed, and memory would have held only small files.

With SeaweedFS and the folder unwritable, a file of 100 MB reached both buckets in 42 s, across a restart of the inbox. The machine was busy, and 64 kB went Unproved. A post, its fetch and a reply passed too.

**Tests.** `an_inbox_whose_only_folder_is_dead_takes_a_file_for_its_buckets`, and `nodes/inbox/src/stores/tests/pieces.rs`.

**Cost.** Five calls to the bucket for each 32 kB, and twice the file's room until it is whole. A bucket does not tell its free room, so files can fill it. Removing a file takes more calls to each bucket.
