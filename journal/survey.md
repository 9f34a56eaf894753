# Who times whom, and who may drop a relay

Every surveyor challenging every relay each few seconds would be 100,000 challenges a second at full size, each waking a
sleeping process, when all the payload sends 200,000 packets through relays. Two things are wanted, and they need
different samples. A relay's life, load and delay need only its two nearest surveyors. A link's speed is shared by an
area, so one relay in it will do. That is about 3,300 a second over the first three minutes, quick first sweeps
included.

Timings are soft state and go straight to planners. When a planner restarts, surveyors sweep quickly again, which needs
no second copy of the state.

## Silence

The directory acts on a report at once, so whoever reports must be sure. Three choices:

- **The surveyor, if others still answer it.** That is safe against a pause or a full cut, but not against a cut between
  it and some relays.
- **Surveyors confer.** They would need addresses in the roster, and a service each.
- **The planners**, which hear every surveyor anyway, wait for two. This was built, on top of the first rule. With every
  planner down a dead relay stays listed, but then nobody is offering it.

## Contradiction

An answer that comes too soon shows only that one of the two is misplaced. If a surveyor simply reported its target, one
moved landmark would get every honest relay near its new place dropped. This cannot wait for planners, since a misplaced
anchor gives false proofs. But an RTT is the same from both ends, so the misplaced anchor is the one that finds several
conflicts, and it reports itself. When two conflict only with each other, both go. That costs an honest anchor until the
operator enrols it again, and it is the only choice that cannot keep the wrong one.

That rule let one hiccup cost a bureau. In the simulator's `hostile` at scale 0.05, seed 1, landmarks that are not steady have their clocks stopped for a few milliseconds. Two of them timed a bureau too soon, once each, and
took Berlin and Nairobi with them for good: 67.3% of offers proved. Now the surveyor asks that anchor again each second while it waits. A misplaced anchor keeps answering about as soon, even if jitter lifts it just over the limit,
and a stopped clock does not come again. So if all of those answers take over 1 ms longer, a surveyor that is not steady goes alone.
At first a majority of them was enough, and that world then proved 81.4% and kept its bureaus. But the independent check then put an anchor 66 km off, behind 2 to 4 ms of jitter. Of 400 runs the old rule caught it in 335, the majority in 294, and this rule in 340.
Its witness went alone in 0, 36 and 4 of them. The price is that a second stop within those seconds convicts. That world stops each such clock over twice a second, so it **still loses a bureau**, and proves 68.3%.
Letting no such surveyor accuse anybody would be simpler. But once it had withdrawn, a moved anchor would forget its own side of the conflict, and stay.

A test on virtual time holds each of these cases. What the survey missed is in [moved-anchors](moved-anchors.md).

## What grew faster than the network

To count the fixed cost, `fenwater` was run with all but 20 of its clients deleted, for 30 s of warm-up and 40 s, on 8 cores.
The quick first sweeps are still going then. Cores are those of all nodes and the lab's wire.

| Relays, endpoint instances, planners | Before | After |
|---|---|---|
| 6,064, 15, 3 | 9,280 packets a second, 1.5 cores | 9,920, 1.4 cores |
| 10,230, 75, 30 | 36,500, 5.1 cores; up in 75 s | 18,600, 3.9 cores; up in 22 s |
| 18,184, 75, 30 | Not run. With 225 instances the directory lost its quorum, and the network never came up. | 21,400, 5.3 cores; up in 46 s |

The guess had been that timings were the burden, since every planner takes them all. They are a few thousand a second. What grew
with the square of the network was calls:

- **Every surveyor and endpoint called every planner.** Now one planner passes the news on, in batches.
- **Every follower's call had its own quorum read**, up to four times a second. A read that began after the call arrived is as good, so
  they share one, and volunteers' changes are published once a second. Planners stop offering a silent relay before it is dropped, so
  the later snapshot costs no circuit.
- **Instances of one endpoint each swept the world**, and timed each other's links. They now share one instance's work.
- **Findings were sent every 500 ms whether or not the last had been answered**, and each call retried for 10 s. That is what kept a
  slow directory down: one start logged 60,000 failed reports.

At 6,000 relays nothing was gained overall: the savings paid for anchors [confirming their places](moved-anchors.md). Two thirds
of what is left is challenges and answers, 4,600 pairs a second at first and 2,900 later. Watching a quarter less often, with a quicker
second try, would find a dead relay as soon. It was not built, since it would save about a tenth of a core in 32 and give the planners older loads.

Each endpoint still holds the whole roster. Asking the directory at each handshake would put it on every circuit's path.

## The directory's memory

Three replicas grew by half in an hour. Their state is a few hundred kilobytes, so old Raft entries and the allocator were suspected. With
the entries bounded and a quarter of the snapshots, 20 minutes of fast churn (200 relays, four changes a second) still took them from 49 to 93 MiB.

The curves gave it away. Growth stopped at 17 minutes with one call a second from each follower, and at 9 minutes with two, in the planners
as well: always after 1,024 calls. QUIC keeps a finished stream's buffers for a later one, in each of the connection's 1,024 slots in turn. The directory
now allows 32 calls at once on a connection. Followers also kept 4,096 old heads each, which showed as growth of the landmarks; they keep 512.

In the same world, minute by minute, the three then held 26, 27, 28, 29, 30, 30, 30, 30, 31, 31 and 31 MiB. The allocator's slack was bounded
between the two runs, which may account for some of the lower start.
