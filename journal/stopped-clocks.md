# A host that stops all of a client's clocks

The sections up to [One rule](#one-rule-in-place-of-the-guesses) are of 0.4.0 and 0.5.0.

## The problem

A virtual machine's raw, boot-time and wall clocks can all stand still while its host sleeps or migrates it. For hours, that
froze her disc and her lease. In mid-flight, it takes the stop's length off a round trip. Nothing in that round trip shows it: a
25 ms stop over a 25 ms detour on the way back gives the same four readings as an honest one. Some later contact with another clock is needed.

## Options

| Option | Why, or why not |
|---|---|
| The guest kernel's steal time or pause flag | A host that hides a stop from the clocks need not report it. Reasoned about, not built. |
| Her own wall clock | It is often set right only later, or never. Kept as one witness, since it works offline. |
| A probe after each reply | Two more cells, and an RTT before every claim. |
| Bounding each RTT by the endpoint's clock over the exchanges around it | Sound against any stop, but it counts two more one-way trips' bends against the limit, which tight policies do not have. |
| **A deadline on the claim's own cell** | The claim is the later contact. It costs 8 bytes of each backward cell, and a resend when a claim is late. |

Leases were thought to carry the network's time. They carry only an age, so the date is new. It is a cell's last frame, which
older programs take for the end of the cell.

Her position keeps, for each endpoint, how far its date led hers when she confirmed. Comparing dates directly would leave a
machine whose date is wrong unable to send at all. This way it confirms once more.

## What failed

- **A tolerance from the RTT's jitter.** A stop shortens an RTT, which raised the jitter by just enough to hide that stop. It now comes from each way alone, and a payload can add little to it.
- **Deciding on one pair.** A relay that delayed each cell by 30 to 150 ms was taken for a stop. Waiting for three pairs of history missed a lone message, whose circuit has
  had one probe. So a shift must repeat, and until it does or goes away the claim keeps its old deadline, which makes the further pairs.
- **Signing every unsaved run again.** One that had passed the endpoint in time then got two receipts. A run that is under way now waits for its answer first. One whose
  fate stays unknown is signed again only for a stop that no delay could mimic.
- **Any three shifted pairs.** In an overloaded network, queues that moved from one way to the other passed for a stop. The pairs must now follow each other, and agree.
- **The endpoint's wall clock as its date.** A step of one endpoint's looked like a certain stop to its clients, and some round trips got two receipts.

## Cost

With no stop, so that every one seen is wrong:

| World | Run as | Receipts | Claims refused as late | Receipts lost to a wrong stop |
|---|---|---|---|---|
| `fenwater-internet`, scale 0.03, measured pings | Real processes on 4 cores | 20,971 | 13 | 0 |
| `storms`, scale 0.07 | The same | 229,804 | 1,911 | 0 |
| `deaths`, `storms` and `flicker`, scale 0.03 | Simulated | 442,696 | Not counted | 0 |
| `hostile`, scale 0.03 | Simulated | 133,567 | Not counted | 27 |

Hostile relays can mimic a stop by moving delay from one way to the other. That makes round trips Unproved, as delay alone can.
Stops themselves were tried only on virtual time, in the client's tests, and never on a real virtual machine.

## One rule in place of the guesses

Independent tests of 0.5.0 found ten ways past those heuristics, and two in which they accused sound round trips. Each heuristic wiped the others' evidence, and none looked at the endpoint's clock.
0.6.0 detects nothing. It bounds each time by both ends' clocks, and signs the longer, once. That release's docs/proof.md has the argument.

The simulator's search stops either end's clocks in half of its worlds. Before the rule, seeds 2 to 27 gave 4 false proofs, in seeds 5 and 15. With it, seeds 0 to 5 and 15 gave none.

The table above passed over the endpoint's clock because it would count two more crossings against the limit. It need not: each payload crossing is paired with one payload-free crossing, and each pair meets the usual bound by itself.

### What the rule costs

Simulated at scale 0.02 for 40 s with the default seed, once each. The simulator has no processor time, so this leaves out what the extra packets cost a full machine.

| | `fenwater`, 0.5.0 | With the rule | `fenwater-internet`, 0.5.0 | With the rule |
|---|---|---|---|---|
| Never-once, % of offers Proved | 80.9 | 80.7 | 23.7 | 23.8 |
| Never-twice, likewise | 59.5 | 58.6 | 5.3 | 5.1 |
| % of those sent | 99.2 | 98.9 | 97.2 | 96.5 |
| Packets a round trip, without the survey | 12.3 | 16.8 | 13.4 | 18.1 |
| Reply overhead at p99, in ms | 1.8 | 73 | 3.0 | 178 |

The tail is of requests that wait one RTT for a question and its answer, on a circuit that was idle for longer than its slack allows. A lone message's receipt is saved one RTT later.
A round trip whose circuit dies within an RTT and 250 ms of its reply is Unproved. On a busy machine, never-twice loses more than this, since a stall anywhere on the way is added to the legs.

The tests' limits on packets for each round trip rose with it: from 24 to 27 at 0.1 a second and from 11.5 to 18 at 1 a second, and under never-twice from 35, 21.5 and 18.5 to 45, 29 and 20 at 0.1, 1 and 20 a second.
A busy client's control packets rose from under 0.64 to 1.2. A stop of either end's clocks can cost the next round trip or two, though they were sound, and under never-twice the circuit.

### What was tried

- **Adding the excess to a steady endpoint's leg too, and leaving it out of the probes.** Never-twice fell to 54.4% on `fenwater`, with twice as many changes of circuit. Exit legs often have only a millisecond to spare.
- **Adding the latest question's excess to each probe.** On a busy machine one stall anywhere then failed a probe, which can refuse a client who would prove. A probe takes the best of three, as a round trip does, and a new circuit's takes none.
- **Letting the claim be the later cell.** That costs no packet, but a claim that comes late must be signed again. Not built.
- **Waiting for the next request however long.** It would save most of the packets, but each death of a circuit would cost every round trip that waited. Not built.
- **Her hold by the shorter of her two clocks.** The hold may be seconds long, so a slew of 8% would swamp any limit. It is by the raw clock, as landmarks' stamps are.

### What it left open

[Both ends stopping at once](bugs/both-ends-stop.md) has been closed in part. [Delay that changes sides under never-twice](bugs/delay-changes-sides-hides-stop.md) has been closed, at a further cost.
