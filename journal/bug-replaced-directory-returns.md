# An audit took its list of shards from a directory that had been replaced

Case: `t3/replaced-directory-returns`. The independent test of the operator's tools found it.

**How it showed.** The directory was restored onto new hosts, a shard was added, and the old hosts got their power back. An editor with her first `network.toml` was given the old list, and her audit passed without the new shard's receipts.

**Cause.** Nothing checked that list. The old replicas are a majority of their own group, whether they were down or only cut off, and cannot know that they were replaced.

**Fix.** A reader asks each shard for the shards and replicas that its own directory lists, by a confirmed read, and goes on only if all agree with hers (`Shards::find_all`). One shard that follows the present directory is thus enough.
Replicas are compared too, since the old directory may list a shard's replaced hosts. A revoked editor gains nothing from it, because each shard asks its own directory for her role.

**Test.** `an_audit_refuses_the_shards_of_a_directory_that_was_replaced_and_came_back`, in `cli/tests/restore/doubting.rs`.

**Cost.** One more call to each shard for each audit. An editor of 0.5.0 does not make it.

**Left.** If the directory and every shard were replaced, and all their old hosts run on with their old files, she reaches a whole network that nothing tells from the real one. If those shards have restarted, audits of the days since wait for the bureaus, and so fail.

No full fix is possible. Cut every node that has the new `network.toml` off from her and from the old hosts. What she then reaches has the same keys, disks and packets as a sound network whose bureaus are down, and that one's audits must pass:
`a_bureau_that_is_down_holds_up_no_audit_of_a_new_shard_or_of_one_that_restarts_in_turn` demands it. She could ask each bureau which directory it follows, which would cover the times when one is in reach. That was not tried.
`known_issue_an_audit_refuses_a_network_whose_directory_and_shards_were_all_replaced_and_run_on`, in `cli/tests/restore/known_issues.rs`, is expected to fail.
