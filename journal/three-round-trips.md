# A new command in three round trips

## The problem

Each `alibi send` is a new process. It built a bootstrap circuit, asked for a lease, built its circuit, probed it, sent, and had its claim saved.
That is six round trips. 0.6.0 took a seventh, to ask the time. Only the last two do anything for her.

## What each change gained

Round trips until the command ends, less two commits of 20 ms, on virtual time (`engine/tests/start.rs`). The circuit has three relays and an RTT of 24 ms.
The first row is under six because the opening's commit hid behind the create and the probe.

| | `own` | `echo`, a landmark half way | `echo`, no landmark |
|---|---|---|---|
| Before | 5.17 | 6.67 | 8.17 |
| Build from memory (5873fbc8) | 4.00 | 4.67 | 6.17 |
| Early cells, and the handshake as the probe | 3.00 | 4.00 | 4.17 |

The last two changes save one round trip together, and neither saves it alone: the lease, the opening and the probe shared it.

On real processes (`bench/commands.py distances`): the median of 21 commands, in development builds, side by side on four cores of a very busy machine.
The figure in brackets is that time over the RTT in the receipts. It includes the start of the process, her disk's syncs and the commits.

| | 0.6.0 | Before | After |
|---|---|---|---|
| Sydney to Paris, never through China | 1,756 ms (6.7) | 1,496 ms (5.8) | 846 ms (3.3) |
| Madrid to Paris | 206 ms | 208 ms | 159 ms |
| Madrid to Paris, `echo` | | 351 ms | 152 ms |

Madrid's rows are weak evidence. Each network drew other routes, with RTTs from 16 to 33 ms, and fixed costs were much of the time.

## Options

**Everything in the hello and the welcome.** By a count of bytes, a hello, an opening and a lease request take about 700. A hello had room for 677 behind three
relays and 266 behind six. A lease with two anchors' paths does not fit a welcome in a large network. It would have taken second, compact formats, and
still left long circuits out. The welcome would also have waited for the commit, which spoils its times and the create's timers. Not built.

**Early cells**, which won. The control messages are the usual ones, so the endpoint's handling of them did not change. They cost each relay's orders 16 bytes.
An answer before her first cell could amplify a forged address, so each early cell earns just one.

**Refusing a repeated hello.** The log stores a retry twice, so a relay could have filled it by playing one opening again and again.
Numbered tickets would be exact, but fail for two commands of one home. A table of the latest hellos is simpler, and a flush takes 200,000 hellos of enrolled keys.

**Dating the opening.** An opening lasts a day by the endpoint's date, which she lacks when she signs it. The welcome of the circuit that carried it gives
a date from before it was saved. Any other circuit's might not, so she then signs a second opening.

## What went wrong

- I took it that cells seldom overtake a create. The simulator's jitter reorders them, and 10 of 16 commands then waited 100 to 300 ms for a timer.
  Nodes now hold such cells.
- On a link of under 1 Mbit/s the cue queued behind the lease and the opening's notice. The handshake was in time, and the message was Unproved.
  I blamed the proof of her contacts, and then a ping, before I traced the packets. The cue's own time now counts against the handshake.
- At first the handshake stood in for the probe on every new circuit. That left out the pings that the planner and the pace learn from. In the pace's tests,
  one seed's Unproved share rose past 2% to 2.5% behind a short buffer. A ping of the entry did not mend that, and I did not find out whether it was chance.
  Only the remembered circuit now skips its probe. An upload on that circuit has no ping of its entry.
  Over 8 seeds, against 8 others, its goodput was the same. Its Unproved share was 1.15% against 0.90% behind a short buffer, and 0.99% against 0.51% with jitter.

## What it costs

A restarted endpoint costs her the wasted create, and one empty opening more in the log. She also calls her remembered entry before a lease has said that it is still listed.
She did the same with the entry of a bootstrap circuit, and no payload leaves before the lease.
