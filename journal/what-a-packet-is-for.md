# What each packet is for, and what a circuit costs

**Problem.** A Proved round trip takes 12.6 packets, of which about 8.5 are payload. At twice the load the relays' cores fill at about 34,000 a second, and the aim is 40,000. Which packets are not needed?

**Outcome.** Hardly any, while receipts are told of within 2 s. A hop's handshake is 11% cheaper, and a steady round trip costs what it did. **The aim of 40,000 is not met, and fewer packets alone cannot meet it.**
[The patch](what-a-packet-is-for.patch) has the counters, and the quicker search of the borders that was dropped.

The machine was shared with compilers, and its host took up to a third of the cores. Three runs of real processes, at scales 0.06 to 0.375, never left their start. So the counts are the simulator's, and no rate was measured here.

## The count

`peak`, `peak-echo` and `peak-double` at scale 0.1, on seed 7 and Tor's sites, before this round's changes to the limit, the start and repair. Each ran once, and the last had a machine of 48,000 packets a second.
The figures are packets for each round trip sent. A cell with several messages counts for the one that most likely made it leave.

| Cause | Calm | Half on `echo` | Twice the load | Could it go? |
|---|---|---|---|---|
| Payload | 8.54 | 8.53 | 8.42 | No |
| Runs of claims | 0.83 | 0.84 | 0.60 | With the next row, about 0.15 |
| Saved notices | 0.83 | 0.85 | 0.64 | |
| Questions under `echo`, and their answers | 0.85 | 3.54 | 0.83 | A sixth, if verdicts came later |
| Probes and pings | 0.33 | 0.35 | 0.84 | They follow starts and late round trips |
| Leases alone | 0.17 | 0.20 | 0.15 | Idle and refused clients have no cell to ride on |
| Plans | 0.14 | 0.16 | 0.23 | They follow starts and late round trips |
| Queries after late replies | 0.15 | 0.13 | 0.15 | They are how a loss is found |
| Set-up | 0.09 | 0.10 | 0.15 | |

[At full size](where-the-time-goes.md#packets-by-cause) the survey and the calls among nodes each add about 0.37.

**Claims and notices.** A model had Poisson senders at that world's rates, a way of 120 ms, and 150 ms for the log. For each rate it sought the best time from which claims ride, and the best at which they leave alone.

| A signature counts as | Packets | Signatures |
|---|---|---|
| The rule as it is | 1.46 | 0.31 |
| Half a cell | 1.42 | 0.32 |
| A fifth of a cell | 1.35 | 0.37 |
| Nothing | 1.30 | 0.72 |

So the best such rule saves about 1% of the packets, and the log would check over twice the signatures. That bears out [the earlier model](one-schedule.md#the-roofline), and the rule stays.

**`echo`.** Nearly every first anchor is now the second relay. A round trip needs a question, its cue and a question after the reply, which is 6 packets, and takes about 7.
The seventh is the last answer, for a sender who has no next cue within 0.9 s. A longer wait would delay the verdict that stops a circuit.
In the simulator this row proves 97% of a calm day, so what it loses on real processes is the machine's.

**A wrong guess.** Queries were as many as messages of several cells, so I took them for a timer that was too short. In worlds of only 1.5, 3, 4, 20 or 60 kB messages, at most 3 in 100 drew one.
Over half of the calm world's late replies were one heavy sender's.

## One circuit

The least of 3,000 tries, in µs, in the development profile. Two more runs were within 9%, and gave the same ratio. *Before* is the new code, made to work out the hop's key each time.

| | Before | After | Its X25519 alone |
|---|---|---|---|
| A hop's handshake | 79.0 | **70.1** | 62.8 |
| The client's side of it | 71.2 | 71.2 | 62.8 |
| Checking her hello | 30.8 | 30.8 | |
| Four hops and the hello | 632 | **596** | 502 |

`snow` is given a hop's static key as a secret, so each handshake worked out its public half again. A node now makes its two key pairs once.
By calculation, an anchor's answer to another's challenge gains the same 8 µs, of about 36. What is left is 16 agreements and 8 new keys, which only a weaker handshake could lessen.

## A start's other costs

In a simulated start in one instant, with every relay and a fifteenth of the clients, searches of the borders were 15% of the clients' samples and 29% of the planners'.
Asking whether a contact lies in her regions was 9 of those 15 points, and about 17% of real clients that kept dialling.

| `Regions::touches`, for 6,000 sites and six policies | µs |
|---|---|
| As it is, best first | 2.5 |
| Depth first, with no heap | 1.9 |
| And with chords in place of angles, but for close calls | 1.1 |

All gave the same count of sites. It would save about 5% of a starting client, and was dropped: that is too little for a second search in the trusted code.

## A steady client

Callgrind counts 122,000 instructions a round trip in `a_steady_load`, against 119,000 [when it was last counted](the-clients-cost.md). Signing is 30% of them, and sealing cells 17%.
In a profile of the simulator's calm day, no function of the product but AES-GCM had 4% of the samples. Nothing there was worth changing.

## The directory's 14%

Each anchor now reads each replica's clock every second, so that it finds out if its own has stood still. A world with 91 anchors therefore has 273 more calls a second.
0.9.0 and main ran side by side on it, three times, for 20 s each:

| All three replicas | 0.9.0 | Main |
|---|---|---|
| Datagrams sent a second | 788; 820; 740 | 1,158; 1,253; 1,171 |
| CPU-seconds | 7.8; 6.8; 5.8 | 9.0; 8.2; 7.7 |

That is 1.4 to 1.6 datagrams for each new call, and followers rose as the leader did. One is the reply, and a fifth is QUIC's word that more calls may come. The rest was not traced, and no build ran without those calls.
At full size the cost is 0.06 of a core, or 2.5 µs a round trip. It stays, since fewer rounds would let a woken anchor work on for longer.

## What stands in the way

At 32,000 a second [the relays' cores](where-the-time-goes.md#packets-by-cause) carried 395,000 cells with one core of 14 to spare, so they hold about 425,000. For 40,000, that leaves 10.6 packets each.
Payload took 9.1 for each one in time. Claims, notices and questions take 2.1 more at that load, with no probe, lease or plan at all.

So a hop must get cheaper too, by at least 5%, and by 15% if the other control cells stay. More than half of a hop is the lab's Earth, and a relay's own code is about a quarter.
[Fetching ahead, huge pages and link-time optimisation](fetching-ahead.md) have all failed to lower that, so the release profile is unchanged. Touching fewer pages in a relay's loop has not been tried.
