# A prefix that was never withdrawn hides her return to its place

Found by the independent test of the last fix to IPv6 prefixes. 0.5.0 has it too. Case: `proof/unwithdrawn-prefix-hides-return`, also with `--gone` and `--lapsed`.

**How it shows.** She fixes her position in Lisbon while her kernel still prefers Tunis's prefix, and goes back with the same router. A message from Tunis is Proved never TN.

**Cause.** [The rule](bug-second-hop-hides-move.md) sees a prefix that comes or is back in use, and never one that only goes.

**Fix.** None was tried. Counting one that goes would also expire a position at home whenever the provider's IPv6 is down. Counting it only if she had two might not.

**Test.** `known_issue_the_last_places_prefix_hides_no_return_although_it_was_never_withdrawn` is expected to fail.
