# A spoiled piece is only a probe

**Problem.** Four Unproved round trips stopped a circuit for good, and a mobile link spoils one in six. So [a file](circuits-for-a-file.md) used up a network's circuits at 0.1 MB/s.
But an Unproved piece's key is destroyed, so it shows a forbidden country only that there was traffic. docs/circuits.md has the rule that follows from that.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| In which order are pieces "in a row"? | The order in which they left | That of their verdicts. Under `echo` a relay can delay Proved ones until they fall between the diverted. |
| Other round trips between pieces | A Proved one breaks no row, and an Unproved one fills it | Two separate counts, which would give a detour of everything three of each |
| Pieces in flight at a rest | They call for no second rest, since the probes leave after them. They do count toward a final one. | Counting them again: each stall would be several rests |
| "Little Proved" | Since the rest before last, a lead of under 16. Or over a fifth Unproved since ten rests before. | A lead alone lets a detour of 45% go on in bursts, so the stated price would be false. A fifth of the last 1,000 pieces would let one stall stop a fast circuit. A running balance depends on the order of verdicts, which the judge cannot know. |
| The circuit | Stays open. A new frame stops only the round trips so far. | Building it again, which costs each relay a handshake. Over TCP it is reset all the same. |
| Who says that a round trip is a piece | The stream, for an exchange whose frame has a ticket | The session's item: its opening, its lone keys and its fetches are no pieces |
| A piece that the log overrules | Counts toward the stop | A rest. It is rare, and stopping is the safe side. |
| Probes | As many in a row as the piece had cells, one more in case of loss, at the pace | A burst, which queues behind itself on a slow link |
| A detour that spares probes | A rest after more Unproved than Proved counts toward the session's pause, as a stopped circuit does | Without that, such a detour got 56 pieces where the old rule gave 37. |

The other designs were reasoned about, and not built.

## What a detour gets

On the client's virtual time, with a piece every 12 ms for 12 s, under both timings and three seeds. A detour of everything got no more pieces in any run than the same traffic as other round trips.
With the runs in which it spares probes, the totals were 1,009 and 1,049. Single runs of that kind went either way, by up to a quarter, since the pauses are random.

## How it is checked

The judge and `tools/promise-check/lab_run.py` each work out from the history when a rest was due, and when one had to be final. They take the rest's probes from the client, since the lab does not follow probes.
The lab's clients offer pieces only if a world marks them, so no built-in world's load or figures changed.

Ten planted bugs are caught by the judge, and four that no history shows by the engine's tests. In `hostile --uploads --load 5 --scale 0.02`, simulated for 60 s, 2,632 pieces were detoured and circuits rested 243 times, and both checkers found every promise held.

A first world for the long detour diverted a third of the time, and the planted bug went unseen: rests held back so much that only 7% of the pieces met it. Detours of 5 ms in every 20 show it.
