# Replies came under an older policy

Case: `newsroom/replies-under-older-policy`. The independent test of 0.7.0's newsroom found it.

**How it showed.** With no saved policy, `replies` took a way that her latest item's policy forbade, called it Proved, and exited 0.

**Cause.** The mailbox kept a policy for each bureau: that of the last item to leave for it. An older item that left later also put its own back.

**Fix.** Posting notes the item's policy, and every bureau is asked under that one. A home of 0.7.0 has no such note. It uses the policy that covers those of all her bureaus and waiting items, and asks her for one if none does.

**Test.** `replies_are_asked_for_under_the_policy_of_her_latest_item`.

**Cost.** One more synced file at each post. After an item whose policy nothing can prove, she must give or save another to get replies.
