# Where the ceiling's last tenth goes

**Problem.** `fenwater` proved 86% to 88% of [the ceiling](../docs/judge.md#the-ceiling), and the aim is 92%. Nobody knew how much of the gap could be closed.

## The account

A search over the true links found each client's best circuit under ever more of the product's rules. Its last step is kept, as the closing lines of
`planning -- rehearse`. The figures are points of the ceiling, weighted by load, for the first release. Scale 1 is a sample of 8,000 clients.

| Lost because | Scale 0.1, seed 7 | Seed 8 | Scale 1, seed 7 |
|---|---|---|---|
| The ceiling takes volunteers as waypoints, and uses hostile ones | 2.0 | 1.6 | 3.0 |
| Discs and the sphere; for never-twice, regions too | 1.4 | 1.8 | 2.1 |
| Never-once regions hold claims, territories, sea and whole cells | 1.3 | 1.2 | 1.4 |
| A circuit keeps one volunteer | 0.4 | 1.1 | 0.1 |
| **So a planner who knew every link could reach** | **94.9** | **94.3** | **93.3** |
| of which have under 1 ms of slack | 4.0 | 2.8 | 2.8 |

Never-once is three quarters of the ceiling and four fifths of that loss; never-twice loses 0.4 to 1.0, and both together 0.3 to 0.8.
Jitter alone varies a round trip by 0.6 ms, so a circuit with under about 0.3 ms of slack fails a third of the time, and a session pauses on those. Each
millisecond that hosts add then costs three points. On seed 7 with 0.8 ms added, the first release lost 2.2 more points among clients who had over 1.5 ms: links not
found, and circuits given up. Hijacks and hostile relays cost about 0.3.

Blinding the search to every link between two volunteers changed nothing (at most 0.1). The only unknown link that matters is the client's own.

## What was tried

Rehearsed at scale 0.1 for 40 s, as the mean of seeds 7 to 10, which are the ones tuned on. One seed varies by half a point between runs.

| Change | Effect | Kept |
|---|---|---|
| Scout for circuits with a landmark at either end too, ranked by the luck that they need; places of 1/16°; a last mile bounded from both sides | 88.6 to 90.2 with 0.8 ms added, together with the next row | Yes |
| Three landmarks in a circuit | About 1 point of that, mostly around Africa | No. The cooperative would carry a whole circuit, and Alibi promises to hide a reporter's address from it. |
| [A closer globe and finer cells](geometry.md#a-second-globe-and-finer-cells) | +0.6 | Yes |
| [Less open sea](borders.md#open-sea) | +0.1 to +0.3 | Yes |
| Up to sixteen tight circuits in a plan | Nothing on virtual time; with real processes, clients with 1 to 2 ms were refused 0.5 points where they had been 1.3, on a quieter run | Yes |
| Never gamble on unmeasured links | +0.1 to +0.4 in each of four worlds, and 7% to 16% fewer circuits | Only gambles that leave 1.2 ms. A new planner or a tiny network has few measured links. |
| Gamble on the median link, assume the 60th percentile, or scout under 4.5 ms | Nothing | No |
| One landmark with 6 ms before none with 3 ms; a top level of 16 ms; a trial that wants half the predicted slack | Not measured apart. It is for busy hosts, where probes came 2 to 4 ms late. Circuits with a landmark rose from 34% to 39%. | Yes |
| Take no slow link for a relay's own delay | See below | Yes |

Two faults showed only in single clients' traces. A session never returns to three relays that it has stopped, and the planner kept offering the same two
circuits, so a busy client was soon refused for good. And on real pings a remote landmark, whose links to its neighbours are all slow, was taken to add tens of
milliseconds itself. That ruled out the only entry for never-twice from much of Asia. Mending it raised one hard seed (21) from 79.6% to 84.1% with real
processes; the rehearsal gained less, from 80.6% to 80.9%, where the first release had 75.4%.

**Wrong guesses.** That finding fast links between relays mattered; and that a search which looks better on predictions is better: a prediction is the best
of many noisy figures, and real circuits near the limit came 0.1 to 0.5 ms slower on a quiet machine.

These changes made planning a third dearer (21.5 to 28.8 CPU-s on one machine), and four planners fell to 3.4 times one. A quarter of the work is a client's ways to the landmarks, which
its goals for other endpoints share, so goals now go to planners by disc and countries alone. Six runs then gave 3.3 to 4.1 times, 3.76 at the median.

## On new seeds

Scale 0.1 for 40 s, one run each, on 8 virtual cores that lost from 0.3% to 9% of their time to other tenants. All are shares of the ceiling.

| Seed | 31 | 32 | 33 | 34 | 35 | 36 | 55 | 57 |
|---|---|---|---|---|---|---|---|---|
| Any planner, with any slack at all | 93.5 | 93.6 | 93.9 | 95.8 | 90.3 | 93.2 | 95.8 | 94.4 |
| Any planner, with 0.5 ms | 92.0 | 92.6 | 92.9 | 93.7 | 88.2 | 91.1 | 94.9 | 93.1 |
| Rehearsed, with no lateness | 92.2 | 91.5 | 92.0 | 92.8 | 88.4 | 90.1 | 94.4 | 92.7 |
| **Real processes** | 90.6 | 89.7 | 91.3 | 91.0 | 86.3 | 88.4 | 93.3 | 91.5 |

The aim is missed on seven of the eight, and on seed 35 no planner could meet it. From 98.6% to 99.4% of what was sent proved. The first release proved 85.3% on
seed 55; part of that gain is the quicker wire and ends.

## What is left

With no lateness at all the rehearsal is within about two points of the perfect planner, and those are clients with under 0.5 ms of slack. Serving them would
send payload that fails half the time. At scale 1 on seed 11 the perfect planner itself reaches 92.5%, and 91.3% with 0.5 ms to spare.

More would need a change of design. None of these was built.

| Idea | Why not |
|---|---|
| More landmarks, or other sites | It changes the world that is measured, ceiling included |
| Landmarks time their own legs, so that each leg pays only for its own bends | It could pass the ceiling, but it is another inequality and another receipt |
| A smaller disc for the client, worth up to 0.14 ms | It says more of where she is |
| A count of Unproved round trips that fades | P6 says that they add up. So a busy client at the margin uses up its few circuits, and a long run proves less than a short one. |
