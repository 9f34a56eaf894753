# A network that kept itself slow

**Problem.** `fenwater` at scale 1 proved 2,080 round trips a second on a 32-core machine, where scale 0.8 proved 17,271. The
wire carried 477,000 packets a second, and 6% of them were payload. A little CPU delay made circuits fail, their clients built
and probed others, and that was the delay. The state sustained itself.

The client already backed off, from 50 ms to 20 s. But nine failures passed before a wait reached 3 s, any circuit that passed
its probes reset the count, and a client that had done well got sixteen short waits, which at the onset is every client.

**Options.**

| | Scale 1, one run each | |
|---|---|---|
| Back-off alone | 2,080 a second; 6% payload | |
| More threads and pinned cores in the lab | Moved the collapse from scale 0.4 to between 0.8 and 1 | Kept, but the loop remains |
| Drop a circuit at its first late probe | Not built | One scheduling hiccup would cost a lone reporter her circuit |
| **A budget that time and proofs pay off** | 8,931 a second and rising after a 15 s warm-up; 19,669 after 50 s, with link-time optimisation too | Chosen |

The budget bounds set-up traffic by goodput: a client that proves can afford to rebuild, and one that does not builds a circuit
every 26 s. Away from overload it changed little. At scale 0.1, with and without it, `fenwater` proved 87.6% and 87.5% of the
ceiling on one seed, and 85.8% and 89.0% on another, on different machines; the stretched world proved 86.0% and 85.7%.

It did hurt `surge` at first: the story's share fell from 69% to between 53% and 64%, and its worst ten seconds from 60% of what the relays could
carry to between 26% and 37%. Clients were paying for circuits that full relays had turned away, which cost the network almost nothing.
With those refunded, two runs gave 69% and 58 to 62%, as without the budget.

## One back-off for three

That left three waits on top of each other: the back-off, the budget, and the session's pause after circuits that lost their payload.
They shared one idea, that a brief success must not clear the record. So there is now one count of doublings, in two parts: what the
search cost, which a circuit's acceptance clears, and strain, which only good service works off. Time alone works off nothing after a
circuit that lost its payload, or a reporter who sends once a minute would never be paused.

On `fenwater` at scale 0.25 on 8 cores, from cold, when that was just beyond the machine: 40% of the ceiling and 4,797 a second after a
minute, against 29% and 3,188 with the three (one run each, and the second lost more time to other tenants). Once the wire and the ends were
faster, the same world proved 5,459 a second in its first four seconds and about 5,800 from then on.

Well beyond the machine it still collapses. At scale 0.33 on 8 cores the rate fell to nothing for 20 to 40 s, and the run proved 9% of the
ceiling. The wire ran 0.4 s late, so circuits broke, and 3,000 bootstrap circuits a second were dialled, each with its repeats. Capping the
dialler's wait at 30 s and not 5 gave 11%; with much longer waits for a second late or broken circuit too, 10% and 16%. Neither was kept, since
both slow a lone reporter's recovery. Relays admit by their uplink, and nothing admits by CPU, which is what ran out.

# Between hosts

The first run of scale 1 on six 8-core hosts had a median reply overhead of 35 ms, and the guess was that one datagram for each
packet had saturated the links between them. Packets now wait up to 4 ms for company, inside their own delay, and the receiving
wire holds them for the rest on a clock offset that can only err late. On the same six hosts that changed nothing: the cause was the
collapse above. On twelve hosts the run held, at 5.3 ms. What bundling gains there was not measured on its own.

At ten times the load the rate fell by more than half for about ten seconds after a replica host was destroyed, and then came back.
Saving paused for only 1.3 s, and the loss was in refusals after failed probes. That build had no budget yet.

# The hour

At scale 1 on 32 cores, the loss of both leaders and 5% of the relays cost 3 s when it came 30 s into a run. In the full hour the same fault took the rate from 22,500 a second
to 200 within six seconds, and it stayed under 19,500 for 45 s. The wire's mean lateness over the whole hour was 1.9 ms, against some 0.02 ms in short runs, so it was very late then. Anchors logged 92 times in those two
minutes that they could not confirm their places, and six times in the rest of the hour.

Which came first is not known. One guess is that the clients of 300 dead relays rebuild at once and fill the lanes, and that lapsed anchors then break the circuits that were left. Another is that after
half an hour of proofs every client has earned its shortest waits. Neither has been tested. The lab also runs replicas at the lowest priority, which may be why saving paused for 3.1 s.

The first guess was near the truth: see [lulls](lulls.md).
