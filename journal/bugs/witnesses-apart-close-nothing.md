# A directory that went back with witnesses on hosts of their own served old snapshots

It was read in the code, by the independent check of the mends to the witnesses.

**How it showed.** The witness that still held the lost head was overwritten, unless two witnesses had the IP addresses of the directory's replicas.

**Cause.** A witness does not know whether a quorum took its value. The leader guessed that from the addresses, though machines with other addresses can share a disk or a snapshot.

**Fix.** Any witness's head that the directory lacks closes it. That head was committed, so most of the directory's disks have gone back either way.

**Test.** `so_does_one_of_four_witnesses_that_share_no_host_with_the_directory`, in `cli/tests/restore/closing.rs`.

**Cost.** A directory that loses most of its disks, and with them only a change that nobody was told of, may now need `confirm-members`. The search's operator gives that when the directory says that it is closed, and only in a round that may lose most disks.

**Passed over.** A second round, which tells the witnesses that the first succeeded. Every change would wait for both, and the register would need a new format.
