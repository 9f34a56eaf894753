# A search for hosts called landmarks in forbidden countries

**Found by** the independent test of the clients.

**It showed** from `join --via-landmark` in a home with a saved policy. By the code, the page did the same for a waiting item's policy.

**Cause.** `join` went by the options that she had just typed, and the page by her saved policy alone.

**Fix.** `join` goes by the policy that it will save. The page also hides from all that any item in the outbox forbids.

**Tests.** `joining_leaves_an_editors_home_alone_and_hides_from_what_her_saved_policy_forbids`, and `a_search_for_hosts_hides_from_what_any_waiting_item_forbids`.

**Cost.** None.
