# A reply waited at the bureau from which she had moved her item

**Found by** the independent test of the clients.

**It showed** as exit 0 from `desk reply` and `replies`, with no reply. She had forbidden her first bureau's country, and had sent the item to another with `outbox --bureau`.

**Cause.** A reply went only to the bureau whose copy of the item was opened first.

**Fix.** It must also be stored at the bureau of the item's latest delivery in each shard. At first only one shard's counted, and the independent test of this fix lost replies so. Each fetch also stores it at any bureau that has the item, which covers a move after the reply, and a delivery that the log lacks.

**Tests.** `a_reply_follows_an_item_that_she_has_moved_to_another_bureau` and `a_desk_keeps_for_its_replies_the_bureau_of_an_items_delivery_in_each_shard`.

**Cost.** Such a reply exits 1 while either bureau is down, unless the editor names one. After a move that no fetch has seen, it reaches her only with the next fetch.

**Options.** Asking every bureau that ever had the item would fail each reply after she has left one that is down for long.
