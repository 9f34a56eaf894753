# A mark from before a return to 0.5.0 stops an honest shard (open)

**Found by** the independent test of [the rule for several founders](log-founder-leads-alone.md), which caused it. Case: `mark-from-before-going-back-stops-shard`.

**How it showed.** A shard was restored, and two of its three replicas were replaced. The operator went back to 0.5.0, and upgraded again. The shard then waited for the two, which no longer existed.
`remove-replica --force` did not know them. A restore from the shard's own disk ended it.

**Cause.** The bureau kept its mark, whose history outranks any that 0.5.0's `restore` makes. To the shard that is the word of a group that has outgrown it.

**Done.** The steps for going back now delete the marks, and by those the case passes in its three forms. The rule stays, since the bug that it mends lost receipts.

**Not tried.** Letting `--force` excuse a voter that only a mark names.

**Test.** None of its own. The expected failure for a bureau that lies shows the same stop, by a mark that names voters that do not exist.
