# A host that stops all of a client's clocks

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
