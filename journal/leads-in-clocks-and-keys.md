# Four leads from reading the code against the kernel and its libraries

## A suspend that no clock counts

**The problem.** Linux adds a suspend to `CLOCK_BOOTTIME` only if a clock ran meanwhile: a non-stop counter, or the battery's clock reading later than before.
A machine that hibernates with a dead battery wakes with the same boot id and no time asleep. Carried to another town with its address, it kept its survey.
This is from reading the kernel's resume path; no real machine was hibernated. The test starts an anchor again with its raw clock a minute behind, which is all that such a sleep leaves.

| Option | Why not, or what it costs |
|---|---|
| `/sys/power/suspend_stats` | It counts suspends to memory, and no hibernation. |
| A timer that is cancelled when the clock is set | The kernel cancels it only if the date moved against the monotonic clock, which is what does not happen. |
| The battery's clock against the boot clock | A time daemon rewrites it within 11 minutes, so a process that starts later sees nothing. |
| The processor's counter against the raw clock | It needs the counter's rate to a few parts in a billion over months, and differs by processor. |
| The directory's date against the anchor's clock | One stepped date would end every survey at once, and leave no timer to prove a disc. |
| The directory keeps each anchor's uptime | A new replicated command, and a write for each anchor every few seconds. |
| **Each ticket says how long its replica has run** | About 13 bytes in a ticket, and one small file written every 15 minutes. |

An anchor that was away must fetch a ticket before it is listed again, so the check comes first with no race. A replica that restarted meanwhile still gives a lower bound, its own uptime.
The anchor measures from before it asked, so a late answer or a stopped process cannot accuse it. Two replicas must agree, because a replica need not be steady and its clock may jump.
Lost time becomes an ordinary suspend, and needs no second rule. It also catches a virtual machine that was wrongly stated steady and paused for over 5 s.

**What is left.** An anchor that the directory never dropped works for up to 15 s until its next ticket. Tickets are not signed, so someone on the path to two replicas can end a survey, as he could already end the listing.
A sleep is missed if nearly every replica restarted in its last 5 s.

## A replayed create repeats a nonce

Reproduced. A relay that has forgotten a circuit takes its replayed create, and then the replayed answer, whose salt brings back the old onward key with its count at zero.
No cell of the client's can follow, since the layer's key is new. But the relay's own `Destroy` went out as number 1, which the first circuit had used.
A fresh salt from the nearer side would cost a create 16 bytes for each hop, which six relays do not have. Sending no `Destroy` would hold the later hops' circuits for 30 s.
So a relay that has not heard its client ends the link under a reserved number, with a cell that is always the same.

## Two rules for signatures

Reproduced with a key of small order: the log takes its signature by ZIP 215, and a certificate's footing refused it. No false proof followed, only a certificate that failed. The footing now asks the log's own check.

## A packet from port 0

Reproduced. The answer fails with `EINVAL`, and the socket library takes any such error for a device without segmentation offload. Dropping answers to port 0 would have mended one cause of that error.
The socket now keeps its own limit, and lowers it only if a train fails and its packets then go singly.
