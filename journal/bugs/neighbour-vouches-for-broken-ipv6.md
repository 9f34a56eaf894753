# One volunteer beside a replica with a broken IPv6 line locked out IPv6-only reporters

**Found by** the independent test of [the check of IPv6 addresses](strangers-ipv6-address.md), which caused it. Case: `nodes/neighbour-vouches-for-broken-ipv6`.

**It showed** as a reporter with only IPv6 who could not join: every relay but one had lost its IPv6 address.

**Cause.** Any answer over IPv6 showed for a minute that the replica's line worked, even one from its own link.

**Fix.** Silence counts only if a listed relay outside the replica's /32 answers a challenge that left between the first and the last of that check.
So a neighbour shows nothing, nor does another customer of a provider that is cut off, nor an answer from before the line broke.

**Passed over.** Answers from several providers would leave small networks unchecked, and still not show that a further one can be reached.

**Tests.** `a_neighbour_does_not_vouch_for_a_broken_line`, `a_line_that_breaks_or_comes_back_during_a_check_takes_no_entry_away`, `a_replica_whose_ipv6_is_missing_or_broken_takes_no_entry_away`.
In `a_directory_that_has_ipv6_sends_no_reporter_to_a_strangers_address` the replicas moved out of the honest relay's /32.

**Cost.** Up to three challenges to listed relays every 0.4 s while a check runs. A stranger's address is listed if none of those that were picked answers.

**Still open.** A replica that reaches some other providers and not all leaves out the addresses that it cannot reach, since they look like a liar's:
The former test "a replica that reaches only some other providers takes no entry away".

**Replaced in 0.7.0** by [one rule](../only-listed-addresses.md), which closed what this fix left open.

**Since then.** [One rule](../only-listed-addresses.md) replaced these. See `replicas_whose_ipv6_is_missing_or_reaches_only_other_providers_take_no_entry_away`.
