# What a repair costs

**Problem.** When a fifth of the relays left at once, the rate fell from 24,700 a second to 4,900 for 5 s. Nobody had traced it.

**Decision.** A repair sends fewer packets, puts off what is not needed at once, and no longer waits on silent circuits. A late circuit that nothing waits for is probed only after a second.
**The aim of 80% is missed.** One full-size run, before that last change, had 14,500 from about 22,000.

## Method

`what-a-repair-costs.patch` prints each step of every simulated client, and has a switch for each change. Its machine weighs a set-up packet as three and a plan as fifteen, takes a quarter of the survey's, and forgives 3 ms of backlog.
The worlds are at scale 0.04 with Tor's relays. The *full machine* carries about 1.5 times a calm day's load. Each figure is one run, and runs that should be alike differ by 0.1 in the worst 5 s.

## The cause

With no limit to the machine, the worst 5 s keep 0.88 of the rate on seed 3. So the deaths themselves cost little. But half of all circuits and standbys die, and busy clients find that out within half a second.
For about a second the load is 1.5 to 1.8 times a calm day's. The queue spoils everybody's round trips, each of which calls for a ping, two probes, a claim and an all-clear. Then endpoints advise a limit.

I had expected the roll call, which no budget pays for. It was under 2% of the extra packets, and was left as it is. These were the large parts:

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

ROWS

## What stands in the way

- **Even the floor does not fit.** On seed 3 about 130 clients find a dead relay in half a second. At 26 to 34 packets each, that is over half a calm day's load again, on a machine that has room for half.
  Only a random wait before every repair would spread it, and a client cannot tell a lone death from an exodus. That would hold offers for longer after each lone death, and was not built.
- **A burst is as it was.** Its first half second of payload fills the machine before any answer can show a queue.
- **A client who loses all her entries at once still waits 2 to 3 s**, for a dial, a plan and a circuit.
