# A wire that later releases can extend

**The problem.** The encoding names no field and refused trailing bytes. So each changed message raised a version, and each raised version stopped every node, volunteer and reporter until he upgraded.

| Option | A claim's count | A lease's request | A message of 400 bytes | A piece of 32 kB |
|---|---|---|---|---|
| **Numbered extras after the value** | 104 bytes, 226 ns | 179 bytes, 355 ns | 409 bytes, 154 ns | 32,033 bytes, 2.2 µs |
| `postbag` 1.1, slim: each struct has a length | 110 bytes, 1,685 ns | 182 bytes, 1,697 ns | 412 bytes, 446 ns | 32,041 bytes, 6.1 µs |
| `postbag` 1.1, full: each field has a name | 181 bytes, 2,999 ns | 260 bytes, 2,882 ns | 431 bytes, 933 ns | 32,120 bytes, 8.7 µs |

The times are to write and read one message, the least of 200 batches on a busy machine.

`postbag` is the easier to use: any struct takes a new field at its end. Its cost in time would be only about 1% of a round trip's. What decided against it was safety.
It skips unknown fields everywhere, so a field that bears on a proof would be skipped unless its author remembered otherwise, and a signed record would lose bytes in passing.
Each size that is worked out from the stored encoding, as for a full control message, would also have been a little wrong.

Extras cost nothing until one is sent, and each says by its number's parity whether it may be skipped. Their price is that a new field cannot sit inside a nested value: a list's new column must be a second list.

A message's id was already an optional tail, and became the first extra, at two bytes more. An endpoint used to drop a control message that it could not read, which a later client could not tell from a loss. It now declines it.

**Not done.** A replicated command of a new kind still needs every replica upgraded first. [Under load](promise-check.md#a-rolling-upgrade-under-load), a message fails if it is in flight through a relay or an instance that stops.
