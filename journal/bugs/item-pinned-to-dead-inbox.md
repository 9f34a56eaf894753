# An item stayed with a dead inbox, beside a sound bureau

**Found by** the independent test of the clients.

**It showed** under `--bureau any` as a `post` that went back to the same dead inbox at each attempt.

**Cause.** The item was bound to a bureau once that had named the editors, and left it only if connecting failed.

**Fix.** If an attempt fails while its bureau still answers, the item's file `failed-at` names that bureau, and the others that she allows are tried first. A new item waits only 15 s for its first inbox's word, if she knows of another bureau.

**Tests.** `an_item_that_meets_a_dead_inbox_goes_to_another_bureau`, `an_item_leaves_the_bureau_that_it_began_at_if_that_refuses_it`.

**Cost.** One more round trip after a failed attempt. An upload whose inbox is down for 160 s starts again elsewhere.

**Options.** Binding it only once a stream has opened would leave it at an inbox that is full, or dies later. That was not built.
