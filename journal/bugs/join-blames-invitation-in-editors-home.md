# `join` in an editor's home called an unused invitation used

**Found by** reading `join`.

**It showed** as "the invitation was already used".

**Cause.** It took the editor's key for that of a join which was cut short, and the directory refused to enrol it.

**Fix.** A home that has a key and a `network.toml` is finished only if that key is a reporter's already.

**Tests.** `joining_leaves_an_editors_home_alone_and_hides_from_what_her_saved_policy_forbids`.

**Cost.** None.
