# Relays that spoil circuits see more reporters, and a crowd shows her slack

**Found by** the independent promise checks. Both are **open**, with expected failures in the chooser's tests.

**Spoiling.** After a spoiled circuit she turns to another of her three guards, so more entries see her address. She cannot tell which of three relays spoiled it.
If she kept one entry for good, a hostile entry could hold her, and spoil circuits until the exit was its friend too. So she must either show her address to a second entry or give the first that power.
But it went far beyond three entries, and [that was mended](../a-sample-of-entries.md).

**Slack.** In a crowd she tells her relays that she has 8 ms to spare. Without that flag, a relay still learns it by adding 8 ms and seeing whether she stays, since she must leave a circuit that cannot prove.
Taking the flag out would hide it only from a relay that does not try, and [costs a crowd 7% of its goodput](../shedding.md#tolerant-circuits).

## Tried, and undone

**Keeping her entry after a stopped circuit** passes the test of spoiling, and gives hostile entries that power. With a tenth of the relays hostile, 1,016 clients in 10,000 settled on a hostile entry and exit, against 111 now and 100 by chance.
A hostile entry can make any spoiling look like a later relay's, so no fix is possible that does not pay this. The count of entries can only be bounded.

**Changing the flag** was run in the simulator's `surge-3x` at scale 0.03, on seeds 7 and 8, once each.

| The flag is sent | Proved | Unproved |
|---|---|---|
| In a crowd, with 8 ms to spare, as now | 76,674 and 71,965 | 481 and 318 |
| Never | 76,137 and 72,019 | 506 and 365 |
| In a crowd, whatever her slack | 77,950 and 72,457 | 568 and 453 |

Either hides her slack from a relay that only reads its orders, and the first passes the test. At this scale it costs little, though real processes had lost 7%.
It was undone because it would pass the test and leave the leak: a relay that adds 8 ms learns the same. That part is argued, and was not run. No fix is possible for it, short of using only 8 ms of slack or less on every circuit.
