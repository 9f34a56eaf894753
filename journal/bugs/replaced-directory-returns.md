# An audit took its list of shards from a directory that had been replaced

Case: `replaced-directory-returns`. The independent test of the operator's tools found it.

**How it showed.** The directory was restored onto new hosts, a shard was added, and the old hosts got their power back. An editor with her first `network.toml` was given the old list, and her audit passed without the new shard's receipts.

**Cause.** Nothing checked that list. The old replicas are a majority of their own group, whether they were down or only cut off, and cannot know that they were replaced.

**Fix.** A reader asks each shard for the shards and replicas that its own directory lists, by a confirmed read, and goes on only if all agree with hers (`Shards::find_all`). One shard that follows the present directory is thus enough.
Replicas are compared too, since the old directory may list a shard's replaced hosts. A revoked editor gains nothing from it, because each shard asks its own directory for her role.

**Test.** `an_audit_refuses_the_shards_of_a_directory_that_was_replaced_and_came_back`, in `cli/tests/restore/doubting.rs`.

**Cost.** One more call to each shard for each audit. An editor of 0.5.0 does not make it.

**Left.** If the directory and every shard were replaced, and all their old hosts run on, [only a bureau can tell](replaced-network-passes-audit.md).
