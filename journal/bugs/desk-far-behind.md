# A desk that was far behind took a quarter of an hour, and left most certificates

**Found by** the [power check](../power-cuts-on-one-machine.md).

**It showed** again on that check's network after three days, with 1,507 items: 344 s, and 599 items without a certificate. There were four causes.

| Cause | How it was found | Fix |
|---|---|---|
| The log read archived segments for all questions on one thread, which waited for each read in turn. | About nine reads for each item, 25 a second | Sixteen such steps go side by side. |
| One item that waited 30 s in that line made the desk give up on all others. | Its messages | It asks again while other items are answered, and gives up only on a log that answers for none. |
| Each word that an item was fetched had every other bureau list all its stores twice. | Reading, and a profile of the inbox | A listing of the last minute does for a bureau that lacks the item. |
| The desk asked the directory for one story's keys at a time, and each item had its own story. | Its threads were idle once the others were mended. | Stories are asked about side by side. |

The write to the witnesses, which was suspected, was not changed.

| Build | Items | Time | Left without a certificate |
|---|---|---|---|
| Before | 1,507 | 344 s | 599 |
| With the first three fixes | The first 1,270 | 149 s | 0 |
| With all four | The first 1,422 | 59 s | 0 |

Each ran once, on six shared cores of a machine with a load of 130 to 270. The first was a release build, and the others had an unoptimised desk and inbox.
The later two were cut off, and found the words already stored. The last also found the log's cache warm. So the fixes were not timed apart, and the third not at all.

**Tests.** `a_slow_item_is_asked_again_and_only_a_silent_log_is_given_up` and `word_of_other_bureaus_items_has_the_stores_listed_once`. The other two fixes change only speed, and have none.

**Cost.** One reporter's questions about archived items can use two of a replica's threads, and all reporters' sixteen.
