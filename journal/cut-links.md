# A leader that only some can reach

**Problem.** Raft looks only at the links among the replicas. A log leader that the endpoints alone, or the directory alone, could not reach kept its
lead and saved nothing, and `alibi status` said that all was well, since the operator could reach everyone.

| Cure | For a caller's cut | For a cut from the directory |
|---|---|---|
| Hand over | Not built. The leader must first learn of the cut from callers that cannot reach it. With two callers cut off from different replicas, it might find no heir, or go round for ever. | **Chosen.** The replica sees the fault itself, and it has only one party to reach. |
| Go through another replica | **Chosen.** Each caller mends its own way, with no election, and who leads no longer matters. | Not built. The directory would have to take a log replica's word on who is calling. |

So each cure was measured on its own case only. `fenwater` at scale 0.02 (seed 32) with five replicas and a new snapshot every 2 s, one run of 26 to 50 s each, on four cores:

| Fault, for 10 to 15 s | Longest pause in saving, before and after | Reply to saved at p99, before and after |
|---|---|---|
| The log's leader cut off from every endpoint | 15.5 s, 0.63 s | 16.6 s, 0.83 s |
| The log's leader cut off from the directory | 2.5 s, 0.43 s | 10.7 s, 0.63 s |
| Each of those one way, then the directory's leader cut off from every endpoint | not run, 0.64 s | not run, 0.80 s |

**No timeout decides.** A timeout short enough would repeat large batches whenever a leader was slow, just when it could least afford them. A caller races a ping by its
own way against later pings by the others, and a slow leader loses no race. It pings only when not even an acknowledgement has come, or else a large reply on a lossy
line would lose one of many races and start again. On loopback the first write after a cut took 0.4 to 0.8 s. The race also replaced a special case for a replica that had never answered.

**Cut off from the directory** means that a fetch of a snapshot has waited a second, or that no read is newer than 5 s. The age of the read alone would have had to be under 3 s, which an election
in the directory also passes. An unfit candidate is refused only by a fit replica with as good a log. Making it wait longer to stand would have slowed every election while the directory is down.

**Status.** An endpoint has no port for calls. A regular report to the directory would cost a write to every shard from every instance, all the time. So a directory replica calls
the endpoint back, at the address that it is connected from, only when the operator asks. The trial starts at the endpoint: a relay or a service that fails is not found by it.
