# Limits of time on a busy machine

**The problem.** Tests of real processes held limits of 3 and 5 s. One took 3.28 s with the machine's load above 100. On virtual time the same message leaves after 0.88 s.

## Where each limit went

Each limit is the same as before. Each test of real processes stays, without its limit. The last column is a change to the product, made once by hand, under which the new test failed.

| Fault | Limit | Now in | Virtual time taken | Failed with |
|---|---|---|---|---|
| An instance is cut off from the directory | 3 s | testing/sim/tests/commands.rs | Left in 0.88 s | No other instance asked while a read is awaited: 3.75 s |
| An instance is dead | 3 s | The same | Left in 0.69 s | No second call for 3 s: 8.19 s |
| A shard is down, for a command | 5 s | The same | Left in 1.06 s | A shard counts as down after 5 s: 5.21 s |
| A shard is down, for the endpoint | 3 s | nodes/log/src/submitter/tests.rs | | The same |
| An upload's instance dies | 3 s | apps/client/src/engine/tests/uploads.rs | 1.40 s under `own`, and 1.54 s under `echo` | An endpoint counts as dead after 3 s: 3.73 s |
| A caller is cut off from replicas | 3 s | infra/replica/src/way/tests.rs | | Another way is sought after 3.2 s |

Volunteers had 3 s to return after a restore. No virtual rig has a restore, so that test now listens at two absent volunteers' ports for the reminders that cause the return. How soon they come is no longer tested.

Nor is a wait that only the real drivers have, such as one in `send` itself. The upload's test offers its steps by hand, in the order in which `send-file` does.

**Real QUIC runs on tokio's paused clock**, if callers and servers share one thread. That clock leaps to the next timer even when a packet waits, so one timer is always due in a millisecond. Whole replicas cannot run so, because their disks have threads.

**A wrong start.** The simulated commands first all took 1.85 s, whatever the fault. That is how long a running client lets claims gather, and it would have hidden a fault that never struck. So each test also checks that some message left later than it does with no fault.

## Sleeps that stay

Those that are left in the tests poll for a state, make a fault last, let an age pass, or give something that must not happen time to happen. A slow machine makes them longer, which could matter only where a fault must end in time, as in cli/tests/transfer/ends.rs. The lab's run on several hosts still goes by the wall clock.

## Two failures of a full run

- **A survey that fails must end its anchor.** The test took away the process's files after the survey had opened its last. It was no matter of load. It now holds the survey at a pipe until the limit is set.
- **An upload stalled for good.** Its network had three volunteers and a landmark. A stall that is longer than the slack spoils all that is in flight, four Unproved round trips stop a set of relays, and so few relays make few sets. This is the limit that docs/files.md states. The test now has six volunteers.

The first guess was that short stalls pass for losses, since the last reason given was a lost cell. They seldom do. One process was stopped every half second or so, for 20 s of an upload with 147 ms of slack:

| Stopped | Unproved at 80 ms | At 400 ms |
|---|---|---|
| The client | 1 of 187 | 6 of 146 |
| One relay | 0 of 242 | 5 of 217 |
| The endpoint | 0 of 237 | |

With the endpoint stopped for 400 ms again and again for 40 s, one of two uploads over three volunteers ended as in the failed test, after 21 Unproved round trips. Neither of two over six did. Three of those four had not sent 12 MB a minute after the last stall, on shared cores, so the pace may be slow to come back. That was not looked into.

## A refusal in a network behind one NAT

One full run failed when a first `send` was refused: "every circuit that was tried was too slow or broke". The test's six volunteers share an address. 160 more runs under load did not repeat it,
though one had a round trip go Unproved. The likely cause was found by reading. A relay dropped the first create toward each near address, and a client makes three attempts,
so a circuit with three new near hops could never open. Going from three volunteers to six had made more hops new. [The relay now holds that create](bugs/relay-reaches-own-machine.md).

A test harness that repeats a refused `send` was weighed, and not built. It would have hidden this fault.
