# Relays that spoil circuits see more reporters, and a crowd shows her slack

**Found by** the independent promise checks. Both are **open**, with expected failures in the chooser's tests.

**Spoiling.** After a spoiled circuit she turns to another of her three guards, so more entries see her address. She cannot tell which of three relays spoiled it.
If she kept one entry for good, a hostile entry could hold her, and spoil circuits until the exit was its friend too. So she must either show her address to a second entry or give the first that power.
But it went far beyond three entries, and [that was mended](../a-sample-of-entries.md).

**Slack.** In a crowd she tells her relays that she has 8 ms to spare. Without that flag, a relay still learns it by adding 8 ms and seeing whether she stays, since she must leave a circuit that cannot prove.
Taking the flag out would hide it only from a relay that does not try, and [costs a crowd 7% of its goodput](../shedding.md#tolerant-circuits).
