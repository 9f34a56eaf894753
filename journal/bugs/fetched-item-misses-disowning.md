# A sender never learned of a disowning once an editor had her item

**Found by** reading 0.7.0's manual, which admitted it.

**It showed** as a page that went on saying "All content Proved", and an outbox that said nothing.

**Cause.** Her home kept nothing by which to ask.

**Fix.** It keeps a file with the item's policy, named by the item's tag and time and the disownings to which it was last held. A bureau gives a hash of the present ones with its roster, so the log is asked about an item only once for each change. `outbox`, `replies` and the page tell her.
At first any bureau was asked, under her saved policy. The independent test of this mend saw that reach a country which the item forbade. Now her own bureau gives the hash unless it is gone, and a question about an item avoids its countries too.
The outbox also says so when the log gives no answer about a stored item.

**Tests.** `a_sender_learns_of_a_disowning_and_of_its_correction_after_an_editor_has_her_item`.

**Cost.** `outbox` opens one session even if it is empty, and so waits for up to 10 s when she is offline. Her home shows how many items editors have, and their times, as its records of uploads already did.

**Left.** Nothing can be learned of an item whose receipts are pruned.
