# A complete restore was followed by a loss that never was

Case: `restore/second-restore-says-gone-back`.

**Found by** the independent tests of 0.9.0.

**It showed** as `group_gone_back`, in a shard that had lost a receipt days before, and now took some seconds to read its archive.

**Cause.** It gave endpoints bookmarks while it was resuming. Their heads ended with awaited spans, which were later read as lost ones.

**Fix.** `Log::bookmark` gives none until the shard has resumed. It saves nothing until then either.

**Test.** `a_restored_shard_gives_no_bookmark_until_it_has_resumed`.
