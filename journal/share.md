# Where the ceiling's last tenth goes

This is of one RTT for the whole circuit; [staged-search.md](staged-search.md) has what came after.

**Problem.** `fenwater` proved 86% to 88% of [the ceiling](../docs/internals/report.md#the-ceilings), and the aim is 92%. Nobody knew how much of the gap could be closed.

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
| More landmarks | The lab's worlds have 64. Other sites were tried later: see below. |
| Landmarks time their own legs, so that each leg pays only for its own bends | It could pass the ceiling, but it is another inequality and another receipt |
| A smaller disc for the client, worth up to 0.14 ms | It says more of where she is |
| A count of Unproved round trips that fades | P6 says that they add up. So a busy client at the margin uses up its few circuits, and a long run proves less than a short one. |

## Choosing the sites

The 64 cities had been picked by hand. `planning -- sites` finds each client's slack through every one or two of 265 cities, over the true links, and moves one landmark
at a time while more load would prove. The first twelve stayed, so that short worlds did not change. All searches used seeds 1 to 20. The lists were compared in
rehearsals of seeds 21 to 24 at scale 1, with 8,000 clients and `--late-us 50`. The ceiling is a sample there, so one run's share varies by 0.3.

| The search favours | Proved, of offered | The ceiling, of offered | Proved, of the ceiling |
|---|---|---|---|
| None: by hand | 69.2 | 76.7 | 90.2 |
| The number Proved | 70.5 | 77.8 | 90.6 |
| **Clients whom the volunteers' own places could serve (`--remote-weight 0.2`)** | 70.5 | 77.4 | 91.0 |
| The same, asking the judge who those are (a throwaway) | 70.3 | 77.4 | 90.9 |
| The same as the third, with stretched and pinged worlds too | 70.5 | 77.5 | 91.0 |

The third was kept: ten worlds at scale 1 and three at 0.1, with `--keep 12 --clients 2000`. It moves 26 sites, mostly from central Europe and the Americas to Africa, Asia and
the Atlantic coast. The second row proved no more, even with Khartoum, Niamey and N'Djamena, which were then struck off as doubtful places to rent a server. No host was
checked for any city.

**Wrong guess.** That better sites would win back the three points of volunteers as waypoints. A new site raises the ceiling too, and the last dozen moves won 0.01 to 0.02 each,
so 64 sites have little more to give. On stretched links the ceiling rose faster than the proofs did.

Anchors witness each other's places, so that was measured again. Of 536 moves each of 200, 500, 1,000 and 1,500 km, 50%, 4%, one and none went unseen, where it had been 51%, 6%, none and none.
For the fifteen bureaus alone, 35 of 480 moves of 200 to 700 km did, where it had been 33.

## Long runs, and two misread pings

Over 1,200 s the rehearsal loses one to two points. Traces of the clients who lost most showed these:

| Cause | Change | Effect |
|---|---|---|
| The planner did not know what a session had stopped, and offered it again | The client names such circuits. One with credit also pings again after two failures. | +0.3 and +0.5 over 1,200 s on seeds 22 and 21. On new seeds the fall went from 1.4 and 1.9 to 1.2 and 1.9, which is within the noise. |
| A remote client has only a few volunteers in reach, and truly uses up their triples | None. P6 forbids rebuilding them. | Most of the fall |
| A liar's lateness was taken off the client's ping to it, which promised its neighbours a fast link | At most 0.3 ms is taken off, and the least late relay of an area is pinged | About +0.1, within the noise; a test shows the fault |
| One slow link was taken for a last mile of 60 ms, so nothing else was pinged | It takes three areas | +1.2 on real pings, on four seeds |

Not kept: no strain for stopping a tight circuit (+0.15, and it weakens the back-off), and a luckier outlook for scouting (within the noise). Anchors' radii of 100 m in place of 1 km
would add 0.03 to 0.04 ms, or about 0.1 by the rule of three points a millisecond. That was not run, since the lab should keep the operator's default.

## With the new sites, on new seeds

Real processes at scale 0.1 for 40 s, one run each, on 8 quiet virtual cores. The later build also has other work of the same day. None had a false proof or a lost receipt.

| `fenwater`, seed | 201 | 202 | 203 | 204 | 205 | 206 | 207 | 208 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| Before, of the ceiling | 89.5 | 91.4 | 90.8 | 90.3 | 90.2 | 90.3 | 91.4 | 91.8 | 90.7 |
| Its ceiling, of offered | 74.6 | 73.8 | 76.6 | 74.8 | 78.7 | 77.0 | 74.1 | 76.2 | 75.7 |
| **After, of the ceiling** | 90.9 | 91.3 | 91.0 | 91.1 | 90.5 | 91.8 | 92.4 | 91.2 | 91.3 |
| Its ceiling, of offered | 76.1 | 75.7 | 77.6 | 75.0 | 79.6 | 77.8 | 75.3 | 77.4 | 76.8 |

So 2% more round trips prove, and the aim of 92% is still missed on seven of eight. Rehearsed at scale 1, seeds 201 to 204 went from 89.9% to 90.8%. On seeds 201 to 203 `fenwater-stretched` went from
92.8% of a ceiling of 39.2% to 89.0% of 41.9%, and `fenwater-pings` now has 90.1% of 33.1%.

At scale 1 a perfect planner now reaches about 94%, and 91% with 1 ms to spare. The three points between are clients whose round trips would fail a sixth to a half of the time. Serving some
means sending more payload unproved where a session paused. That came next.

## Serving the margin

Each client's outcome was set beside the slack of her best true circuit. In a real run at scale 1 on seed 11, those with any slack lost 3.0 points: 2.3 under 1 ms, 0.3 up to 2 ms,
and 0.5 above that. Most of it was refusals, since a stopped circuit counted as a sign of congestion or of a diverter, and a busy client with 0.6 ms stops one every few seconds.

The rows are rehearsals of the default `fenwater` at scale 1, as the mean of seeds 11 to 14, with only the clients whose best slack is from −0.6 to 3 ms. They hold 11.6 points. Playing
all the others too changed nothing. Runs of one setting differ by about 0.05.

| Change | Points Proved | Unproved | |
|---|---|---|---|
| None, with `--late-us 30` | 6.68 | 0.51 | |
| A miss of under 2 ms costs a third of the strain, and a quarter as much toward a pause | 7.05 | 0.69 | |
| And less again, and a circuit is used if half its probes are in time | 7.25 | 0.90 | Kept |
| That, with no jitter in the survey; nor in any ping | 7.26; 7.17 | 0.89; 0.81 | So better estimates are worth nothing |
| **What was kept, with `--late-us 20`, plans down to no slack, and the liars mended (below)** | 7.71 | 0.90 | It was 7.07 and 0.49 with only the liars mended |
| Circuits whose probes are 0.2 ms worse still | 7.77 | 1.01 | More than half of that payload fails |
| Half the back-off after a failed trial | 7.77 | 0.97 | A fifth more circuits |
| Scouting for any slack at all; bolder gambles | 7.74; 7.70 | | |

The price is that these clients see Unproved round trips where they saw refusals, and that the network builds a third more circuits. A miss is forgiven only if the circuit's own probes
left under 2 ms, it missed by under 2 ms, and the circuit proved something. Forgiving every narrow miss rehearsed no better, and would let a relay that grazes a border do so on circuit after circuit.
A real detour takes at least 5.6% longer than the limit, so past a limit of 36 ms it is never narrow.

The rehearsal hid another price. Offers wait while the next circuit is built and tried, which took five RTTs, and 0.4% of all offers now did so, where 0.1% had. So after such a circuit, one probe
in time is enough. Two real runs then had 0.2% and 0.4%, and shorter waits were not measured apart.

What is left is mostly P6. A circuit with two landmarks has one volunteer, and in Africa and central Asia there are often fewer than ten to choose from. A busy client uses them up within a minute.

**A liar could close a city.** Clients in Sanaa, Caracas and Yangon were refused with 6 ms to spare, and never asked to ping. In each case a hostile relay claimed to be in that city, where there was no other
volunteer. It answered every surveyor slowly, and planners kept those times as the city's links for half an hour, even after it was dropped. Now a slow time to a volunteer leaves the hopeful outlooks as
they were, and times between anchors outrank it. That won 0.1, which was all that removing every liar won.

**The sites again.** Freeing the first twelve too, on sixteen worlds, found ten moves worth 0.17% of the load together, on the worlds that it had fitted. They were not made.

On new seeds at scale 1, with [the third border set](borders.md#the-third-set) and [a less late wire](lateness.md) as well, nine runs averaged 92.4% where three of 0.2.0 averaged 90.9%. The number Proved rose by 1.3% in the two quiet pairs.
The Unproved went from 0.7% of those sent to 1.2%. One world's ceiling came out between 774,912 and 781,978 in five runs, so a single run cannot tell 92% from 91.6%.
