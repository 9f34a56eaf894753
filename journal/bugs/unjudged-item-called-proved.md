# `outbox` called an item Proved while its shard was down

**Found by** the independent test of the mends to disownings. No release had this.

**It showed** as exit 0, and `proved` in `--json`, for an item whose anchor was disowned.

**Cause.** An item about which the log gave no answer kept its facts. Only standard error told of that.

**Fix.** Such an item is marked until the log answers. The command, its list and the page then show its content as not known, and `outbox` exits 1. For items that editors have, `unjudged` in `--json` tells of it.

**Test.** `the_outboxs_json_does_not_pass_a_disowned_item_whose_shard_is_down`.

**Cost.** Once any anchor is disowned, sound items show so too while their shard is down.
