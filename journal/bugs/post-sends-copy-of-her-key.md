# A posted folder gave an editor her secret key

Case: `newsroom/post-sends-copy-of-her-key`. The independent test of 0.7.0's newsroom found it.

**How it showed.** She posted a folder that held a backup of her home. The editor got `identity.key`.

**Cause.** `post` knew the key by its inode, and the reporter's page by a whole file's bytes. The desk's page copied files first, so it knew it by neither.

**Fix.** One guard searches every byte that is read for sending, for the plain key and for a locked home's key file. It sits in the sealing, which all items and replies pass, in `send-file`'s hashing, and in `send`. So it also finds the key in a plain tar file or a message. It cannot see into a compressed or encrypted file.

**Test.** `no_command_sends_her_key_or_a_part_of_her_policy_or_less_than_she_gave`, in `cli/tests/typing.rs`. `apps/parcel/src/own_key.rs` cuts the key at every place.

**Cost.** One more pass over each byte, which was not measured.
