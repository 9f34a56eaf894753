# The client

## One core, and a driver for any number

The full network has 30,000 clients, and a lab with a process or a socket for each would measure the scheduler. So one
client is a state machine with no I/O, and a driver runs one or thousands on a socket and a thread. `alibi send` and
the lab run the same code, and the tests run it on virtual time against real relay and endpoint state machines: 30
seeds of 100 s of mixed faults take about a second.

A turn has two halves, each with its own reading of the clock. `advance` judges, counts, signs and builds; `transmit`
only seals and hands out cells. With one reading, a signature or a new circuit's geometry would sit inside the RTT of
whatever left in that turn. The split also gives the stop after `max_unproved` a single place: every count happens
before any cell of that turn is made, and the driver sends a turn's packets before it starts the next. Batching sends
across clients would save system calls, but a queued cell could then leave after its circuit's stop.

A turn learns its next deadline from the deadlines that it consults (`Turn::reached`), so there is no separate function
that lists timers and can forget one.

## When claims leave

A control message with a cell of its own costs four packets, and its answer four more, which doubles a round trip. The
limit is 2.5 s from reply to saved notice. A claim therefore waits for a data cell for up to 2.3 s less an RTT and a
commit, and tells the endpoint how much of that time the notice may still wait for a reply. A client that expects six
or more data cells in the time left lets its run grow, and otherwise takes the first cell.

Packets on all four links for each round trip, leases included, with Poisson arrivals on virtual time
(`cargo test -p alibi-client ride_on -- --nocapture`). Eight is the floor, and sending each claim at once is 16.

| Round trips a second | Packets a round trip | Claims a run |
|---|---|---|
| 0.1 | 16.32 | 1.00 |
| 1 | 9.86 | 1.02 |
| 20 | 8.02 | 26.0 |

Slow clients gain nothing, since no cell comes in time, but they are a small share of the load: in `fenwater`, clients
under 0.2 a second send 2% of the round trips, and clients over 2 a second send 56%. A lease request first rode on data
cells only. Letting it ride on runs of claims too took the slowest row from 16.97 to 16.32.

Someone waiting at a keyboard gets the other setting: claims leave as soon as no reply is outstanding, with the
session's closing count beside them.

## Where the driver's time goes

A profile of one driver with 1,500 clients (`fenwater` at scale 0.05, on a shared 32-core machine at a load of about
40) was flat: a third in the kernel, half of that in being woken, and the rest spread over cold caches, with no function
of ours above 3%. So the cuts were in turns and wake-ups. A time-out that a reply has put off no longer wakes the thread,
distant deadlines share a 4 ms grid, a refused offer costs no turn, and a circuit's anchors are compared once a lease.
In one pair of runs, with about 970 round trips sent a second, that took the driver from 0.310 to 0.289 cores and from
2,970 to 2,780 wake-ups a second. The gain is within this machine's drift; what remains is one wake-up for each offer
and each packet.

## A cold start

Six exchanges lie between a start and a saved receipt: the bootstrap circuit, lease and plan together, the payload
circuit, a probe (with the landmark's proof alongside), the payload, and the claim. Ten runs each of `alibi send` on an
empty data folder, against `alibi demo --keep`, whose service takes 300 ms: 0.44 to 0.57 s from Madrid to Paris (RTT 16
ms), and 1.67 to 1.69 s from Sydney by way of Santiago (RTT 243 ms). A cache made no difference, since the lease still
needs its exchange. Building straight from a cached plan and endpoint entry would save two exchanges. It was not built,
because the session's log shard would then be chosen before any lease had said how many there are.

## The store

Snapshot numbers must be durable before use, for thousands of clients at once, and `send` must work while `proxy` runs
on the same home. An embedded database would lock its file against the second program. Each program instead appends
checksummed commits to a file of its own, from a writer thread that gathers all clients' changes; at its start it reads
every file, and takes over those that nobody has locked. A torn or damaged file reads as an older one, which the lease
rules already have to survive. The writer thread was 1.4% of the driver's CPU samples, so nothing more was tried.

Claims that are not yet signed, at most 2.3 s of them, are in memory only. A killed client's session has no closing
count, and is never given one later: the restarted client cannot know how many round trips left, and a guessed count
would hide the gap from an editor.

That left a hole: a `send` killed before its only claim was written had put payload on the wire and nothing in the log,
so its story's audit passed. Three fixes were weighed. A count written ahead of use would be wrong when it came back
from an old disk. Closing idle sessions makes more first claims, and so widens the hole. What was built is a signed
closing with no count, made durable before a session's first payload, withdrawn by the true count, and otherwise sent
by the next start. It is true on any disk. For `send` its fsync overlaps the probe. A machine that never runs Alibi
again still leaves no trace.

## Wrong guesses

- **The pause.** At first a session paused only after circuits that passed their count. A relay that answers probes and
  then swallows payload breaks the circuit before the count is reached, and would have got a second of payload from
  every new circuit for ever. Any circuit that ends having lost payload and proved little now counts.
- **Dead relays.** The client first suspected a circuit when a round trip was spoiled. A dead relay spoils nothing:
  queries just go unanswered until the 30 s time-out. The virtual-time test found it. An unanswered query now holds
  payload and starts three probes, with pings that name the silent hop, and the circuit is replaced within 2 s.
- **A test of the stop** compared virtual times, and failed on a cell that left one turn before the count, in the same
  nanosecond. It now compares turns. With `ALIBI_PLANT=PayloadAfterCount`, three of the tests fail.
- **Suspends.** Comparing the raw and boot-time clocks over a position's whole life would take a day of 8% slew for a
  two-hour sleep. A running client compares them between turns, at most 30 s apart. Between commands, the monotonic and
  boot-time clocks are compared, since a daemon slews both alike.
