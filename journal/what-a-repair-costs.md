# What a repair costs

**Problem.** When a fifth of the relays left at once, the rate fell from 24,700 a second to 4,900 for 5 s. Nobody had traced it.

**Decision.** A repair sends fewer packets, puts off what is not needed at once, and no longer waits on silent circuits. A late circuit that nothing waits for is probed only after a second.
**The aim of 80% is missed.** One full-size run, before that last change, had 14,500 from about 22,000. That run was still leaving its start. The simulator showed no slower start.

## Method

`what-a-repair-costs.patch` prints each step of every simulated client, and has a switch for each change. Its machine weighs a set-up packet as three and a plan as fifteen, takes a quarter of the survey's, and forgives 3 ms of backlog.
The worlds are at scale 0.04 with Tor's relays. The *full machine* carries about 1.5 times a calm day's load. All are from before the changes to the advised limit and the start. Each figure is one run, and runs that should be alike differ by 0.1 in the worst 5 s.

## The cause

With no limit to the machine, the worst 5 s keep 0.88 of the rate on seed 3. So the deaths themselves cost little. But half of all circuits and standbys die, and busy clients find that out within half a second.
By an estimate from the traced steps, for about a second the load is 1.5 to 1.8 times a calm day's. The queue spoils everybody's round trips, each of which calls for a ping, two probes, a claim and an all-clear. Then endpoints advise a limit.

I had expected the roll call, which no budget pays for. It was about 3% of the extra packets, and was left as it is. These were the large parts:

| What | Why it was waste |
|---|---|
| Every relay was pinged three or four times | Those before the dead one had answered the first time |
| A new standby was built at once, with pings of every hop | It fell in the peak, and half of them met another dead relay |
| Plans and leases were asked for by the silent circuit | That used up what a dial needed, and ended in a false `NoPlanner` |
| After each dial she pinged her nearest relays, to see if she had moved | They were often the dead ones, so that took a second, and then a new plan |
| A drawn entry that had not answered its challenge was built through | It took a second to fail, several times in a row if a site was lost |

## The floor

For a client with a standby that works, on three relays: the lost message takes 2 packets, a ping of her entry 2, the standby's probe 8, the message again 8, the claim's notice 4 and the close 2. That is 26.
`a_death_costs_a_few_cells…` counts all packets of the second after that message: **90 before, and 52 now**. Without a standby, a create and its answer add 8.

## What each change gave

Each row has that change alone, on seed 4 with no limit to the machine. The counts are the extra packets of the 10 s after the deaths. One upload moves the cells by thousands, and one heavy sender sets the p99 of holds.

| | Cells | Set-up | Held at p99, in ms |
|---|---|---|---|
| Before | 14,801 | 3,785 | 1,794 |
| Only relays that have not answered are pinged | 13,499 | 3,620 | 465 |
| The standby is put off, and no hop of a replacement is pinged | 11,124 | 2,997 | 6,750 |
| Nothing is asked by a silent circuit | 14,363 | 3,278 | 2,785 |
| A silent entry is given up unbuilt, and any answer ends her caution and spares a dial | 14,421 | 3,516 | 270 |
| No pings to see if she has moved, unless she is refused and heard nothing | 14,410 | 3,888 | 3,424 |
| All, and the settling below | 3,560 | 2,334 | 6,423 |

Both holds of over 6 s have the standby put off. A busy client can then lack one when her next circuit fails. On the full machine the holds were shorter than before on all four seeds.

| The full machine, seeds 2 to 5 | Worst 5 s, over the rate before | The 15 s after the deaths |
|---|---|---|
| Before | 0.46, 0.63, 0.58, 0.43 | 0.60, 0.82, 0.78, 0.51 |
| With those changes | 0.44, 0.55, 0.69, 0.29 | 0.63, 0.81, 0.83, 0.55 |
| **And a late circuit settles for a second** | 0.56, 0.65, 0.77, 0.30 | 0.71, 0.85, 0.88, 0.55 |
| And the standby is probed only after the second probe | 0.57, 0.62, 0.82, 0.27 | 0.71, 0.84, 0.88, 0.55 |

So on this machine cheaper repair alone gained little, and seed 5 lost: many there lose all their entries, and now dial sooner and together.
The last row was dropped, since it took a burst's worst 5 s from 0.33 to 0.11. Settling left that as it was, at 0.33 against 0.31.
Having a standby's lease ride on its first probe was dropped too. It saved one cell for each circuit, and failed three seeded tests.

On new seeds, `deaths` held offers for 151 ms at p99 against 1,409 without settling, and for 78 against 79 on measured pings. A lost site kept 0.92 against 0.93, without settling, and held offers for 255 ms against 144.

## What stands in the way

- **Even the floor does not fit.** On seed 3 over 100 clients find a dead relay in half a second. At 26 to 34 packets each, that is about half a calm day's load again, on a machine that has room for half.
  Only a random wait before every repair would spread it, and a client cannot tell a lone death from an exodus. That would hold offers for longer after each lone death, and was not built.
- **A burst is as it was.** Its first half second of payload fills the machine before any answer can show a queue.
- **A client who loses all her entries at once still waits 2 to 3 s**, for a dial, a plan and a circuit.
