# Fetching ahead makes neither a relay nor the Earth cheaper

**Problem.** At twice the load, the cores that the relays share with the lab's Earth fill first. Each takes about 18 µs a packet, and half of a relay's time is in its own code, of which cryptography needs about 1 µs.
Both profiles are flat, and short functions stand high in them. The guess was a chain of cache misses, which could be made to overlap.

**Outcome.** Nothing was gained, and nothing was kept. [The patch](fetching-ahead.patch) has the code.

## What was tried

| Where | Change |
|---|---|
| A relay | On waking it has the processor fetch its own state, the first cell's circuit and the room for what it will send, and reads the clock meanwhile. |
| The Earth, reading | It reads a whole batch, then looks up every frame's nodes and link in one tight loop, and only then routes them. |
| The Earth, delivering | It fetches the next packet while it sends one, and a trail's steps all at once. |

Runs at full size differ by far more than these could gain. So half of the relays and half of the workers took the change, within one run.
`bench/peak.py calm --seed 4127 --duration-s 25` on 32 virtual Zen 4 cores, with fat link-time optimisation:

| | With | Without |
|---|---|---|
| A worker's µs for each packet delivered, in two runs | 18.5; 18.2 | 18.4; 18.3 |
| The share of a relay's samples in its own code, in 10 s of each | 44%; 52% | 45%; 51% |

The time only moved. `Carrier::receive`, `Channel::open` and the clock lost about 7 points, and the fetching took them.
The likely reason is that these misses are walks of two levels of page tables, of which a virtual core makes few at a time. The machine has no counters that could show it.

## Other ways to the same cores

| Tried | Result |
|---|---|
| Fat link-time optimisation, which [the other figures](where-the-time-goes.md) lack | The better of the two runs had 727 µs for each Proved round trip. Runs without it had 615 to 777 in other sittings, so no gain stands out. |
| mimalloc with huge pages in every process, by preloading | The run failed after 88 s, with the relays 94% in the kernel. Each of 6,000 processes clears megabytes that it never uses. |
| glibc's huge pages for every heap, on an older build | 13,540 in time a second against 5,978. Both runs were in their start's storm, and the slower was the machine's first, so this shows nothing. |

Huge pages for [code](no-largest-cost.md#huge-pages-and-pinned-cores) and for [the ends' heaps](polling-lanes.md#what-went-wrong) had already been dropped.

## What stands in the way

A hop takes two sends, two receives and two switches of task, and [a C program](polling-lanes.md#what-a-hop-must-cost) that does only those takes 18 to 24 µs. The relay and the Earth together take 36.
At 10.5 packets each, 46,000 round trips a second would need 17 cores for hops alone, with none to spare. The rest would then have 330 µs for each, and takes about 470.
So only fewer packets, or relays that are not processes with sockets, would reach that rate on this machine.
