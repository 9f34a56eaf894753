# A running client did not change between IPv4 and IPv6

There is no case. **Found by** the check of the promises, in reading.

**It showed** as "no relay answers" for good, from a proxy whose machine had lost the family that it started in.

**Cause.** The family was chosen only as a position was given, since a link that is coming back often has IPv6 first, and would seem to be another network.

**Fix.** She also changes once only the other family has had a route for 30 s of unbroken looks. The new link is judged as a new command would judge it, so she may have to confirm her position.

**Tests.** `she_changes_family_only_once_the_other_has_long_been_her_only_one`, and `a_running_proxy_turns_to_ipv6_when_ipv4_is_gone` in `deployment`.

**Cost.** A network that loses IPv4 alone for over 30 s can expire her position, where she had waited for it to return.
