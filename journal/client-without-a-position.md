# A client with no position, and a prover of its own

**The problem.** 0.6.0's client guessed at two things: where she was (routers, prefixes, a growing disc) and whether her clock had stopped
(a second clock, then a third). Each guess had a listed false proof. The guesses also ran through the whole client, so the code that a proof
rested on could not be told from the code that only chose relays.

## The lease's age

| Option | Finding |
|---|---|
| Her clock under `own`, and the endpoint's under `echo` | Two rules, and the first needs the chain of reads by which 0.6.0 let one instance's lease serve another's circuit. Not built. |
| The carrying endpoint's clock under both | One rule. Every endpoint is steady now, so nothing is lost but that use of another instance's lease. She leaves an instance that is cut off anyway. **Chosen.** |

Her clock still decides when to renew and when to hold payload back. I guessed that the endpoint's readings in its own cells would correct it in time.
They do not if her machine is stopped while idle and the first anchor is a landmark: the cue comes from the landmark, and her first message after a
stop of 45 s left on a stale lease and was Unproved. Cues carry the landmark's clock, so the circuit now adds what her clock missed between two of them.
That message is then Proved.

## Who holds a request that waits for its cue

Under `echo` the circuit takes a request one exchange before it leaves. Left so, three things went wrong.

| What happened | Mend |
|---|---|
| Ctrl-C did not stop a request that had not left. | The engine takes back any request of which no cell has left, once it is unwanted or its circuit is not cleared. |
| A request behind a dead entry waited for that circuit's death. | The same. It goes by the standby and is Proved, with its reply in under a second on 9 seeds of 9. Under `own` its first attempt is Unproved. |
| A stream's opening that got no cue bound her to a dead bureau for ten minutes. A test on real processes found it. | A stream binds her only once a cell of it has left. |

## The prover

I first meant a clearance to be spent by one `send`. But resends, the rest of a long request and a cued request all leave in later turns, and a claim names
the snapshot of the moment when its first cell left. So each circuit has a gate, which every turn sets from a new clearance or closes. A round trip gets its number
and its lease from the gate as its first cell passes. Counting moved into the prover too, so no claim can be made without being counted.

## Picking the timing

The processor's hypervisor bit alone is not enough, since a hypervisor can be told to hide it. So the firmware's names, the kernel's flags, Xen's file and the clock
sources must all agree, and a file that is missing is a doubt. No ARM machine tells a program that it has no hypervisor, so those get `echo`. The machines that this
was built on are all virtual, so the physical case is tested only on made-up files.

## Porting the rig

Its tests count on 28 ms to spare on every circuit. A landmark used to be a waypoint and is now the end of a stage, which gave its routes 36 to 40 ms, and six tests
failed because their 30 ms detour had become legal. I left their workloads alone and widened that landmark's disc until each stage had 28 ms again.

A stop of 45 ms during a reply's detour, made up at 25% to 400%, is Proved under `own` in 20 cases of 20, and under `echo` in none. That is why `--steady` is a statement.

## Leaving an instance that is cut off

In the simulator, 1% of offers waited over 352 ms when half the bureaus lost the directory. She turned to a working instance, and then asked for her plan by the oldest spare circuit,
which led to another that was cut off. She also sat out the 700 ms that the cut-off one had asked for. She now prefers a circuit to the instance that she wants, and drops that wait.
Together those bring it under the test's 300 ms. I did not measure them apart.

## Coming back from an overload

The simulator's machine with 1.4 times the usual packets is tighter now, since a round trip takes fewer packets and a rebuild does not. From 5 to 15 s after a burst of eight times
the load, 84.9% were Proved, where the test wants 89.2%. Traces showed the network free after 4 s, and half of the clients still rebuilding at one cell a second, having left
circuits that were sound. Each row adds to the one before, on the test's one seed.

| Change | Proved |
|---|---|
| A new circuit's first probe does not wait for the allowance. | 87.6% |
| A circuit is not left while each probe is a quarter less late than the last. | 88.5% |
| A silent circuit whose entry answers through a queue gets 12 s, and not 6. | 90.3% |

After those, two of the rig's 3,000 passing queues were taken for a detour, and its test allows one. A circuit whose probes have shown a queue now needs one more probe that agrees, which mends one of the two.

## Small relays under `echo`

I deleted never-twice's allowance of three packets a cell along with the legs' timing, and forgot that `echo` brings its own. An upload through relays of 2,000 packets a second
was then paced at 1,000 cells, was shed or lost cells again and again, and stopped every circuit of a network of three volunteers after 1.7 MB. The relays of the first stage now count
for a third of their capacity, or for 4,000 packets less if that is more. The same 12 MB upload is then stored, across a change of her address.
