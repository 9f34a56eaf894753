# Before and after a refusal

A reporter learned that she could not prove only when she had arrived. She then had no way to send, and the operator never heard of it.
[Any bureau](any-bureau.md) is now the default, which proves 57% of offers on measured delays where the named one proves 32%.

## A forecast has no pings

It must guess her first link. `planning shares` sets each client's forecast beside what her plans then prove on the true links, with idle relays. Seed 7, 3,000 clients:

| A link that nobody has timed is taken to be | Wrongly yes | Wrongly no |
|---|---|---|
| As fast as the best fifth, as for a refusal's advice | 4.4% | 0.3% |
| 15% of the way from there to the slow side | 3.6% | 0.5% |
| 30% of the way | 3.7% | 0.7% |
| Half of the way, which I chose | 2.3% | 1.5% |

On seed 41 it agrees for 95.4% of clients, 95.5% with 128 landmarks, and 97.2% in `fenwater`. On whether any bureau will do, it agrees for only 93.1%.
The forecast's three kinds of connection are the lab's own, so real ones will agree less.

## Counting the refused without naming them

A planner never sees a reporter's key, and one reporter asks again and again. So a count of requests cannot tell one person from fifty.
The endpoint now adds one of 64 numbers, drawn from her key and her policy. Five different numbers mean at least five reporters, and the share of numbers seen gives an estimate.

The groups never leave the planner. Small ones are left out of the sums too, since a well-chosen list of sites would show where one is.
That is costly. With 30,000 clients and named bureaus, 3,297 refused clients were weighed and 15,189 withheld. Weighing 256 sites took 3.7 s.
Coarser groups would withhold fewer, but a few hundred kilometres decide whether a landmark helps.

## The lab's 128 landmarks

`admin advise` weighs one site at a time, on a fifth of the demand. So the second 64 came from `planning sites --keep 64 --add 64`, on seeds 1 to 3 with every link known. The first 64 stayed, so that earlier figures still compare.
Its first five were Paris, Berlin, Nouakchott, Accra and Tel Aviv. The advice, on seed 41, named Mombasa, Accra, Paris, Tel Aviv and Bangkok.

The search promised 42% on its own seeds, and the simulator proves 37.5% on seed 41. All seeds share one set of measured pings, so the sites are fitted to it.
Never-twice gained most, from 25% to 43%. The first 64 have no landmark in Paris or Berlin, where two bureaus are.

## Before there is a network

`advise --reporters FILE` puts the operator's own list in place of the refused, and an empty map in place of the planners'. The weighing is the same code.
Without relays no site serves anyone, so each site is given volunteers, and it cannot say where those are most wanted. It chooses one addition at a time, so it leaves out never-twice, which needs several at once.
With 30 sites and eight choices it took 1.1 s for 30 groups, and 4.4 s for 2,000, in a development build on a busy machine. Its choices were not compared with those of `planning sites`.
At its limits, 256 sites and 2,000 groups, it took 5 s of a core, and 60 s with five choices.

An independent check built what it chose in the simulator: three draws of 23 groups, 16 sites with five volunteers each, and up to eight choices. A group counted as served if over 80% of its messages were Proved.

| Delays | Groups that it called served, and that were | That it did not, and that were |
|---|---|---|
| The default, up to 1.15 times fibre's | 62 of 62 | 0 of 7 |
| Measured pings | 47 of 62 | 0 of 7 |

Fourteen of the fifteen misses were refused outright. It counts a group alike however little it has to spare, which is the likely cause, and was not shown.

## Sending anyway

A circuit for this could have had terms that any time meets. I kept such terms from existing. The prover marks the circuit, and each of its claims has a reason and no times, so no log or auditor can judge it Proved.

At first only `send` had the option, and it then proved no country. [Waivers](waivers.md) have replaced that.
