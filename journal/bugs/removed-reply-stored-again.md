# A reply that was removed on purpose came back

**Found by** the independent test of the mends to items and replies.

**It showed** after `inbox remove` had exited 0: the editor's next fetch stored the reply again.

**Cause.** The desk took every absence for a loss.

**Fix.** The inbox refuses a reply whose removal it has noted. The desk notes that, stores it nowhere again, and tells the editor.

**Tests.** `a_reply_that_was_removed_on_purpose_is_never_stored_again`.

**Cost.** Two more looks at the stores for each reply.
