# A flood of set-ups

**The problem.** An endpoint's thread took datagrams in the order of arrival. Its only guard was a ration of 5,000 handshakes a second, of which a whole second's could be spent at once.
Anyone who knows an instance's address and key could so hold up every open circuit for a second, and `status` said that all was well.

**Measured** with real processes on loopback: a dev build, an endpoint with one thread, and four cores for the whole network and the flood, on a busy machine. Each create costs a whole handshake, and its hello is refused.
A proxy echoes one byte every 10 ms for 6 s, and another reporter makes one `send`. Each cell has the range of three runs, in ms. The first two designs ran in turn, and the third afterwards.

| Creates a second, and senders | | As it was | 64 shared lines (d0ef2d7c) | A line for each sender |
|---|---|---|---|---|
| None | Echo, p99 | 12 to 13 | 9 to 16 | 12 to 14 |
| 20,000 from 1 | Echo, worst | 96 to 398 | 18 to 22 | 17 to 28 |
| 20,000 from 200 | Echo, worst | 837 to 1,130 | 15 to 23 | 16 to 19 |
| | `send` | 62 to 83 | 39 to 855 | 76 to 101 |
| 100,000 from 200 | Echo, p99 | 58 to 132 | 16 to 18 | 15 to 20 |
| | Echo, worst | 562 to 1,038 | 28 to 111 | 19 to 39 |
| | `send` | 37 to 98 | 83 to 4,378 | 87 to 95 |

The noise of this set-up is some milliseconds, so it cannot show the wait for one handshake, which remains.

**First design.** Creates wait in a *porch*, and a thread does one handshake between two batches of cells. That alone gave open circuits nearly all of their gain. But it made new circuits far worse, which I had not expected.
Two hundred senders filled all 64 hashed lines, so hers was as long as any. And the old ration still stood behind the porch, where it refuses whoever comes next.

**Second design.** Each sender has its own line, and the porch keeps within the ration. I made both changes at once, so I cannot say what each gained.
The longest line is looked for only when a newcomer has less than its share, so a refusal costs two lookups.

**Not built.** A smaller burst for the old ration would shorten the stalls, but still refuses at random. Handshakes on threads of their own would end the last wait, and need the circuit's table to be shared.

**What is left.** Creates and cells share a socket, so a flood that a thread cannot even read costs cells too. Thousands of forged addresses fill the porch, and a new circuit then gets in only by chance.
Putting listed relays first would mend that.

**`status`** counts every set-up that comes to no circuit, and not only those turned away: a flood within the ration wastes as much of a thread.

**With circuits spread by link id**, one sender's creates reach every thread. The same measurement, one run of each on a busy machine, gave these medians and 99th percentiles of the echo, in ms.

| Creates a second, and senders | Threads by sender | Threads by link id | By sender, apart | By link id, apart |
|---|---|---|---|---|
| None | 4.3, 6 | 4.0, 7 | 4.1, 6 | 3.8, 6 |
| 20,000 from 1 | 5.0, 9 | 7.6, 26 | 4.4, 12 | 5.0, 23 |
| Up to 100,000 from 1 | 7.1, 27 | 14.2, 51 | 6.1, 18 | 5.7, 14 |
| 20,000 from 200 | 6.7, 34 | 11.8, 51 | 9.3, 29 | 4.8, 18 |

In the first two columns, four threads share four cores with the relays, the client and the flood. In the last two, two threads have two cores apart from those.
No connection broke, and every `send` passed within 210 ms. But an open circuit does feel a flood, most where the endpoint shares its cores, and one sender can now do what took many. Each thread has a ration of its own, which is about a whole core's work.
