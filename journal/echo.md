# Timing the first stage by echo

## The problem

0.6.0 timed each round trip by both ends' clocks, and had the directory's replicas check the endpoint's. That assumes that a clock which stops only
ever reads too little. A virtual machine's clock can stop and then run fast until it has caught up. With that, a round trip of 64 ms was Proved as 47.
Any scheme that subtracts her wait has this hole, since her wait is read on her clock.

## The rule

The first anchor times a loop from itself to her and back, and nothing is subtracted. She supplies only an order: this cell had come before I made that one.
Since her waiting now counts, the design is about keeping it short without a packet for each cell.

## Options

| Question | Chosen | The others, and why they lost |
|---|---|---|
| Who answers a question | The first anchor, in its own layer | The endpoint, with the landmark's stamps. It needs no new note, but a round trip would cross every link three times: 24 packets with three relays, against 16 when the second relay is a landmark. |
| What can be a cue | Only an answer | Any backward cell. It would save a question in ping-pong, but a stamp has 32 bits, and only an answer carries the anchor's whole clock. Letting the closing question order the next cue saves the same question: 12 packets for each round trip. |
| How a long request gets its cues | A question orders the cells of a millisecond, and the pacer counts questions | One cue for the message: 64 cells take 16 ms to leave, all of which would count. An anchor that streams cues: relays would need timers, and one packet would cause many. |
| How the anchor reports | It keeps up to 96 arrivals and repeats them in each answer | An answer to each question. A download's cells would double, and a lost answer would cost a proof. |
| What bounds a wrap of the stamps | The first cue and the last answer are at most 30 s apart, in 64 bits | Her own timeout, as before. That is her clock again: an entry that keeps a cell for 71.6 minutes while her clock stands still gets a time of 14 ms. Longer stamps cost payload in every cell. |
| Which clock a lease's reading is on | The one that the endpoint's circuit key names | The boot's id. The circuit key is already new after each start and each suspend, and the client knows it from the snapshot. |
| How an anchor forgets on a suspend | Its tables go dead, and the process executes itself anew | Replacing the key, the registrar, the follower and the survey in place, across threads. One forgotten field there would be a false proof. |

## Numbers

The onion crate's simulator, three relays with a landmark second, a first stage of 14 ms, and up to 0.1 ms of jitter on each link. 64 messages of 16 KiB, so 1,024 payload cells.
The table has the cells that she sent.

| Gap between cells | Upload, `own` | `echo`, each question alone | `echo`, questions riding on request cells | Download, `own` | `echo` |
|---|---|---|---|---|---|
| 0.25 ms | 1,024 | 1,227 | 1,140 | 64 | 334 |
| 1 ms | 1,024 | 1,588 | 1,424 | 134 | 1,173 |
| 4 ms | 1,024 | 2,108 | 1,245 | 177 | 1,210 |

The first version had no riding. I had guessed that sharing a question among a millisecond's cells was enough, but a slow link has less than one cell a millisecond,
and that is where the uplink is dearest. Riding costs more answers at the faster paces: she received 381 and 1,136 cells in place of 267 and 628.
Each transfer took 19 to 29 ms longer than under `own`, and the worst first stage was at most 1.0 ms longer.

## On real processes

Madrid to Paris with 10 ms to spare, dev builds, one run each on a busy machine. On an uplink of 50 Mbit/s, 8 MB took 4.9 s under `own` and 5.0 s under `echo`, and a cold `send` 0.38 s and 0.53 s.
On 8 Mbit/s, `echo` at first proved 175 bytes of 1.3 MB, and did not deliver 4 MB in 25 s.

| Change | Result |
|---|---|
| A question in a cell of its own counts against the pace | No gain there: I had blamed the questions, wrongly. In the simulator it cut a pace of 250 cells a second to 154, since each such question broke a chain of riding ones. |
| A riding question may be 6 gaps ahead of the pace, not 1 | The simulator: 237 to 245 request cells a second, and 247 to 267 cells in all. The table above is from before these two changes. |
| The client's pace heeds a late round trip that began before its circuit changed | 4 MB stored in 15 s with 28% Unproved, beside 13.5 s and 21% under `own`, which had taken 19 to 37 s. The pace had fallen only once: each fall needed a round trip begun on the present circuit, and its own queue stopped each circuit first. |

The rest of that quarter comes of starting at 20 Mbit/s.

A slow download is still dear: each reply cell needs its own question, unless the stage has slack for a longer wait. Shorter cells for questions would mend that, and would end the rule that all cells look alike.

## What is not covered

A snapshot of a running client that is resumed twice uses its nonces twice, and the two copies' orders of events are not one order. I considered having each question carry a digest of the cells heard.
It would not help, since a repeated nonce already lets the entry alter cells.

## Stamps that wrap

A stamp has 32 bits and wraps after 71 minutes, but an answer's clock has 64. Every stamp of a round trip is made between its first cue and its last answer,
and a round trip has no time if those two are over 30 s apart. A list of holds is echoed as a reply cell is, so that this covers its stamps too.
