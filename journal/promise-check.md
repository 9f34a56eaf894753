# The independent promise check

The lab's judge was written beside the product, and SIGKILL does not test `fsync`. So [tools/promise-check](../tools/promise-check/README.md)
was written from the documents alone, and the replicas were run on machines whose power could be cut.

## What is promised

| Promise | How it was checked |
|---|---|
| P1: no Proved receipt is false | True routes against Natural Earth; a Proved message really reached the service |
| P2: a receipt's own fields prove it | The inequality again on WGS84; `verify` passes the export and fails a forged verdict |
| P3: saved survives a minority of lost disks, and a power loss of all | Each "saved" against the export and its Merkle path; each audit against the earlier ones |
| P4: no older snapshot, across restarts and old disks | Each client's snapshots in order; one hash for each number |
| P5: no proof on stale data, and a fresh read after each start | Lease ages; nothing arrives from a command begun while the directory has no majority |
| P6: payload stops once the count is passed | Each circuit's last payload against its counts |
| `send` exits 0 only if delivered, Proved and saved, never sends twice, and its words are true | What the TCP service received |
| A service gets whole messages only | Its record against what was sent; an endpoint killed while it writes |
| An unsaved receipt goes with the next command | Every message that arrived has a receipt in the end |
| A replica catches up before it answers, and a group comes back by itself | Waited for after every fault |
| Saving resumes within 2 s of a leader's death, and replies go on | Round trips sent after the death |

Not checked here: access control, privacy of logs, retention, backups, key changes, the proxy and files, alliances and a client's own areas.

## Results

All ran on AMD EPYC virtual machines. None of P1 to P6 broke.

| Run | Machines | Faults | Saved receipts | Lost, or an older snapshot |
|---|---|---|---|---|
| Split, 2,000 round trips sent a second | Three replica hosts of 2 cores, two others of 4 | 58 real power losses, 31 of them of all three hosts; 21 real partitions. For 17 of the losses, disks were held to 500 operations a second. | 1,440,134 | 0 |
| Nine `replicas` worlds of 420 s, with groups of three and of five | Two runs on each 4 cores, which overloaded them | 1,647 | 1,198,566 | 0 |
| `black_box.py`, seven runs | 4 or 8 cores | 609, and 22 of every node at once | 131,384 commands | 0 |
| `hostile`, `graze`, `awkward`, `churn`, `clients`, `rewind` and three `seeded` | 4 cores | Their own | 934,239 sent | 0 |

`routes.py` saw a sample of 134,236 Proved round trips and 3,565 that broke their policy. None was both.

The log's leader was killed 11 times on six hosts, with 9,000 or 18,500 round trips sent a second (17,000 and 33,000 were offered, but
the three 8-core hosts of the relays were saturated). Round trips sent after the death were being saved 0.97 to 1.43 s after it. No host went
more than 50 ms without a reply, by the lab's count. A sample of a twentieth of one host's clients went 567 ms.

## Can the check fail?

| Planted | Result |
|---|---|
| `fsync` does nothing, and all hosts lose power once | 45,057 saved receipts are missing |
| A vote from an empty disk | The black box finds 158 saved receipts missing |
| "Saved" before a majority has it | The black box missed it at first. It now also wipes a leader whose followers are dead, and finds 16 missing. |

## What it found

**A service could take part of a message for the whole.** In one black-box run the service received something that nobody had sent, most likely an
empty message. A plain service knows a message's end only by the end of the stream, and the kernel ends the stream cleanly when the endpoint is
killed. `cut_short.py` shows it every time: 28,820 of 65,000 bytes. Connections to services now start with zero linger, so they are reset
unless the whole message was written, and that check passes.

The tests had four weaknesses.

1. **The `replicas` world could lose a majority of disks.** Its events ran by the clock. A tenth run (seed 9143, load average 60 on 4 cores) wiped all
   three directory replicas in 33 s, before any had caught up. The directory stayed down, as it should, and the log could not be read. The lab
   now skips such a fault. Skipping alone would hide a replica that never catches up, which the black box does notice.
2. **The replaying relay had been weakened** to quiet a gap in the wire's records: no copy came between 0 ms and 3 s, when a round trip is in flight. The
   original relay gave no false proof in 240,000 round trips, though 6 had no recorded route. It is back, and the wire was mended instead.
3. **The report's gap in saving hid a leader's death**: 0.2 s, where round trips sent after it waited 1.3 s. It now measures that.
4. **The model of five replicas with two restarts is a random walk**, since the full search never ended. It covers more kinds of step, and proves less.

The client's test of P6 was changed to order events by turn and not by virtual time. That is as strict: a count in the same turn as a cell still counts against it.

## The repeat, after the last fixes

All ran on 8-core virtual machines, with new seeds. No promise broke. Real power losses were not repeated.

| Commit | Runs | Black-box commands (faults) | Lab round trips sent | Told saved | Detoured |
|---|---|---|---|---|---|
| `d13e757` | `run` three times, and four larger `hostile` worlds | 34,680 (231) | 967,453 | 967,049 | 40,644 |
| `7ae9307` | `run` four times | 50,381 (303) | 628,969 | 628,473 | 18,712 |

`routes.py` and a second checker, which is not in this repository, passed a sample of one `hostile` run: 15,089 Proved round trips, and 479 others that broke their policy.

### The forty-three objections

The [diagnosis](copies.md) is sound. The 43 themselves left no history, so both causes were provoked again, in `hostile` worlds
(seeds 32003 and 38002) on builds from before and after the lab was mended. Each cell is objections, of round trips sent.

| World | Before | After |
|---|---|---|
| Every relay skips the middle and replays | 1,945 of 508,395 | 0 of 301,060 |
| The same with no replays, one seed | 0 of 219,946 | 0 of 202,837 |
| Never-twice, a hijack every 40 ms, the hostile relays replay | 56 of 485,644 | 0 of 473,050 |
| The same with no replays | 0 of 450,680 | 0 of 469,361 |

So the objections need a second copy of a cell. With no replays, 185,962 round trips had a cell that skipped the middle, and none was Proved.
With replays, 119,810 such were Proved. Each also had a whole route through the middle, and an RTT no shorter than that route takes. With the
skipping cell's route left out, the second checker's objections to the first seed's run all went.

Neither mend changes the product, and each costs a little.

- No world now has a relay that both diverts and replays a cell. Under the rule on copies it is the same as forwarding the cell and leaking a copy.
- The wire guesses which of two cells counted from the order in which they left. If the first is then lost or was tampered with, the ends accept the
  second, whose route is not written down. A stand-in also hides the next cell on every later link in that direction, not only on one. A hidden cell
  still pays its true delay, so the judge can miss only a product bug that shows in no other round trip. Asking the ends which cell they accepted would close this.

This check says nothing of [the one objection that is left](copies.md#fourth-rule-the-first-that-the-end-did-not-decline), and is too small to meet one so rare.

### Other changed tests

These were read, not run.

| Change | Verdict |
|---|---|
| A run fails if a replica with a lost disk never catches up | As strict. But the failure is not in the report, so `soak.py total` missed it. It now counts any failed run. |
| Worlds of their own for the two planted replica bugs | As strict on the judge. Nothing now tests that `replicas` itself would expose these bugs. |
| The search for a latitude skips a log line's time and the nodes' address | As strict |
| Waits between stopped circuits | As strict on never drawing the same relays again. Endless waits would hang the test, not fail it. |
| The wire catches up before a node is moved | As strict: it corrects a route and hides none. |
| Tests' own addresses; 16 or 17 cells before a stop, where 9 to 20 passed | As strict; stricter |

## The wire that follows each copy

`1bc6201` changed how the lab tells a cell from its copies, so it was checked in turn. Worlds had scale 0.015 and load 10, on overloaded machines.
Each figure is from one run.

**Planted bugs.** Six were put in the product for the purpose, and not kept. Each cell is the judge's count of false proofs. The eight `planted` tests pass too.

| Bug | `flicker` | `hostile` | `hostile`, earlier wire |
|---|---|---|---|
| The RTT is the best pair's | 116 | 0 | 0 |
| A cell takes the time of a refused one before it | 127 | 112 | 80 |
| A resend is no flaw | 9 | 53 | 127 |
| Never-twice ignores acknowledgements | 40 | 8 | 6 |
| Never-twice ignores tokens | 75 | 25 | 27 |
| A cell that skipped the middle is accepted | 15 and 29 | 20 | Not run |

Only six of `hostile`'s 450 clients send several cells, so it misses the first bug with either wire.

**What the ends accepted.** A special build had each end write down the way of every cell that it accepted. In six runs of the sound product,
Proved round trips had 620,464 such cells, 186,532 of them copies, and the judge saw the way of every one. In the other round trips it missed 0.1%.
The cause was not found; most likely the overloaded wire delivered two copies out of order, or a full socket dropped the first.

**What it can hide.**

- The wire assumes that the ends refuse a diverted or tampered cell. With the last bug above, `flicker` hid 866 of the 1,509 skipping cells in Proved
  round trips, since a replay through the middle was judged in their place. `hostile` hid none of 902, so it must keep relays that divert and do not replay.
- Just after a relay moves, all that it sends is held, even a cell that has paid its own way. That makes such a detour easier to catch, for at most one
  flight and the light time between the two places. It covers much of a 75 ms sneak in `flicker`, and little of the longer ones in other worlds.

**The earlier wire's objections on `flicker`** were its own. Two runs gave 13. In 11 a forbidden country was crossed, by a hop too slow to fit in the
time from request to whole reply, so no end can have accepted that cell. Each time the sender replays and delays cells. In the other two the entry had
moved while the cell flew to it.

**The objection of seed 34000** was most likely the same error, though without its trail that cannot be shown. Its world was run with most relays replaying,
some withholding doorbells, only its clients that forbid a country and send several cells, and a hijack every 25 ms. The earlier wire gave that very objection twice
in 176,000 round trips offered, again by a hop that cannot fit. It gave none in 352,000 with one cell each way, and the new wire none in 176,000. With the world's own few
hostile relays it gave none in 293,000. A fresh reading of the client's and endpoint's timing found no way for an accepted cell to go untimed.
For 0.6.0, what that seed then drew was simulated at scale 0.03 and load 5: 656,684 sent, 2,777 of them detoured, and no objection. That does not decide the original case.

## The check of 0.2.0

It ran on `97ec202`, with new seeds, on virtual machines of 4 and 8 cores. None of P1 to P6 broke, and the tools needed no change.

| New promise | How it was checked |
|---|---|
| No step of the wall clock makes an arrival early | The machine's clock was really stepped under hijacks |
| An anchor restarted far away proves nothing, whatever delay it adds | 16 moves of over 800 km, with 0, 12 or 24 ms added. 16,221 round trips were Proved through them before, and none after. Ten of the 16 had carried any. |
| Border set 2 holds each country, and its globe lengthens no way | `routes.py` on 956,407 Proved round trips and 31,607 that broke their policy: none was both. The argument was read. |
| A trailer that waits, or a circuit that is shed, costs no promise | P3 and P6 on every run, `surge-3x` among them |
| A group of five survives two lost disks | Wipes, rollbacks and corruptions in pairs |
| Reporters and volunteers on 0.1.0 keep working | `black_box.py` with half of each on 0.1.0 |

Not checked here: the rolling upgrade of the cooperative's nodes, the words for a version mismatch, an anchor that moves without a restart, a real
slew or suspend, and the inbox's expiry.

| Run | Faults | Record | Broken |
|---|---|---|---|
| Split over four hosts, 2,000 round trips offered a second | 58 real power losses, 36 of them of all three replica hosts. Ten fell in one of 11 real partitions, and six on disks held to 500 operations a second. | 1,360,355 saved | 0 |
| The same with `fsync` doing nothing, as a control | One power loss of all | 101,482 saved | 26,715 lost |
| Nine `replicas` worlds of 480 s, three at once on 8 cores | 1,042 in groups of three, and 1,550 in groups of five, whose events were written for this check. The lab skipped two of them. | 2,451,668 saved | 0 |
| `run`, six times | 452 in the black box, and the worlds' own | 62,623 commands, and 931,586 round trips | 0 |
| The black box with 0.1.0 | 96 | 11,310 commands | 0 |
| `graze` three times, `hostile` and `flicker` | 271,978 steps of the wall clock, both ways, from under 1 ms to two hours | 776,512 sent | 0 |
| `graze` twice with moved anchors, `churn`, `rewind`, `awkward`, `surge-3x` | Their own | 360,572 sent | 0 |

Under the steps, each of 629,762 Proved RTTs was also compared with the time that light takes on its true route, and none was shorter. On an unhurried
`graze` the median is only 0.25 ms longer, so this shows far less than a false proof needs. As a control, one kernel stamp in a thousand was put
1 ms early: 53 of 35,093 were then too short, and the judge objected too. One leg time in `flicker` seemed short, since the comparison took its ack to
be hijacked as its cells were. Against the longest cell's route and a straight ack, none is.

### What it found

- **Saving once took 2.14 s to resume**, in 47 deaths of the log's leader with a median of 1.12 s. The log had a new leader after 0.9 s, but the directory's
  leader had been killed in between. Two figures near 2.5 s are not pauses after a death: the log was still waiting for the directory, so the kill came late.
- **A directory replica that has not caught up denies a listed key**, as in 0.1.0. After ten such answers a caller says "the peer does not allow this key to do that",
  where the truth is that the directory is not ready. A log replica wrote that once, and carried on.
- **A withheld trailer is counted up to 1 s later** than before. P6 holds, but that much more payload can leave first.
- `OPEN_SEA` holds no land that this reader knows of. It does hold oil platforms off Poland and Newfoundland, which are no country's territory.

`arrival.rs`, `globe.rs` and the leg timing were read, and are sound. An end's delay comes off only the relay's figure, and the proof rests on the end's own.

### Changed tests

These were read, not run.

| Change | Verdict |
|---|---|
| The rolling upgrade | Stricter on receipts: each message that left needs exactly one. Weaker in one way, which the changelog states: a 0.1.0 editor may refuse a new reporter's receipts, if it says why. |
| Typed places | As strict. `iran and iraq` moved from the refused lists to those that must be read rightly. |
| Closing a shed circuit | As strict, but a relay that never closed it would hang the test, not fail it. |
| The onion's fuzzing | The same seeds, steps and assertions, and a relay too |
| Plans against brute force | As strict, for two new rules: a roomy circuit with one landmark comes before a merely safe direct one, and a gamble needs fair slack. |
| The chooser | As strict, with one more test. `Allowance`'s test has two successors in `patience.rs`. |
| A cap holds its cell | As strict, on both grids. Rounding had put corners outside the cell, so it tested points that the cell lacks. |
| The recovery model | Stricter. Any two that stand include the first two, renumbering names no replica, and a test compares the sorted search with the full one on three replicas. |
| Claims that ride, and the lone message | The same limits, and new ones for never-twice |
| The endpoint's services | As strict on replies. The framed cases moved to `framed.rs` and grew, but only whole-network tests now reach a framed service by its name. |

## The ends that decline cells

`73d52c9` and `e92ccbc` changed [which copy the judge follows](copies.md#fourth-rule-the-first-that-the-end-did-not-decline), and touched both ends'
receive paths. So `run` was repeated on `e92ccbc` with four new seeds, on 8-core virtual machines: 43,404 black-box commands under 286 faults, and 617,584 lab
round trips, of which 616,715 were told saved. No promise broke. Real power losses and `routes.py` were not repeated.

**Reading.** Each end declines a payload cell only before its last layer opens, so none of its payload or timing is used. A token that it spends times nothing else.
A decline names a cell and its whole way, so it can cancel only an arrival with the same route. An acknowledgement can be used and yet count as not taken,
but it has no tag, so the wire is not told.

**The cause is the replay window.** A special build wrote down why each cell was declined, in nine runs of the amplified world (1,492,816 round trips, no objection).
For 29,909 cells the first arrival was declined and a later one was not, and for 10,209 of those the two ways differed. In 28,705 cases an end had refused a cell of that
round trip as too old for the window. In the other 1,204 the endpoint was in doubt of its place.

**Planted bugs**, not kept, in one overloaded `flicker` world (scale 0.015, load 10, 40 s, seed 77201). Each figure is from one run.

| Bug | False proofs found |
|---|---|
| None | 0 |
| Never-twice ignores tokens | 125 |
| The same, and both ends claim to decline every cell | 146, and 5,986 Proved round trips that lack their routes |
| A cell takes the time of a refused one before it | 22, and 115 that beat light |
| The RTT is the best pair's, twice | 6 and 56, in runs that proved 4,225 and 30,024 after the warm-up |
| The same, with the wire ignoring declines | 17, in a run that proved 6,868 |

**What it can hide.** The judge now takes an end's word, so it could miss a bug that used one cell, called it declined and also took its copy. And in those nine runs
1,342 cells had two arrivals by different ways with neither declined, most likely since the overloaded wire had lost the word or not yet read it. The judge then follows the first,
as it did before, which can be wrong either way.

## The check after the lulls

It ran on `19beea3`, with new seeds, on virtual machines of 2 and 8 cores. None of P1 to P6 broke.

| New promise | How it was checked |
|---|---|
| The log saves through the directory's election | Both leaders killed, with a new snapshot about every second |
| The revoked stay out, though a replica says "not ready" or has a disk that still lists them | `revoked.py`, which is new. With nobody really revoked, it objects. |
| Freeing synced pages loses nothing | Real power losses |
| The hosts' common clock makes no round trip short | `graze` on four hosts, with wall clocks 80 ms apart |
| A lull costs neither P5 nor P6 | Every run, and a count that was made one too lax |

Only read: the larger batches of signatures, where one still fails only when checked alone, and the backing of pre-votes, which can only refuse.

Not checked here: groups of five, 0.1.0's programs, steps of the wall clock during a run, hosts whose clocks really drift, crowds (so hardly any tolerant circuit), the
figures for small moves among the new landmarks, and a leader's death at the full 33,334 a second.

| Run | Faults | Record | Broken |
|---|---|---|---|
| `soak.py` on seven worlds, 72 seeds, each on 4 cores | Their own | 108,945,812 sent, 1,182,398 detoured | 0 |
| `hostile` and `graze` with a hijack of 40 ms every 0.1 s, and patient clients | | 681,134 sent, 65,084 detoured | 0 |
| Split over four hosts, 2,000 round trips offered a second | 58 real power losses, 32 of them of all three replica hosts. One fell in each of 8 real partitions, and five on disks held to 500 operations a second. | 987,101 saved | 0 |
| Such a split with `fsync` doing nothing, as a control | One power loss of all | 41,616 saved | 14,820 lost |
| Seven `replicas` worlds of 480 s | 1,406, without 46 that the lab skipped | 1,690,919 saved | 0 |
| The black box, four times | 372 of replicas, and 16 of every node at once | 63,630 commands | 0 |
| `revoked.py`, four times | 225 of replicas | 1,345 audits and 368 messages, all refused | 0 |
| The three worlds of `run` | Their own | 148,653 sent. `routes.py` saw 140,974 Proved and 1,341 that broke their policy. | 0 |
| `graze` on four hosts | Its own | 145,389 sent, 2,177 detoured | 0 |

The second checker passed that `hostile` run, and one host's part of the split `graze`. There each of 33,519 Proved RTTs was at least 0.38 ms longer than light takes on its true route.

The log's leader was killed 81 times on 8 cores, with 5,000 or 9,000 round trips offered a second. No run went 4 ms without a reply.

| Killed | Times | Saving again: least, median, most |
|---|---|---|
| Alone | 29 | 0.93, 1.05, 1.20 s |
| With the directory's leader, at once or 0.5 s either side | 52 | 0.94, 1.09, 1.22 s |

The first 62 of these were too easy: `leader-loss` has no churn, so the log never needed a new snapshot. In the last 19 a relay restarted every 0.4 s, and the most was 1.18 s.

### What it found

- **A tolerant circuit tells its relays one fact about the policy**, that it leaves 8 ms of slack. `docs/planning.md` said so, but `docs/promises.md` still said that relays learn only their neighbours.
- **Lulls leave the judge a third as many detours**: 1.1% of the soak's round trips, where there were 3.3%. A million now takes about 90 million round trips.
- **A starved machine misses the 2 s.** Two of the `replicas` worlds shared 4 cores with the split run, at a load average of up to 190. They refused three quarters of their offers, and went
  56 and 64 s without a reply. One of their four leaders' deaths took 2.07 s. In the other five worlds, 15 deaths took at most 1.31 s, and replies never paused for 0.2 s.
- **A replica that is cut off from the directory's majority cannot hear of a revocation.** By its code, a log replica then still serves a revoked editor, as it did before. A directory
  replica now serves her its snapshots too, which list no people. Neither was run.

### Changed tests

| Change | Verdict |
|---|---|
| The planted bug for P6 also skips the lull | Fair, since that test asks only whether the judge can fail. Its honest twin should now stop at the lull, and so says little of the count. But the short `hostile`, `graze` and `seeded` worlds each still pass the count on 20 circuits or more. With a count one too lax and the lull left in, all three fail, as do three of the client's tests. |
| The trunk's test that no packet is early was removed | Weaker for one hop, which may now be early by design. As strict for a cycle, which is all that a node can time, and with more drift and a hold. It runs on a model of the trunk, as the old one did, so the split `graze` tried the real one. |
| The search of logs for a reporter's secrets | Stricter, since it now covers volunteers. It skips any line with "the relay's place is", in every node's log. |
| Admission's crowds, and the onion's refusing relay | The same limits for ordinary circuits, and new tests for tolerant ones |
| The log's rig, and the client's simulator | As strict. Their defaults are unchanged. |

## The check of 0.3.0

It ran on `5e9bb42`, with seeds from 500, on virtual machines of 2 to 8 cores, with at most one lab to each 4. None of P1 to P6 broke.

| Run | Faults | Record | Broken |
|---|---|---|---|
| The seven soak worlds, 32 seeds of 200 s. In 14 a hijack of 40 ms began every 0.1 s, and most clients were patient. | Their own | 32,498,921 sent, 494,325 detoured | 0 |
| `graze`, `flicker` and `hostile` with those hijacks on 8 cores, where the wire's lanes share packets | | 1,860,748 sent, 47,249 detoured | 0 |
| `graze` and `hostile` with those hijacks, as the machine's wall clock was really stepped | 21,048 steps, from 0.1 ms to 2 s | 979,440 sent, 21,261 detoured | 0 |
| `hostile`, `graze`, `awkward`, `clients` and `rewind`, with their records kept | Their own | 428,701 sent, 9,727 detoured | 0 |
| `surge` once and `surge-3x` three times, at scale 0.4 | In three, replica faults, hijacks, and the story's relays hostile, killed, paused, cut off and congested | 604,810 sent, 8,105 detoured | 0 |
| Split over four hosts, 2,000 round trips offered a second | 49 real power losses, 23 of them of all three replica hosts and four on disks held to 500 operations a second; 3 real partitions | 1,041,887 saved | 0 |
| Such a split with `fsync` doing nothing, as a control | One power loss of all, 15 s after a `sync` | 139,686 saved | 27,558 lost |
| Four `replicas` worlds, two with groups of five | 578, none skipped | 1,140,499 saved | 0 |
| The black box and `revoked.py`, three times each | 348 of replicas, and 12 of every node at once | 34,225 commands. The revoked tried 836 audits and 240 messages, and all were refused. | 0 |

A first control, with no `sync`, counted nothing: its directory never came back. `cut_short.py` passed. `routes.py` saw 152,153 Proved round trips and 2,299 that broke their
policy, and none was both. The second checker passed 179,650 Proved receipts.

The log's leader was killed 21 times on 8 cores, 10 of them with the directory's, at 8,000 offered a second and with a relay restarting every second. Saving resumed in 0.99 to 1.24 s,
with a median of 1.09 s, and the longest time without a reply was 13 ms. Eleven deaths in the `replicas` worlds took at most 1.16 s.

| New promise | How it was checked |
|---|---|
| A read never rests on an old roster | An editor was narrowed while routing rules cut the log off from the directory. She was refused, and the log went on saving. 0.2.0 gave her the receipt. |
| A diverter still brings a pause | With every volunteer spoiling payload, 1,792 round trips were Unproved and 29,087 refused for a pause. On 0.2.0 they were 1,950 and 29,963. |
| Tight circuits let little more through a graze | With brief grazes and the default count, 5,042 were detoured, and 4,844 on 0.2.0. Each is one run. |
| The third border set drops no land | Its file was read by a decoder of this check's own, against two maps that are not its inputs: see below. |

Not checked here: 0.2.0's programs beside these, an endpoint's stop against a client that ignores its lease, a diverter that aims only at tight circuits, and a leader's death at the full load.

### The third border set

| Map | Points | Within the second set's 30 km, and not the third's |
|---|---|---|
| The Digital Chart of the World, by country (Debian's `gmt-dcw` 2.1.1) | 9,318,194 | 385 |
| GLOBE's land, in pixels of 1 km (`global-land-mask`) | 309,568,712 | 4 |

Of the 385, 260 are on islands of Myanmar and Australia that the chart gives to a neighbour, and two were at the very edge of Algeria's 30 km. The rest are at about a dozen spots at sea.

- **Leykina Island** (74.08° N, 120.47° E) is now 73 km from Russia's nearest cell. It is on Russian charts, but its existence is doubted and it may have eroded away. The second set held it, and it was then put back in the third.
- Six or so lie on whole degrees, and look like the corners of the chart's tiles.
- This reader knows of no land at the others, but did not look them up: 15.25° N 41.29° E and 41.01° N 139.03° E, which both maps have; 53.95° S 38.95° W, 17.35° N 102.94° W and
  26.23° N 79.72° W; and one pixel of GLOBE's at 21.2° N 91.98° W.

### Changed tests

These were read, not run.

| Change | Verdict |
|---|---|
| The page's test no longer looks for forbidden land out of reach on the Unproved receipt's map | Weaker by that one colour, and rightly: it depended on how slow the detour was. The Proved receipts still need it. |
| Circuits with too little slack: the probes are 0.2 ms late, where they were 0.1 ms early | As strict for the new rule, which uses that circuit on purpose. The limits are the same. |
| The chooser's stopped circuits now say how they lost | As strict. Their losses are clear misses, as all were taken to be, and new tests cover narrow ones. |
| The third set may add cells to the second | Looser, since it now adds islets on purpose. It bounds their number and their distance. |
| The directory with no majority, the grids and the pinned border sets | Stricter: they only gained cases. |

### After Leykina Island was put back

That added 420 cells to Russia and changed no other region. Another reader then repeated a shorter check on the new build, with seeds from 700. Nothing broke in 5.1 million round trips of `hostile`, `graze`, `clients` and `replicas`, of which
52,000 were detoured; in 7 real power losses over 237,948 saved receipts; or in 26,166 sends of the black box. Revocation, real clock steps, real partitions and the other worlds were not repeated.

## The check of 0.4.0

It ran on the release build of `c6bbf2c`, with seeds from 9100, on virtual machines of 4 cores. None of P1 to P6 broke.

| Run | Faults | Record | Broken |
|---|---|---|---|
| `stages`, `hostile`, `graze`, `flicker`, `rewind`, `deaths`, `outages`, `clients`, `churn`, and `replicas` with groups of five | Their own | 612,249 sent, 211,166 of them in stages, and 13,805 detoured | 0 |
| 16 simulated worlds with lossy last miles and mostly the default count | Their own | 1,869,420 sent, 32,119 detoured; 31,482 circuits passed their count | 0 |
| Split over six hosts, groups of five, 1,000 offered a second | 10 real power losses and 6 real partitions | 217,012 saved | 0 |
| The black box twice, once with restores while the date stepped through five days | 57 of replicas, 2 of every node at once, 7 restores of the directory and 1 of the log | 9,891 commands. 35 messages were sent again, and none arrived twice. 78 left only an opening, and each failed its audit. | 0 |
| `streams.py`, `revoked.py`, `addresses.py` and `cut_short.py` | 36 of replicas | 2,218 connections; 125 tries by the revoked, all refused; 580 packets, all to volunteers | 0 |

The second reference checker and `routes.py` each passed the 108,651 Proved receipts of `stages` and `hostile`. Every saved receipt of `rewind` was read back. `lab_run.py` divided by zero on one
simulated run, since the record gives no cells for a round trip that never ended. It now counts one, as the judge does, and passed the same record.

| On real hosts | Longest pause in saving |
|---|---|
| Two or three replicas cut off from the endpoints alone | Under 0.8 s |
| Two replicas cut off one way, or two from two others | 1.2 s |
| One loses power and stays down, and then each of the others in turn | 0.9 s |
| All five lose power, and are started 6 s later | 9.3 s |

Not checked here: a control without `fsync`, a real suspend or a really paused landmark, a client that really moves, a move of an anchor around a restore, steps of the wall clock under a hijack,
`send-file`, IPv6 and NAT, forged bundles, scales above 0.03, and the deep searches of the rejoining rule.

### What it found

These were on builds of the hour before.

- **A restore took moved anchors on trust again.** Replaying a survey forgot the anchor's times and lifted its suspension. This was found by reading. Such an anchor now waits for a new survey.
- **The log's return was a storm.** After 7 s without it, on a machine 70% busy, the worst 10 s proved 12 to 80% of offers in four runs. On the final build, where claims gather for longer, it was 86 to 96%
  in four runs of that seed, and on real hosts nothing was Proved for 1.3 s. The cause was not found. An endpoint queues every repeat of a run, which may be it.
- **`deaths` leaves too many unanswered**: 0.08% without those that the dead instance held, and 0.05% on the final build, where the aim is 0.02%.
- **A dead shard holds up the receipts that were sent before the move**, for as long as it is down.
- **After a restore, volunteers that restarted since the copy are out for a while**, though `status` says that all is well. With restores every 10 s, a third of the commands were refused.
- **Whoever drops or spoils all payload still brings a pause**, but gets a little more through: 1,196 and 1,063 Unproved round trips, where 0.3.0 had 1,034 and 817. Each is one run.

### Changed tests

These were read, not run.

| Change | Verdict |
|---|---|
| The judge's P6 | Right, and the same rule as the second reference checker's and `lab_run.py`'s. It takes the times and the cells from the client's own events. |
| The judge holds each time against the longest route | Sound, and stricter |
| The onion, the proof, the anchors' place check, the replicas and their model, the log, audits, restores and upgrades | As strict, for the new rules |
| The client's tests no longer checked P6 for the default count, and two tests of the pause had gone | Weaker. Two new tests now cover a lasting detour while counts fade, and payload that is all diverted or dropped. |
| A passing queue costs no circuit | Weaker. It held on 189 of 200 seeds, so it now allows 10 changes of circuit in 100 seeds. |
| Plans after churn | Weaker. Kept and fresh planners must agree on every possible circuit and on refusals, but no longer on the fastest that they offer. Since made strict again: they must agree on the least times of every grade, from which plans are drawn, and on the very plan for one seed and map. |
| The packets that claims cost | Not a fault test. Its limits follow the shipped client. |

### Five alarms in the long search

The search flagged five worlds, the judge and the lab were changed, and this check replayed three of them on the old build.

- **One Proved never-twice round trip seemed to break its policy** (seed 121028). Its middle and exit both tamper and replay. A cell altered only in the unused room for stamps was marked as spoiled, though the endpoint takes such a cell.
  So the lab saw no arrival, and judged a way through Korea that the cell which was taken did not go. The exit leg was timed at 187 µs, and that way needs over 40 ms. After the change the receipts are the same to the byte,
  and only that round trip's routes differ. It is as strict: a cell whose real stamp is altered has used up its number, so no copy can be taken after it.
- **Four seemed to beat light.** In the two that were read, the exit moved in flight, and its long last leg was added to a leg from its other place. The check of near misses now skips such a round trip, and so is weaker
  for it than before, though no weaker than in 0.3.0. The check of P1 is unchanged.

All five pass on the changed build. That also has two small changes to the product, so the black box ran on it once more, with 5 restores and 1,336 commands. Nothing broke.

### The last build

On the release build of `2257df5`, with seeds from 9501, on loopback: 146,327 round trips of `stages`, `hostile` and `replicas`, of which 3,110 were detoured, and the second reference checker passed all
133,924 Proved receipts. The black box ran 6,866 commands under 39 faults of replicas and 7 restores, and the revoked were refused 134 times of 134. Real power losses and partitions were not repeated.

The black box raised two alarms for P4, and was itself wrong. It took a message's attempts in the log's order, and twice the log had saved the second attempt before the first. In the order of sending, the
snapshots rose. It now goes by their numbers in the session. It passes the same record, and objects to it when two attempts are swapped or a later command's snapshot is lowered.

### On the final build

Another reader repeated a shorter check on the release build of `ee7ceb5`, with seeds from 9500, once each, on virtual machines of 8 cores. No promise broke. `stages`, `hostile`, `rewind`, `replicas`, `deaths`, `outages`
and `clients` at scale 0.02 sent 317,957 round trips, of which 3,980 were detoured and 317,834 were told saved, and both the judge and `lab_run.py` passed each. The black box ran twice: 10,597 sends under 72 faults of
replicas, 3 of every node at once, 8 restores of the directory and 1 of the log. `streams.py` tried 4,307 connections, of which 3,407 were whole, 14 reset and 886 refused. All 191 tries by the revoked were refused, all 546 traced
packets went to volunteers, and the message that was cut short ended in a reset.

Two figures were worse than those above, and their causes were not sought:

- `deaths` (seed 9508) left 0.35% unanswered, where the aim is 0.02%. That is 99 offers, without the 7 that the dead instance held. Of all 106, 72 followed the death of an endpoint's instance and 24 that of two landmarks.
- In `replicas` (seed 9507) nothing was Proved for 2.5 s from 13.5 s, as the log came back, and the worst 10 s proved 79.5% of offers. The lab's own packets were 7 ms late on average in that run, and under 0.1 ms in the others.

Not repeated: real power losses and partitions, steps of the date, `routes.py` and the second reference checker, the simulated and the other worlds, and groups of five. The changes to a resurvey's radius, a dropped node's
port and the advice to confirm were read, but no run aimed at them.

## The check of 0.5.0

It ran on the release build of `d0d57f2`, with seeds from 12001, once each, on virtual machines of 1 to 8 cores. None of P1 to P6 broke, and no request ran twice.

| Run | Faults | Record |
|---|---|---|
| `storms` at scale 0.15, `deaths` at 0.1, `outages` at 0.05, and `hostile`, `stages`, `rewind`, `replicas`, `clients`, `churn`, `graze` and `flicker` at 0.02 | Their own | 1,729,060 told saved, 9,868 detoured; 19,057 circuits passed their count |
| Eleven machines | 18 outages; a real power loss of the leader's host, and one of all but the reporters' | 50,459 sends, of which 50,421 were Proved and saved |
| The black box three times, once with restores | 114 of replicas, 8 restores of the directory and 1 of the log | 17,095 sends; 123 messages were sent again |
| `stand_ins.py` | 16 shards stopped in mid-session, a pruning under a hold, and a stand-in's restore | 16 receipts lay in two shards, and each was counted once. 12 sessions left only an opening, and each failed its audit. |
| `suspended.py`, which 0.4.0 fails | 8 restores from before a suspension | The landmark stayed out each time |
| `streams.py`, `revoked.py`, `addresses.py` and `cut_short.py` | 60 of replicas | 9,844 connections; 198 tries by the revoked, all refused; 538 packets, all to volunteers; 2 resets |

The second reference checker passed the 79,447 Proved receipts of `hostile` and `rewind`, and `routes.py` the 73,269 of `hostile` and `stages`.

On the eleven machines, 24 reporters each ran one `alibi send` after another. The cost is the longest that any of them went without a message Proved and saved. `status` named each cause.
The cuts were routing rules that drop what comes in, and no shard could stand in for the first four rows.

| Outage | Cost |
|---|---|
| The log's leader is cut off from the bureau, both ways or either one; or from the directory | 1.0 to 1.3 s |
| It does not hear its group; its group does not hear it | 2.3 s; 1.2 s |
| It is cut off from two followers, or a follower from all | 0.3 s |
| One of five replicas is dead, and two restart in turn | 1.2 s |
| A whole shard is down | 1.6 s |
| The directory's leader is cut off from the bureau; an instance from a shard | 1.0 s; 0.5 s |
| An instance is dead, or restarts while a landmark is dead | 2.7 s |
| **An instance is cut off from the directory** | **4.4 s, where the aim is 3 s** |
| A landmark's routes are 3 ms longer. It stopped, alone. | 2.3 s |
| An instance's date, or the reporters', leaps 20 times | 0.3 s; 0.6 s, and 30 sends were not Proved |
| The leader's host loses power; all ten do, and are started 2 s later | 1.7 s; 5.0 s |

The miss falls on commands begun in the cut's first 6 s, which took about 3.3 s each. After that the instance declines at once.

Not checked here: clocks that really stop, anchors that move or lie at more than one site on real machines, a full shard, a control without `fsync`, `send-file`, and real machines under more than 100 sends a second.
By reading: if a client is certain that its clocks stopped, it signs anew a run whose fate is unknown. The log may then hold a Proved and an Unproved receipt of one id, and an audit counts both and fails.

### What it found

The first four were on builds of the hour before, and were mended.

- **A service was given an empty message that nobody sent.** The endpoint set a connection to reset only once it was open, so its death in between ended it cleanly. `cut_short.py` now aims at that moment.
- **An instance that was cut off from the directory refused half the reporters** for as long as the cut lasted, though the other was sound.
- **While a shard was down, the second of two overlapping calls of `status` took every bureau for dead.**
- **Four round trips of `clients` had both a Proved and an Unproved receipt.** The mend for a step of an endpoint's date removed that, on the same seed and three others.
- **The proxy may refuse more.** `streams.py` had 8,172 connections refused, most as too slow or broken. Side by side on three seeds, 0.4.0 refused 1,355, 1,052 and 1,825, and this build 3,851, 38 and 7,578.
  They carried as many whole: 8,065 and 8,002. The cause was not sought.
- **`deaths` left 0.087% unanswered**, where the aim is 0.02%.

The set-up of `suspended.py` was rewritten three times, since its first ways of bringing about a suspension brought none. What it requires did not change.

### Changed tests

These were read, not run.

| Change | Verdict |
|---|---|
| The client's four tests of shards were deleted | Obsolete, since a client no longer changes shard. The log's new tests allow 3 s where these allowed 5, and read the receipts back. The long outage of every shard is now 40 s, not 120. A session that *opens* while its shard is down is left to `stand_ins.py` and `hosts.py`. |
| `rewind` | The world is as it was. But its landmarks now stop every anchor, so it no longer tempts a client with an old snapshot. The planted bug's test wipes them, and its honest twin is as strict a test of P4 as `rewind` was. |
| The rolling upgrade allows two Unproved attempts before the last | The old one was wrong, since a retry has its own receipt. Exit 0 still needs exactly one, Proved, and no message may arrive twice. |
| An old release's unsaved claim is made by killing the log after the opening | The old way could not work once an opening must be saved first. It requires the same. |
| Old contacts, bundles of format 1, a restored anchor, and anchors moved together | Stricter |
| The judge | Its promises are unchanged. It gained counts, and the unanswered share still includes requests sent to an instance that was already dead. |

### After the last mend

That check missed one fault, which the long search then found in 6 of 521 worlds: [joined runs were logged twice](unanswered.md#the-logs-return). No proof was false in their 52 million staged round trips.
After the mend, another reader repeated a shorter check on the release build, with new seeds, and nothing objected.

| Run | Record |
|---|---|
| The six worlds, which still fail on the build before | 746,923 sent |
| The search | 208 worlds, 20,005,706 staged round trips |
| `clients`, `hostile`, `replicas`, `rewind`, `deaths` and `outages`, and the log's return twice | 808,343 told saved, 2,760 detoured |
| The black box twice, once with 9 restores | 11,136 sends |
| `stand_ins.py`, `streams.py`, `revoked.py` and `cut_short.py` | 14 receipts in two shards; 4,090 whole connections; 280 tries refused; 2 resets |

Real power losses, the eleven machines, `suspended.py` and `addresses.py` were not repeated. The client's test of an outage no longer asks for few runs, which was the joining, and now asks that no run on disk is replaced.
That reader found it as strict for what remains.

## The second check of 0.5.0

It followed the warnings, the new allowance, the packed counts and the purges between saves, with seeds from 13001, on virtual machines of 1 to 8 cores. None of P1 to P6 broke, and no request ran twice.
The last build is `2f4bd16`. It differs from `6d28842` in letting claims gather for longer again, and in one mend below. `b1f64d2` is a development build from a little before.

| Build | Run | Record |
|---|---|---|
| `2f4bd16` | One shard on three hosts, 8,000 round trips a second; 7 real power losses, 4 of them of all three, and two hosts away for 20 s | 1,299,723 told saved, none lost |
| | `hostile` and `deaths` at scale 0.02 | 108,615 told saved, 1,181 detoured |
| | 25 simulated minutes of `hostile`, with 60 clients on lossy links | 32,385 told saved. 149 counts rose after being idle long enough to be packed, and 103 of those circuits had a fourth Unproved. |
| | The search | 19 worlds, 1,937,430 sent, 171,729 detoured |
| | The black box with three instances, of which one stalled or restarted 13 times; `addresses.py`; `cut_short.py` | 3,981 sends and 39 faults of replicas; 632 packets, all to volunteers; 2 resets |
| `6d28842` | The same power losses | 1,336,738 told saved, none lost |
| | Eleven machines, twice | 112,409 sends |
| `b1f64d2` | `replicas`, `hostile`, `deaths` and `clients`; the long `hostile` | 185,720 and 29,380 told saved |
| | A replica is paused, cut off, dead, old or empty across purges, and another then fails | 1,013,971 told saved. A first run, on cores so overloaded that it saved nothing for 87 s, lost none of its 100,302. |
| | The search; the black box twice; `stand_ins.py` | 40 worlds; 9,303 sends; 15 shards stopped |

The second reference checker passed the 125,974 Proved receipts of the last build's three worlds, and those of the first build's five.

| Outage, on `6d28842` | Cost | First run |
|---|---|---|
| The log's leader is cut off from the bureau, both ways or either one; or from the directory | 0.4 to 1.2 s | 0.6 to 1.2 s |
| It does not hear its group; its group does not hear it | 2.2 s; 1.2 s | 2.2 s; 2.2 s |
| It is cut off from two followers, or a follower from all | 0.3 s | 0.3 s |
| One of five replicas is dead, and two restart in turn | 2.3 s | 1.3 s |
| A whole shard is down | 1.6 s | 2.2 s |
| The directory's leader is cut off from the bureau; an instance from a shard | 0.4 s; 0.2 s | 0.9 s; 1.5 s |
| An instance is dead; restarts while a landmark is dead | 1.1 s; 0.7 s | 1.1 s; 0.7 s |
| An instance is cut off from the directory | 2.0 s | 2.1 s |
| The instances are cut off from each other, and each warns the other's clients | 0.2 s | **3.1 s** |
| An instance's date, or the reporters', leaps 20 times | 0.3 s; 0.4 s, and 34 sends were not Proved | 0.2 s; 2.8 s, and 50 |
| A leader's host loses power; an instance's; all ten do, and are started 2 s later | Not run | Under 1.5 s; 2.0 s; 5.1 s |

The first run failed its limit of 3 s, by a fault of `hosts.py`. Once a minute it parsed an export in the process that is also the service and the timer. With no outage the slowest send took 2.39 s during
that, and 0.18 s during the same audit unparsed. The editor now has a process of its own, and the limits are unchanged. Another reader checked that change.

### What it found

- **A misplaced anchor could outlast its only witness.** A new rule excused a time that came too soon if most later answers were 1 ms longer. With an anchor 66 km off and 2 or 4 ms of jitter, the witness went
  alone in 36 of 400 runs, and the anchor was caught in 294, where the old rule caught 335. Now any answer that bears the time out convicts, which gave 4 and 340.
- **Formatting a running replica's folder could fail with the wrong error**, and so fail a test at random. It was refused all the same. That is mended.
- **A warning shows more than the documents said.** [The promises](../docs/promises.md#who-learns-what) now list it.
- **The black box had one instance**, so none of its clients was ever warned. It now takes several.

Not checked on the last build: the eleven machines, old and empty disks under a world's load, restores, the proxy, revocation and suspension. Not at all: a landmark's longer routes, and purges driven by bytes
at the shipped sizes. The replica crate's `faults` has those at small sizes, and passed with seed 13001 but for the wrong error above.

### Changed tests

These were read, not run. None was removed, and the judge is unchanged.

| Change | Verdict |
|---|---|
| A client that speeds up into a queue keeps under three times her usual rate for 3 s, where it was 9 | Looser, since the allowance is now meant to come back sooner. Nothing bounds the other 6 s. |
| A refused client may ask 11 times in ten minutes, where it was 9 | Looser, since those waits now only double. A new test bounds them from the other side. |
| One that stays fast is allowed all of it in 15 s, not 30; commands are timed before an instance knows that it is cut off; clients leave it before their leases end | Stricter |
| Fixtures of the client's simulator, the endpoint's callers and the planner's supply | As strict |

## The check of 0.7.0

It ran once each, on development builds and twelve overloaded cores. It found no false proof and no loss. The first three rows are from half an hour before `bb12d9ad`, and the rest from that commit.
**These runs came before the last fixes.**

| Run, and seed | Faults | Record |
|---|---|---|
| The black box with three instances, 7105 | 30 of replicas, 10 of witnesses, 12 of instances, 2 of every node | 2,404 sends, 1,835 Proved and saved |
| `stored.py`, 8102 | 27 of replicas, 9 of witnesses, 10 of stores, 6 restores | An item was called stored 339 times |
| `stand_ins.py`, 8103 | 13 shards stopped | 27 receipts in two shards |
| An archive in two folders, by a script that is not in this repository, 8201 | 10 of replicas, 9 of stores | All 1,629 saved receipts were read back, also from the backup alone; 256 objects |
| `hostile --virtual` and `stages` at scale 0.01, 8301 and 8302 | Their own | 13,753 sent; 134 detoured under `echo` and 209 under `own`; 8,586 Proved, 757 of them on four to six relays |
| Reporters with only TCP, whose apps get killed, 8401 | 74 messages arrived over a link that held one way for 160 ms | None of those was Proved; 124 others were, under both timings |

The last run objected once. Of 27 stories that lacked a receipt, one's audit did not name an unclosed session. Its output and exit code were not kept. On the same disks that audit later failed, and named the session.
Sixteen audits shared one home, so that one may have ended in an error. That was not shown.

An earlier run of seed 7105 timed out, and this one took 953 s. Why its audits are slow was not found. Not checked: partitions and real power losses.

## The second pass for 0.7.0, which is incomplete

By mistake this pass ran 9d427fc2, which lacks the last changes to the client's ledger and to the archive. So the promises were not checked from outside after the last fix.
Restores, stores, the archive, the `stages` world and six worlds of `lab search` held. The case of a newly added bureau failed: one of three first tries was refused, on overloaded cores.
The seeded search ran on c2475b5e, and 23 of its 24 runs held. On seed 985012 a relay's registrations never resumed. Neither failure was traced.

## The check of 0.8.0

It ran on a development build of `c5a96d20`, on sixteen overloaded cores. Each run was made once, on a new seed. **No check objected:** there was no false proof, no loss and no wrong answer.
The scripts of the rows marked † are not in this repository.

| Run, and seed | Faults | Record |
|---|---|---|
| The black box, 811 | 39 of replicas, 13 of witnesses, 27 others | 1,494 sends, 1,094 Proved and saved |
| With restores, 812 | 4 restores; 6 of replicas, 2 of witnesses, 5 others | 1,348 sends, 746 Proved and saved |
| With three instances, 813 | 30 of replicas, 10 of witnesses, 10 of instances, 20 others | 1,791 sends, 1,306 Proved and saved |
| With old disks and 1, 4 and 6 witnesses, 801, 804 and 806 | Most or all of a group went back 11 times; 66 others | 5,640 sends, 3,818 Proved and saved |
| `stored.py`, 814 | 4 restores; 6 of stores, 36 others | An item was called stored 166 times |
| `streams.py`, 815 | 67 | 4,900 connections whole, 4 reset, 57 refused |
| `stand_ins.py`, 816 | 11 shards stopped | 78 receipts, 18 of them in two shards |
| `revoked.py`, 817 | 44 | All 221 tries by the revoked were refused |
| `suspended.py`, `addresses.py` and `cut_short.py`, which draw nothing | 16 restores; nodes down; 2 kills | No disc returned; 2,156 packets, all to volunteers; 2 resets |
| `replicas`, `hostile`, `stages`, `rewind` and `clients` at scale 0.02, with `lab_run.py` and `routes.py`, 821 to 825 | Their own | 224,338 sent, 212,070 Proved. None of the 2,120 that broke their policy was Proved. |
| † Every command of reporters and editors, over five sites, 831 | 138, with cuts, detours and reboots; 158 signals to clients | 1,113 commands and 11,769 receipts, by 91 rules. The checker caught all 33 doctored copies of this record. |
| † The same with one long fault at a time, which commands must work through, 832 | 3 long ones, 23 others; 194 signals | 1,488 commands and 18,779 receipts, by 80 rules |
| † The operator's orders and changes of members, 833; with restores, 834; with an archive too, 835 | 68, 63 and 56, with wrong dates; 4 restores | 2,395 saved receipts and 166 audits over 11 days each, by 23 rules |
| † A used network of 0.7.0, upgraded by [the steps](../docs/reference/upgrades.md#from-07) | The loss of all of an inbox's stores; 4 restores of every group | All 762 receipts and 65 stored items were read back; 216 checks |
| `power.py`, in namespaces †, 841 | 13 power cuts that dropped unsynced writes, 3 of them of all twelve hosts | 2,167 receipts called saved, 2,787 messages and files called stored, 528 items |

`suspended.py` took 612 s, since each restore now waits 18 s. The 600 s timeout that was put around it was held off, so its exit code was lost. It ended with "Every promise held".

The later commit `a4cc25f3` changed when an inbox calls a store whole. Two runs were repeated on it, and held: `stored.py`, 851, where an item was called stored 521 times, and the record of every command, 852, with 140 faults and 12,099 receipts.

On the earlier commit `cd18334d`, `hosts.py` ran in namespaces, without its two outages of the date. It held its record of 33,212 sends and every time limit, but **failed one check**. It expects `cut_off_from_group`
where its layout puts witnesses on the log's hosts, and `status` truly says `cut_off_from_witnesses`. With the witnesses apart, that check passed 3 times of 3. It was not run on `c5a96d20`.

### What was not checked

- Full scale, herding, a release build, and separate machines. In the power cuts the S3 servers kept their power, and no boot id changed.
- The pages and alerts, the reading of policies, areas and alliances, volunteers' caps, the limits, and IPv6. Of privacy, only where her packets go, and that no log has her address.
- Going back to 0.7.0, and upgrades from before it. The upgraded network had no rebooted anchor, inbox on another host or newly founded witnesses, so it skipped those steps. Two of its inboxes kept their one folder.
- `stand_ins.py` pruned nothing, since it could not step the date.

### The cases

139 scripts that had shown the faults of 0.7.0 and earlier, or their absence, ran once each on `c5a96d20`, beside the runs above. They are not in this repository. Two more, which miss only aims of speed, were left out.

| Run | Passed | The others |
|---|---|---|
| With the trigger | 137 | `field/slow-uplink` and `field/udp-policer` left 10.6% and 15.9% Unproved, against a limit of 10%. On a quiet machine each then passed twice on `a4cc25f3`. There, 0.7.0 failed the second once in two. |
| The controls | 137 | One met [a race in `status`](bugs/status-fails-just-after-witness-change.md). The set-up of `witnesses/full-disk-bars-sound-replica` had a send fail or its leader change, which was not traced. It then passed twice. |

Steps that a fix rightly refuses, or that were wrong, were replaced, and someone who did not write them checked each.

| Script | Its new step | The check found |
|---|---|---|
| `inbox/restore-fails-after-destroying` | Destroys the item with `inbox remove` | As strict |
| `access/slow-buckets-unreadable-untold` | Has two S3 servers | As strict |
| Those on payload past the count | A large write counts if its detour stopped the circuit before any reply | Looser in that no second write is then made |
| `record/every-promise` | Resurveys by key, and leaves a proxy's session open at a reboot. It allows one more receipt if `send` tried another instance after a Proved round trip, and "may have arrived" of a file that has receipts. | As strict or stricter, by the manual |

## The check of 0.9.0

It ran twice, on development builds: on `45b7b535` with seed 901, and on the final code, `02927f5e`, with seed 902. The machine's load was 40 to 310 on 32 cores, so many offers were refused.
**It found no false proof and no loss, and one wrong answer, which was mended between the rounds.** The scripts of the rows marked † are not in this repository.

| Run | Seed 901 | Seed 902, the final code |
|---|---|---|
| † Every command, over five sites | 120 faults, 726 commands, 4,613 receipts. **1 of 105 rules broke.** The checker caught all 38 doctored copies. | 132 faults, 923 commands, 10,302 receipts. All 103 rules held. |
| † The same, with only detours and the faults of relays and instances | Not run | 63 faults, 451 commands, 1,568 receipts, 76 rules |
| `two_keys.py` | 28 faults; 112 items outlasted their editor's machine | 28 faults; 94 items |
| `keeping.py` | 31 faults, 6 restores, 5 prunes; 1,584 saved, 1,198 pruned. After each salvage, nothing unpruned was lacking. | 31 faults, 4 restores, 5 prunes; 386 saved, all pruned. **Its load stopped early**, as told below. Corrected: 36 faults; 3,472 saved, 2,276 pruned, and none of the rest lacking. |
| The black box | 90 faults, 1,722 sends | With three instances: 58 faults, 751 sends |
| With restores | 4 restores, 18 faults, 1,141 sends | 3 restores, 12 faults, 1,070 sends |
| With old disks and 4 witnesses | A group went back 3 times; 1,958 sends | Twice; 778 sends |
| `stored.py` | 28 faults, 3 restores; called stored 86 times | 30 faults, 3 restores; 91 times |
| `streams.py` | 62 faults; 3,760 connections whole, 13 reset | 46 faults; 2,479 whole, 28 reset |
| `stand_ins.py` | 10 shards stopped | 11 |
| `revoked.py` | All 199 tries refused | All 272 |
| `cut_short.py`; `addresses.py` | 2 resets; 1,719 packets, all to volunteers | 2 resets; not run |
| `power.py`, each host on an ext4 that is shut down unflushed † | 10 cuts; 1,037 messages saved, 1,314 stored, 242 items | 9 cuts, 2 of all twelve hosts; 1,903 saved, 2,470 stored, 465 items |
| The lab at scale 0.02, with the judge, `lab_run.py` and `routes.py` | `hostile` and `replicas`: 51,927 sent, 49,260 Proved; 2 broke their policy, neither Proved | `hostile`, `stages` and `rewind`: 49,227 sent, 42,423 Proved; 341 broke their policy, none Proved |

### What failed

| Failure | Cause | Outcome |
|---|---|---|
| `send-file` called its count whole, and left out an attempt that had been killed | The upload's tag was written only once its stream had opened, which takes a round trip. A kill or Ctrl-C in that time made the next command a new upload, which could exit 0. No content leaves so early. | Mended in `0984d5be`. On real processes 2 attempts of 2 were left out before, and none after. |
| The record of every command failed in its set-up on seed 902, before any fault: a reporter could not join | The directory had no majority in time. Ten checks had started at once on eight cores, at a load of 236. | It was started once more, with the same seed. |
| `keeping.py` exited 0 on seed 902, but every send was refused in its later days | The test's own. An anchor that starts under the preloaded date can time nothing, probably since the kernel stamps packets with the true one. 0.8.0 does the same. The first guess, a fault of restores, was wrong. | The run was repeated with the anchors on the true date, and a rule that receipts are still saved on the last day. It held. Nobody else has checked that change, and the repository's copy at `02927f5e` lacks it. |

In the last case the client says that a forbidden region is too near, and its circuit "0.0 ms too slow". That is not the cause: its probes gave no usable time.

### Rules that were replaced or added

| Was | Is |
|---|---|
| `send-file` exits 0 only if every attempt was closed, even with `--accept-proved-content` | The same without that option, and under never-twice. Otherwise the content must be Proved, with Proved receipts enough for the file's size. No kill may leave a never-once file or certificate less than Proved. |
| A prune after a restore leaves the held receipts as they were | It leaves every held receipt that was ever saved, since it salvages the replaced disks. The audit must still fail for the loss. |
| None | A diversion that outlasts its command raises an alert, and an alert of a round trip has an Unproved receipt. "At any speed" holds at the speed of light. `--tolerate cut=1` passes a cut session. An outbox empties with two keys, and not with one. A restore that loses nothing fails no audit. |

The rules on a loss after a restore stand, since those restores do lose receipts. No rule of these checks rested on piped input or on the witnesses' lists of attempts.

Other changed tests were read, and not run.

| Change | Verdict |
|---|---|
| `stored.py` counts attempts by upload | As strict, for the new promise |
| After a restore, `status` must exit 1 for a disc of 3,000 km, and for nothing else | As strict |
| The search passes over a disk that has no save | Sound. It asks the product whether a disk is blank, so a wrong answer there would skip a restore unseen. |
| The judge counts what was in time | It only adds a count. No verdict changes. |
| Goals split evenly among planners, now without never-twice | Looser: nothing tests that split under never-twice. |

### What was not checked

- Full scale, herding, a release build, separate machines, and upgrades from 0.8.0. In the power cuts the S3 servers kept their power, and no boot id changed.
- `suspended.py`, `hosts.py`, the `clients` world, one or six witnesses, and the long faults that commands must work through, which need quiet cores.
- Holds with dates, prunes under a wrong date, `change-keys`, the pages, and NOT KNOWN after a loss. `two_keys.py` and `keeping.py` were not shown to fail on a broken product.
- Few messages met a lasting diversion, so the rule that one raises an alert had only three cases.

## The check of 0.9.0's new brakes, schedule and outbox

It ran once, on a development build of `79e53009`, on seven cores of a machine whose load was 45 to 185. Later changes to the client were read only where they changed tests, and not run.
**It found no false proof, no loss and no wrong answer.** No step of any script was replaced. The scripts of the rows marked † are not in this repository.

| Run | Seeds | Size |
|---|---|---|
| † Every command, over five sites | 1251 | 148 faults, 971 commands, 6,796 receipts. All 88 rules held. |
| The lab, with the judge and `lab_run.py`. Every client on `echo`: `hostile` with and without uploads, `replicas`, `flicker`, `clients`, `peak-burst`, `surge-3x`. Mixed: `stages`, and `hostile` with uploads. | 1201 to 1209 | 184,229 sent; 3,157 detoured, none Proved |
| † Busy `echo` senders who are diverted and then killed, in the lab | 1321 | 48 kills, 10,966 sent; 54 detoured, none Proved |
| † Outboxes that send side by side, under the faults of `stored.py` | 1231 | 58 kills and signals, 14 faults. All 438 items came once and whole, and their certificates verified. |
| † A proxy under `echo` with five connections, diverted beside a desk | 1241 | 12 diversions, half ended by a kill. Each raised an alert. No write that followed a late reply arrived. |
| The black box, with three instances; and with old disks | 1221, 1225 | 63 faults and 1,409 sends; a group went back 3 times, in 1,835 sends |
| `stored.py`, `two_keys.py`, `streams.py` | 1222 to 1224 | Called stored 250 times; 165 items; 3,680 connections whole and 23 reset |

### Late verdicts and gathered claims

In the simulator, 16 senders on `echo` sent 2 to 25 messages a second, with counts of 0, 1, 3 and the default. They were diverted in a calm, just after a queue, or after a queue and 0.3 to 1.5 s before a kill. Each world ran on seeds 1301 to 1316.

| | Before these changes | After |
|---|---|---|
| With no kill: circuits that passed their count, and those with payload after the reply that passed it | 284, 0 | 255, 0 |
| Diverted senders, and those with no alert | 491, 0 | 474, 0 |
| The latest alert | 8.5 s | 8.5 s |
| From an Unproved verdict to its receipt, median, in a calm and after a queue | 0.25, 0.19 s | 0.52, 0.37 s |
| With kills: Unproved verdicts that never got a receipt | 108 of 1,704 | **279 of 1,370** |
| Sessions that had judged a detour, and left no receipt of any | 41 of 614 | 57 of 545 |

So P3 and P6 hold as written: none of those was called saved. Only two verdicts came over 0.4 s after their replies, and neither was of a detour.
But a kill now loses three times the share of Unproved claims, and with them their alerts. On real processes it lost 15 of 91. Alerts are promised for every Unproved round trip, and their limits do not name a kill.

### The cases of earlier bugs

Of 19 on proofs, answers, outages, delays and regressions, 18 passed. Both of these are the same in the build from before these changes.

- `outages/rolling-reboot` failed, twice in two runs: a rebooted anchor's proved disc was 156 to 808 km too wide, so `status` kept failing. The busy machine is the likely cause, but no quiet run shows it.
- `regressions/replaced-network-passes-audit` passes only since its audit is interrupted after 60 s. It does not show that the audit fails.

### Changed tests

| Change | Verdict |
|---|---|
| No passing queue of 3,001 costs a circuit; 45 more storms under `echo`; the planner's pick from every bureau | Stricter |
| A sender who "sent nothing" in a diversion may have a lost round trip that was judged before it, and no route of hers may take a turn | As strict. The old rule was wrong on seed 1090, where no payload was diverted. |
| A second film waits behind the first; a relay's waits are within a quarter of their means | As strict, for the new behaviour |
| The test of many rests lets waiting pieces leave before it spoils four | The same assertions, on a gentler load |
| After a restore, an audit finds no pruned receipt at once, and `retention show` within 60 s | Stricter on what can be read, and looser on what `retention show` says meanwhile |
| `verify` fails on a retired key, and passes with `--trust-retired` | As strict, for behaviour that differs from 0.8.0's manual |
| The test of the reserve for probes went with the reserve | Looser: the budget has no unit test of its size or its rate. |

Not checked: full scale, a release build, power loss, `routes.py`, the `churn` and `rewind` worlds, and the scripts of the promise check that are not named above.

## The check of crowds, waivers, the new pace and the directory's key

It ran on a development build of `284c2db4`, on six cores of a machine whose load was 60 to 160. **It found no false proof and no loss, and one wrong answer.**
The scripts of the rows marked † are not in this repository. In the lab they add to a built-in world: twelve times the load, congested relays, a freeze, slow last miles, more countries, and
kills, pauses, cuts, wipes and rollbacks of replicas, instances and clients.

| Run | Seeds | Size |
|---|---|---|
| † Every command, over five sites | 8151 | 172 faults, 838 commands, 7,952 receipts. All 88 rules held. |
| † Waivers, four changes of keys and four hand-overs, under those faults | 8161 | 127 faults, 295 commands, 3,466 receipts. All 19 rules held. |
| † The lab, with the judge and `lab_run.py`: `hostile` in a crowd, with uploads and with waivers; `flicker`, `stages`, `surge-3x`, `clients`, `peak-double` | 8101 to 8108 | 108,462 sent; 1,576 detoured, none Proved |
| † Crowds, uploads and waivers in the simulator | 8201 to 8203 | 137,312 sent; 1,967 detoured, none Proved; 285 rests |
| The black box with restores, with three instances and on old disks; `cut_short.py` | 8121, 8126, 8127 | 1,908 sends Proved and saved |
| `stored.py`, `keeping.py`, `two_keys.py`, `streams.py` | 8122 to 8125 | Called stored 116 times; 2,047 receipts pruned; 119 items; 5,666 connections whole and 10 reset |

The cores were starved, so the lab's crowds were real overloads: in the first, 99% of offers were refused. These runs say nothing of rates.

### What it found

| Finding | Cause |
|---|---|
| A megabyte of a file left with all of her policy waived. Sent again without `--anyway`, it exited 0 with "All of its content went by Proved round trips". Only the story's audit failed. | Without consent the upload's record was passed over, so it got a new tag with no past. |
| On a link that had turned slow, by 300 ms, `send` and `send-file` with `--anyway` gave up after 10 s, four times in four. Three advised `--anyway`. | Not traced here |

The random run had a rule for the first, and never met the case. Reading the code suggested it, and a script of twelve lines showed it. The second came from that script's first set-up, whose link was too slow.

### Changed tests

Most were as strict or stricter. These were not, on `284c2db4`.

| Test | Change |
|---|---|
| Random loss spoils little | The limit held for each of eight runs, and then for two means. |
| Bulk recovers from an endpoint's stalls | 10 s became up to 32 s in two cases of six, and soon after up to 48 s in all. |
| In an overload a message leaves or is refused within 25 ms | Deleted. Only the door's unit test was left. |
| The known issue of small shifts on a link with jitter | Deleted, with no passing test in its place |

### The judge's rules for rests and waivers

Both were read against their designs. Neither reports a breach that is none, and `lab_run.py` shares these gaps.

- A rest's probes need only be half as many as the smallest spoiled piece had cells. The manual says as many as the largest had.
- The last rest is counted from those that the client announces. One that probed and announced none would never be stopped.
- Pieces in doubt, the stop to the endpoint and TCP's reset are left to the engine's tests.
- The exception for waivers is as narrow as P6's. But nothing asks whether a waiver was needed, so a client that waived everything would keep every promise.

### The repeat, on the final code

On `4c7a717f`, **no rule broke**. Both findings are mended: that file is now NOT KNOWN and exits 1, and six of six commands get through the slow link.

| Run | Seeds | Size |
|---|---|---|
| † Every command, over five sites | 8351 | 103 faults, 616 commands, 3,312 receipts; 93 rules |
| † Waivers, two changes of keys and three hand-overs | 8361 | 88 faults, 248 commands, 3,509 receipts |
| † The lab: `hostile` in a crowd, with uploads and with waivers | 8301 to 8303 | 55,491 sent; 1,282 detoured, none Proved |
| The black box with restores, `stored.py`, `keeping.py` | 8321 to 8323 | 458 sends Proved and saved; called stored 295 times; 408 receipts pruned |

The same seeds had run one commit earlier, on `a16ebbed`, and four of those runs failed. They ran again for the new commit, with fewer at once, so the passes do not explain the failures.

| Failure | What the record shows |
|---|---|
| The lab counted 7,864 receipts as lost, since it could not read the log back. `keeping.py` could make no backup. A third network never became healthy. | In the first two the witnesses gave no answer, and all three fell in the same two minutes. A stall of the shared disk is the likely cause, and was not shown. The lab's disks were gone, so its receipts could not be looked for. |
| Every command: a posted item did not reach the editors. | It was stored 68 s after their last fetch, so that run cannot tell. |
| The same run: `send-file` exited 0 with an earlier attempt unclosed. | It had `--accept-proved-content`, under which the manual allows that. That checker still has the older rule. |

Of the looser tests, random loss has its limit for each run again, and small shifts have a passing test. Two stay looser.
The test of an endpoint's stalls was wrong: by its author's count the old pace failed it on 21 of 30 sets of seeds. Now at most two of its six cases may outlast 10 s.
The hold of 25 ms in an overload became 0.5 s at the door and a p99 of 4 s in the simulator, by design.

Not checked: full scale, a release build, power loss, `routes.py`, upgrades, Windows and macOS, the web exit, editors over TCP, and the `churn` and `rewind` worlds. The endpoint's batched turns ran only in the first check, and were then removed.

## The four failures on `a16ebbed`, explained

A stall of the disk had been guessed. To test that, each run got a file system of its own in memory, and its seed again. It was then stalled in one of two ways: every `fsync` was held, or the file system was frozen.
The program was `fcad5b72`, which differs from `a16ebbed` only in the endpoints' advice. The scripts are not in this repository.

**No receipt was lost in any stall, and the network came back by itself each time. One fault of the product's was found:** an audit fails after a short outage, at the moment when it ends.

| Run and seed | Stall | Result |
|---|---|---|
| The lab, 8301 | Frozen for 32 s as the load began | The failed run's start: first proof after 55 s (then 50 s), and gaps of 24 s in saving and 21 s in replies (then 22 and 20 s). No promise broke. |
| | 110 s, each way, from the load's end | The audit waited, and read all 25,346 and 25,986 saved receipts. |
| | Syncs held for 160 s, twice | The failed run's end: the witnesses were silent, and 7,416 receipts went unread. In the second run the log was read again after the stall. That took 5 s, and none of 24,518 round trips lacked its saved receipt. |
| `keeping.py`, 8323 | Frozen for 60 s | The same words as then, from a restore: "0 of the witnesses answered", each with "no reply in time". The script gives no command a second try, so it failed. |
| | Syncs held for 25 s, and for 60 s | It passed. No operator's command gave up in them. |
| The third network, 8361 | Syncs held for 110 s from its start, and for 75 s | Not healthy within the set-up's 60 s, as then. The second named `archive_down`, as then, in other words. |
| | The same for 40 s | Healthy by itself, a few seconds after the stall |
| Every command, 8351 | Syncs held for 35 s | No rule broke. |
| | Frozen for 35 s | Two rules broke: see below. |

### The audit's stale error

A stalled witness gives "no reply in time". The failed lab run said "unreachable", and nothing in the runs beside it suggests a stall of over two minutes. So the guess alone did not explain it.
Reading the code did. An editor gives the witnesses 10 s, and then asks the directory, for about 20 s. If both come back in that second wait, she is told the witnesses' old error, and her two minutes are not used.
With the directory and the witnesses paused for 13, 18, 25 or 45 s, an audit failed as they resumed, in that run's very words. For 5 and 35 s it read the log.

One thing was not reproduced. In the failed run the lab's own packets were 348 ms late on average, against 6 to 47 ms here. So whole processes were probably held up then, and not only their writes. A real stall of the machine did that [later](#every-failed-run), by a way that is not known.

### What the checkers had wrong

| Checker | It was | It is |
|---|---|---|
| The judge and `lab_run.py` | Receipts that could not be read back counted as lost. | If the log or the witnesses were only silent, they fail the run as unread. After any other failure they are still lost, as is one that was read with another verdict. |
| The same | A rest needed half as many probes as its smallest spoiled piece had cells. | It needs as many as the largest had, as the manual says. The product met that in 681 simulated rests. |
| Every command: `send-file` | Exit 0 needed every attempt closed. | That, or else `--accept-proved-content`, Proved content, no never-twice, and no more open sessions than kills. The earlier attempt had been killed, which the manual allows under that option. |
| Every command: a posted item | The editors fetched before the last `outbox`, so a late item looked lost. | They fetch again. A late item still fails the run, as late. That one went under never-twice from Nairobi on starved cores, with 170 Unproved round trips. |
| Every command: an audit's patience | Any early error with the word "directory" broke the rule, also one that only names a way to the witnesses. | That phrase is passed over. A new rule allows an audit to blame the witnesses only while they are down. |

A second reader found three of these first forms too loose, and they were tightened. Any failure to read had counted as unread, any open session had passed under that option, and the test of the upgrade below had asked for no proof on a busy machine.

The other rule that broke under the freeze was that a session closes unless it was killed. A proxy got Ctrl-C while its own disk was frozen, and ended itself after 25 s, as it is built to.
It had called none of the missing receipts saved, and its session shows as cut short. That rule stays, since the usual runs do not freeze a reporter's disk.

## A rolling upgrade under load

The later release adds a field to every message, and sends a new kind of control message each way and a new kind of call. It was rolled through five sites by the manual's steps, in 42 restarts.
Half of the volunteers and all nine reporters stayed behind, and sent without a pause.

**Three of 867 messages failed, and none of 101 files and items.** Each of the three overlapped the restart of a relay or an instance. One was delivered but Unproved, and two "may have arrived". Nothing was lost, doubled or told wrongly.
So the aim of no failed send is met for `post` and `send-file` with `--accept-proved-content`, and missed for `send`. To meet it, a node that is told to stop would have to finish its round trips first.

The test in `cli/tests/rolling` sends files through every restart, and messages through all but the instant at which a relay or an instance stops.
It failed when the endpoint, the client or a node's calls were made to end on the new kind. Its first form and its present one each passed 18 times in 18 on two cores, in 30 to 100 s: alone, three at once, and under `tools/stall`.

## The check of release 0.9.0

The whole check ran three times, on development builds and on eight cores of a machine whose load was often over 50. Each run had a file system of its own in memory, so none tests `fsync`.
The scripts of the rows marked † are not in this repository. Their faults include a rolling upgrade, which does not wait for the others to end.

**On the final code, `9900bd89`, it found no false proof, no loss and no wrong answer.** Of its 26 runs, two failed, each by a checker's mistake. On the way there it found one wrong certificate, which is mended.

| Run on `9900bd89` | Seeds | Size |
|---|---|---|
| † Every command, over five sites, twice | 7451, 7452 | 320 faults, 2,324 commands, 17,639 receipts; 95 and 89 rules |
| † Waivers, homes put back, six changes of keys and seven hand-overs | 7461, 7462 | 312 faults, 819 commands, 10,096 receipts. One run failed. |
| † The lab: `hostile` in a crowd, with uploads and with waivers; `flicker`, `surge-3x`, `churn`, `rewind` | 7401 to 7407 | 164,572 sent; 3,321 detoured, none Proved; 144 rests |
| † The rolling upgrade alone | | 42 restarts. None of 928 messages and 105 files and items failed. |
| The black box with restores, with three instances and on old disks | 7421, 7426, 7427 | 2,433 sends Proved and saved |
| `stored.py`, `keeping.py`, `two_keys.py`, `streams.py` | 7422 to 7425 | Called stored 251 times; 1,689 receipts pruned, with six restores; 129 items; 6,059 connections whole and 18 reset |
| `stand_ins.py`, `revoked.py`, `cut_short.py`, `addresses.py` | 7428, 7429 | The first failed. |
| † The scripts of both findings | | Both are mended. |

| Earlier | Seeds | Runs that failed | The lab | Every command |
|---|---|---|---|---|
| `fcad5b72` | From 7101 | 1 of 21 | 87,873 sent; 2,105 detoured, none Proved | 315 faults, 2,060 commands |
| `480e5b92` | From 7201 | 3 of 21 | 92,498 sent; 2,052 detoured, none Proved | 314 faults, 1,853 commands |

The clean rolling upgrade was luck, since nothing had changed there. Over its three whole runs, 7 of 2,749 messages failed, and none of 298 files and items.

### The wrong certificate

A reporter's home is copied. An item then leaves with all of her policy waived, and the copy is put back. On a good link the item went again, and its only certificate said that all its content was Proved.
A waiver gives an item a random new tag, of which only her home had known. No random run had put a home back under a waiver. Reading the mend of a neighbouring bug suggested it.

[The mend](waivers.md) names the waiver to the log under each earlier tag. The case then joined the random run. On seed 7361, 7 of 23 certificates were wrong on `480e5b92` and none of 20 on `52e79cb7`. On the final code none of 27 was.

**`send-file` still says "All of its content went by Proved round trips" in that case.** It has no certificate, and the manual now says that an upload which her home has forgotten is left out.

### Every failed run

| Code and run | What failed | Cause |
|---|---|---|
| `fcad5b72`, the rolling upgrade | 4 of 954 messages | They were in flight through a node that stopped, as above. |
| `480e5b92`, the rolling upgrade and `stored.py` | A reporter could not join, and a restore found the witnesses "unreachable". | The machine's disk stalled. Their data was in memory, yet a witness that logs each second was silent for up to 21 s at a time, over 80 s. So a real stall holds up whole processes, as the failed lab run above suggested. The receipts of both went unchecked. `stored.py` passed with that seed on `52e79cb7`. |
| `480e5b92`, waivers | Three files were called Proved, although their stories have waived receipts. | The checker's mistake. Each was stored before a second command waived, and that one said so. A first command is now excused only if later ones own to every waived receipt. |
| `9900bd89`, waivers | `send` named more as waived than its receipt did. | The checker's mistake. A second attempt had waived more, and she was told of both. What she is told must now equal all that her attempts waived. |
| `9900bd89`, `stand_ins.py` | An audit passed after shard 1 was restored from an older backup. | The checker's mistake. The audit had all six receipts. Any of three shards may stand in, and a restore that loses nothing rightly fails no audit. In one of three more networks shard 1 got no receipt, and the same followed. It now restores a shard that has one, and passed with that seed. |

Both records of waivers pass under their new rules, with no new run. A second reader found each old rule wrong, and two of the new ones as strict. The rule for a first command passed a doctored record.
It now also asks that the story's first session has no waiver. That record then fails, and both true ones pass.

### Changed tests

All that changed since `73ad2d25` were read. Most are new or as strict. These are looser.

| Test | Change |
|---|---|
| `a_detour_whose_time_wavers…` | Two of 200 offers may never leave. None of 20 could. |
| `a_slow_log_costs…` | The same limit holds over 240 s and not 60, which hides more of a burst at the start. |
| `a_policer_with_a_deep_bucket…` | It is new, and its limit went from a tenth to a ninth before the release. The old code fails either. |
| The stored network of 0.9.0 | Its upload need not say that it resumes, and its hand-over may be tried again. Older releases are held to what they were. |

Not checked: full scale, a release build, power loss, `routes.py`, `suspended.py`, `hosts.py`, upgrades from 0.8.0, Windows and macOS, the web exit, and two copies of one home that are both used.
