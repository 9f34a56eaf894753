# `disown NAME` from a second copy of the folder hit the successor

**Found by** a tester of the operator's tools, on 0.9.0.

**It showed** after an endpoint was replaced by one of the same name. From another copy of her folder, `disown paris` took the sound one out, and the old one's receipts still passed.

**Cause.** A name is refused once any anchor is revoked, but the check looked only in that copy's `retired/`.

**Fix.** It goes by the directory's list of revoked nodes. Each counts as an anchor unless this folder has its home, and that shows otherwise. A home that cannot be read is an error.

**Test.** `no_copy_of_the_folder_disowns_by_name_once_an_anchor_is_revoked`.

**Cost.** A copy that never had a revoked node's home asks for a key, whatever that node was.
