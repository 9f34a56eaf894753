# A relay's threads

**Problem.** A relay had one thread, so one busy peer could fill it while other cores idled. Most relays sleep between packets, and must gain no thread and no wake-up.

**Decision.** The relay's thread still reads every batch, and then the clock. Once it has been 95% busy for a second, it deals large batches out by circuit among up to four threads, and waits for them.
Each thread owns its circuits until it is done, and sends for itself. So a landmark's stamp is read after its cell came and before it leaves, and no two threads ever hold one key's numbers.
Creates, challenges, shedding and the rate cap's drops stay on the one thread. So does all of a relay that has a monthly cap. The threads end once they have been idle for ten seconds.

Not built: a socket for each thread, with the kernel choosing by link id. A circuit has two unrelated ids, so half of the cells would reach the wrong thread. Admission and the caps would also need locks.

## Figures

`bench/relay.sh --rates 0` on 12 quiet cores, in a release build without link-time optimisation, three runs each. For one thread, each relay was pinned to a core, which may flatter it.

| | Round trips a second | For each relay CPU-second | Times Tor |
|---|---|---|---|
| Tor at its best setting | 36,948 | 18,190 | |
| One thread | 130,287 (129,052 to 131,452) | 54,584 (53,729 to 54,660) | 3.0 |
| Sharing every batch of 256 or more, at `6d0a56b9` | 137,776 (136,054 to 148,357) | 44,260 (43,976 to 44,393) | 2.4 |

I had guessed that a large batch means a full thread. But the relays were only 80% busy on average, and sharing bought 6% for 23% more CPU a cell. Hence the test of the thread's CPU time.
The benchmark's endpoint has one thread, and is the likely limit. So what a shared relay carries at most was not measured, and nor was the final rule on quiet cores.

## Why five times Tor was not reached

A saturated relay's profile, in the development profile, is 31% AES-GCM, 28% kernel, 9% fetching circuits from memory, and 4% copying. Going from four times Tor to five must remove a fifth of the whole,
which is half of all that is neither cipher nor kernel. No single cost there is that large.

## A sleeping relay

Under `strace` it makes one receive and one send for each cell, with its TCP port open and no caller. For its first five seconds it also polls and looks for callers at each wake, since its doorbell starts as rung.
