# A lasting sample of those who have seen her address

## The problem

The manual said that spoiling her circuits does not lead a client to fresh entries, and its test had each circuit work for a while first. A new test spoiled 200 circuits in a row, among 100 volunteers.
It showed her address to about 80 of them. An entry became a guard only once a circuit passed its probes, so a hop that spoiled the probes got a fresh entry nearly every time. And three more failures always bought another guard.

## The rule

Her home keeps, for each goal, the volunteers who have seen her address. After three entries she takes a stranger only if a new plan has no route by one of those with as much slack, or when a run of failures reaches 9, 18, 36 and so on.
The planner takes her scouts from the same list, where it has one in the area.

| Entries after 200 spoiled circuits, on two seeds | Spoiled in the probes | Spoiled later |
|---|---|---|
| Before | 79 to 83 | 42 and 49 |
| An entry that fails becomes a guard too, if there is room | 66 to 71 | 42 and 49 |
| The sample alone | 26 to 31 | 8 |
| **Both** | 8 | 8 |

The sample alone leaks because a plan has routes only by her guards, and she had none.
The test also found a fault of the rule: an entry of the sample that was no guard got no strikes, so it could be drawn again and again. The entry that has just failed now counts a little worse. The simulator's runs below were made before that.

## In the simulator

Each pair is before and after, from one run each. Entries include those of bootstrap circuits. The rule's variants were compared on `hostile`, and the first of them on the other worlds too.

| World and scale | Proved, % of offers | Entries: mean | 99th percentile | All who saw her: mean | 99th percentile |
|---|---|---|---|---|---|
| `fenwater-internet` 0.05, 60 s | 21.6, 21.5 | 1.83, 1.83 | 5, 5 | 11.5, 11.5 | 55, 55 |
| `fenwater-internet` 0.1, 600 s | 23.7, 23.9 | 2.30, 2.29 | 7, 6 | 13.4, 13.0 | 76, 67 |
| `surge` 0.03 | 59.2, 59.4 | 2.71, 2.59 | 9, 8 | 4.2, 4.1 | 18, 18 |
| `deaths` 0.03 | 62.9, 62.8 | 2.43, 2.41 | 7, 6 | 4.6, 4.5 | 20, 19 |
| `hostile` 0.03, seed 7 | 67.4, 66.6 | 3.84, 3.60 | 9, 7 | 6.8, 6.7 | 25, 24 |
| Seed 8 | 65.8, 66.1 | 4.28, 3.95 | 10, 8 | 6.8, 6.5 | 23, 23 |
| Seed 9 | 68.0, 67.8 | 3.82, 3.58 | 9, 7 | 6.7, 6.5 | 22, 21 |

So it costs nothing that these runs can show, and an ordinary client gains little: what it bounds is an attack. My wrong guess was that repeated refusals spread her address. Nearly all of that comes from her first pings.
One client of 3,000 in the long run still had 44 entries, where the worst had 33 before. I did not trace her. In an earlier variant the worst had used dozens of entries just after a round of pings.

## Passed over

| Option | Why not |
|---|---|
| A hard limit on the sample, as in Tor | Her first link decides whether she proves. A full sample would lock out one who travels with no town, and three hostile guards would hold her for good. Not built. |
| A known entry before a stranger with more slack | It changed no count in two worlds. |
| A known entry before a stranger while she still has openings | On `hostile` it cost about a point more (65.4, 65.0 and 67.0), for the same number of entries. |
| No pings before a refusal | Pings are the only measure of her first link, so a wrong town would refuse her for good. The leak stays, and is listed. |

Bootstrap circuits and the roll call draw from her contacts, which are a list apart.
