# Where the time goes

**The question for a borrowed machine.** At full size, which role holds the main job back on a calm day, in a cold start and at twice the load? A smaller run cannot tell, since standing work and cold caches weigh differently there.
One machine of 32 cores that runs nothing else answers it.

`bench/peak.py ROW --out DIR` makes a run, and `bench/where.py DIR/run` its tables. All are at full size, in release builds without link-time optimisation, on virtual AMD EPYC cores.
A role's time is the kernel's count for its threads. "Waiting" is the mean number of its threads that were ready and had no core. The requests are those of 3% of the clients.

## The limit

[The floors](roofline.md) count only the kernel's and the cryptography's time for payload: about 200 µs for the product, and 140 for the lab's Earth, service and judge. So 32 cores could prove about 94,000 a second.
A calm day offers 33,300, of which about 23,500 can prove, so its limit is that share, on a quarter of the machine.
A single request's limit is its way, 124 ms at the median, and one more such way and a commit for its receipt.
A cold start needs three round trips and about 1 ms of key agreement for each of 30,000 clients. That is 30 core-seconds, or a second or two.

## Before the work on load

Seed 4127. The first two runs were of `9dc28728` with counters added, and the host took 1.4 and 3.5 cores. The last two have the first mends of the log's and the endpoints' calls, and the host took 0.3 and 0.4.

| | Calm | Cold | Calm, with those mends | Cold, with them |
|---|---|---|---|---|
| In time a second | 22 | 32 | 16,751 | 8,864 |
| Held before it leaves, in ms: half, 90%, 99% | 250; 8,055; 11,582 | 609; 6,141; 9,431 | 0.7; 394; 4,959 | 2.8; 1,520; 7,269 |
| On its way | 165; 316; 931 | 186; 461; 723 | 124; 253; 889 | 148; 398; 1,888 |
| Reply to saved | 14,921; 24,624; 29,647 | 15,486; 37,760; 50,842 | 1,446; 2,197; 3,965 | 1,626; 2,963; 6,377 |
| A client's first offer to her first receipt, in s: half, 90%, the last | 4.8; 58; 62 | 46; 55; 59 | 1.9; 13; 51 | 3.0; 25; 44 |
| What took longest in the slowest 1% | Saving, all | Saving, all | Held, 96% | Saving, 56%; held, 44% |
| Cores computing, in the kernel, and threads waiting: clients | 3.3; 0.7; 4 | 3.3; 0.7; 4 | 3.6; 0.8; 3 | 3.4; 0.7; 4 |
| Endpoints | 4.6; 1.7; 67 | 4.4; 1.5; 102 | 3.1; 1.5; 13 | 3.8; 1.9; 30 |
| Relays | 3.1; 2.8; 49 | 2.7; 1.8; 69 | 2.9; 2.5; 13 | 2.9; 2.4; 31 |
| Planners | 1.7; 0.1; 24 | 1.9; 0.1; 23 | 1.5; 0.2; 9 | 2.6; 0.2; 22 |
| The log | 1.6; 0.4; 16 | 1.3; 0.3; 14 | 0.6; 0.2; 1 | 0.7; 0.1; 3 |
| The lab and its Earth | 1.8; 5.9; 10 | 3.1; 5.7; 8 | 3.5; 6.3; 7 | 3.4; 6.3; 8 |
| Cores that polled for nothing, were idle, and waited for a disk | 2.0; 0.9; 0.0 | 4.0; 1.1; 0.1 | 3.1; 4.2; 0.1 | 3.4; 2.4; 0.1 |
| Packets that were payload | 9% | 9% | 50% | 31% |

The machine was busy, and mostly not with payload. Even a calm day begins with the clients' start, and its last clients were last because that storm had not ended: key agreement was the first symbol in the profiles of clients and relays.
On a host that took 28% of the cores, the first build proved nothing in time in two calm runs. Disks held nobody up.

The kernel's count of each thread's wait for a disk was tried first. It gave some threads the machine's whole uptime, so the report has only the machine's count.

## After it

`79e53009` on seed 9313, which nothing was tuned on, one run each. The host took 0.3 to 1.0 cores. It has [one budget](one-budget.md), [one schedule](one-schedule.md), [the planner's pick](the-planner-picks.md), and the mends of [the log](a-crowd-at-the-log.md) and [the endpoints](endpoints-calls.md).

| | Calm | Cold | A burst | Twice the load |
|---|---|---|---|---|
| In time a second, and in the worst 5 s | 23,928; 22,784 | 15,694; 9,534 | 19,771; 8,163 | 22,376; 9,457 |
| Held before it leaves, in ms: half, 90%, 99% | 0.2; 21; 371 | 0.3; 302; 6,352 | 0.3; 1,774; 9,852 | 1.0; 967; 7,255 |
| On its way | 104; 223; 886 | 113; 430; 514 | 124; 257; 892 | 124; 239; 916 |
| Reply to saved | 1,315; 2,013; 2,090 | 1,366; 2,028; 3,126 | 1,316; 2,023; 3,200 | 1,275; 2,055; 3,210 |
| A client's first offer to her first receipt, in s: half, 90%, the last | 1.0; 15; 63 | 1.7; 18; 53 | 1.0; 9; 84 | 1.0; 10; 81 |
| What took longest in the slowest 1% | Saving, 54%; held, 35% | Held, all | Held, all | Held, all |
| Cores computing, in the kernel, and threads waiting: clients | 3.1; 0.8; 2 | 2.8; 0.7; 3 | 4.4; 1.2; 11 | 4.4; 1.0; 7 |
| Endpoints | 2.8; 1.7; 7 | 3.0; 1.9; 11 | 2.8; 1.6; 20 | 3.0; 1.7; 19 |
| Relays | 2.2; 2.4; 5 | 2.0; 2.0; 5 | 2.5; 2.6; 15 | 3.0; 3.1; 24 |
| Planners | 0.4; 0.1; 0 | 1.0; 0.1; 2 | 0.7; 0.1; 4 | 0.9; 0.1; 3 |
| The log | 0.7; 0.2; 1 | 0.7; 0.2; 1 | 0.7; 0.2; 2 | 0.7; 0.2; 2 |
| The lab and its Earth | 3.7; 7.2; 6 | 3.7; 7.6; 5 | 3.6; 6.7; 9 | 3.4; 5.6; 10 |
| Cores that polled for nothing, were idle, and waited for a disk | 4.2; 5.7; 0.1 | 5.5; 5.0; 0.2 | 3.6; 4.0; 0.1 | 1.6; 3.1; 0.1 |
| The product's µs, and packets, for a Proved one | 615; 12.8 | 916; 16.1 | 777; 16.0 | 772; 17.3 |

A calm day is at its limit in rate, and at three times the floor in CPU. A typical request takes 1.45 s against a limit of about 0.25, nearly all of it because claims wait for a cell to ride on.
The best 5 s at twice the load had 34,943, which is 37% of the machine's limit.

## What stands in the way

- **The cold start's last clients wait, and the machine does not.** Ten cores have nothing to do, and 8.5% of offers are refused as `Busy`. The likely cause is the clients' caution after the queues of the start. That was not traced.
- **Too much load still swings.** The Earth was over 32 ms late at p99 in both overloads, so the relays' cores fill first. The slowest offers are held for up to 10 s, and so are sent when they can no longer be in time.
- **Clients, endpoints and relays each cost 160 to 190 µs, and their profiles are flat.** In an earlier calm run no function had over 5% of a client or an endpoint. A relay's first functions after waking had the most, which suggests cold caches and page tables.
  A relay has 2.3 MB of private memory, of which 1.3 are the program's relocations.

Giving each client thread a core of its own, in the middle of one calm run, cut their waiting from 3.0 threads to 0.8. The rate rose by 3% meanwhile, and did not fall when they were freed again, so that was not kept.

In one calm run of `79e53009` on seed 9271 the host withheld about 2 of the 32 cores over the sitting, and only 5,003 a second were in time. Its other two had 22,843 and 23,199.

## With the endpoints' advice

A build with [the crowd's control](the-endpoint-sees-the-crowd.md) and [the cheaper engine](the-clients-cost.md), just before stalls were told from queues. Seed 9437, which nothing was tuned on, one run each. The host took 0.1 cores at most.

| | Calm | A burst | Twice the load |
|---|---|---|---|
| In time a second, and in the worst 5 s | 23,591; 23,229 | 21,517; 6,490 | 27,196; 14,269 |
| Held before it leaves, in ms: half, 90%, 99% | 0.3; 49; 607 | 0.4; 494; 3,286 | 118; 493; 1,966 |
| On its way | 119; 261; 977 | 111; 250; 889 | 107; 243; 921 |
| Reply to saved | 1,501; 3,112; 3,225 | 1,410; 2,752; 3,225 | 1,279; 2,333; 3,213 |
| A client's first offer to her first receipt, in s: half, 90%, the last | 2.6; 15; 49 | 1.4; 8; 60 | 1.3; 9; 47 |
| Cores computing, in the kernel, and threads waiting: clients | 3.6; 0.9; 2 | 5.0; 1.5; 12 | 4.7; 1.3; 6 |
| Endpoints | 2.6; 2.1; 6 | 2.7; 1.9; 15 | 2.7; 2.3; 11 |
| Relays | 2.5; 3.0; 7 | 2.4; 3.1; 14 | 2.5; 3.4; 16 |
| Planners | 0.6; 0.1; 1 | 0.7; 0.1; 2 | 0.6; 0.1; 1 |
| The log | 0.8; 0.2; 1 | 0.8; 0.2; 2 | 0.9; 0.2; 2 |
| The lab and its Earth | 3.2; 7.0; 7 | 3.2; 6.9; 9 | 3.2; 6.6; 8 |
| Cores that polled for nothing, and were idle | 2.5; 4.3 | 2.6; 2.8 | 1.8; 2.6 |
| The product's µs, and packets, for a Proved one | 711; 12.6 | 854; 15.3 | 699; 14.3 |

- **Twice the load now settles,** at 28,500 to 34,300 after its first 5 s. Both sides of the machine are then nearly full, so more needs [cheaper hops](fetching-ahead.md#what-stands-in-the-way) or fewer.
- **The onset is what is left.** In a burst the clients' threads take the most, and the endpoint cannot see their wait.
- **The engine's gain does not show.** Clients cost 189 µs here, and 158 to 195 before, on other days and hosts. No runs alternated.
- **Receipts on a calm day take 3.2 s at p99, where they took 2.0.** Over a tenth are that slow. The likely cause is that the limit from the clients' start is still in force, and their claims gather longer. That was not traced.

## At the limits, after 0.9.0

`44e0d464`, with [counters for each second](../docs/internals/report.md#reportjson) added, and Tor's relays. One run each, on seeds 8101 to 8103, and the host took under a core. No promise broke, and every receipt was read back.
The cold start ran for 33 s. The other two ran for 40 s, and their trouble began at 10 s.

| | `cold --at-once` | `exodus` | `burst` |
|---|---|---|---|
| The limit | The steady rate in 2 s | No dip: the other four fifths have room, and a repair is three round trips | No dip: an offer that is refused needs no packet |
| How long it took | Nothing for 21 s, and 6,100 a second at 32 s | From 24,708 to 4,900 in the worst 5 s, and 17 s to have 90% again | From 24,063 to 7,726, and 7 s to have 90% again |
| Refused, and as `Busy`, in % of offers | 97; 10 | 38; 14 | 60; 34 |
| Held before it leaves, in ms: half, 90%, 99%, the last | 202; 1,673; 6,853; 9,892 | 0.4; 444; 5,216; 9,932 | 0.5; 600; 4,907; 9,935 |
| On its way | 106; 276; 427; 4,447 | 124; 271; 891; 2,208 | 127; 253; 937; 2,330 |
| Reply to saved | 1,189; 2,000; 2,892; 9,284 | 1,345; 2,025; 3,222; 11,363 | 1,364; 2,027; 3,188; 4,759 |
| A client's first offer to her first receipt, in s: half, 90%, the last | 29; 33; 37, of the 17% who had any | 1.3; 9; 69 | 1.2; 7; 62 |
| What took longest in the slowest 1% | Held, 90% | Held, 83% | Held, all |
| Cores computing, in the kernel, and threads waiting: clients | 4.1; 1.3; 3 | 3.9; 0.9; 2 | 4.5; 1.5; 10 |
| Endpoints | 3.7; 1.9; 27 | 2.5; 2.1; 7 | 2.5; 2.0; 14 |
| Relays | 3.1; 3.1; 45 | 3.1; 2.3; 14 | 2.5; 3.3; 17 |
| Planners | 1.4; 0.3; 10 | 0.8; 0.1; 2 | 0.6; 0.1; 3 |
| The log | 0.4; 0.2; 2 | 0.7; 0.2; 1 | 0.7; 0.2; 2 |
| The lab and its Earth | 2.6; 5.8; 7 | 2.8; 7.3; 7 | 3.1; 6.7; 9 |
| Cores that polled for nothing, were idle, and waited for a disk | 2.6; 2.8; 0.3 | 2.2; 4.3; 0.1 | 2.1; 3.4; 0.1 |

### Packets by cause

These are thousands a second, in steps of 5 s from the start or the trouble. *Control* cells travel in a circuit and hold no payload: probes, claims, and talk with planners and bureaus. *Calls* are between the cooperative's nodes.

| | Before | `cold --at-once` | `exodus` | `burst` |
|---|---|---|---|---|
| Offers in time | 24 | 0; 0; 0; 0; 0.3; 2.1; 5.2 | 6.2; 9.1; 18; 21; 23 | 7.7; 20; 19; 23 |
| Payload | 215 | 0; 0; 0; 0; 2; 17; 43 | 99; 93; 175; 195; 206 | 130; 203; 204; 205 |
| Control | 78 | 23; 135; 187; 363; 289; 145; 90 | 192; 208; 114; 86; 84 | 241; 169; 91; 71 |
| Set-up | 4 | 67; 81; 100; 50; 27; 6; 8 | 24; 24; 8; 5; 4 | 13; 8; 3; 2 |
| Pings and surveys | 9 | 88; 110; 61; 27; 13; 17; 16 | 14; 20; 11; 8; 6 | 14; 11; 9; 7 |
| Calls | 9 | 13; 23; 21; 18; 20; 14; 17 | 11; 14; 11; 10; 9 | 12; 10; 9; 9 |
| A hop's mean lateness, in ms | 0.0 | 3; 159; 452; 222; 12; 0.1; 0.0 | 15; 7; 0.1; 0.0; 0.0 | 25; 0.6; 0.0; 0.0 |
| Cores that were idle or polled for nothing | 8 | 8; 2; 2; 2; 4; 10; 10 | 4; 3; 6; 8; 8 | 2; 2; 6; 7 |

Each upset has two parts.

- **First the relays' cores are full, and of control cells.** They carry 400,000 to 460,000 packets a second, of which a calm day takes 315,000. In its first 20 s the cold start spent 228 packets on each client, half of them control cells, and proved nothing.
  Key agreement was about a tenth of the time of clients, relays and endpoints in its seconds 8 to 13.
- **Then the machine has room, and clients wait.** From the cold start's 25th second, ten cores had nothing to do and 60 to 70% of offers were refused as `PlannersBusy`. From 10 s after the exodus, hops were on time, and 18% of offers were still refused as `Busy`.
  That tail is a quarter of what the exodus cost. After the burst the rate fell again, to 15,000.

So the last clients were last because they waited for a turn or for the limit, and none for a disk or a slow machine.

Three more rows ran once each, on seeds 8104 to 8106.

- **`double`** had 18,772 in its worst 5 s and 33,142 in its best. At 32,000 a second the relays' cores carried 290,000 payload and 105,000 control cells, with one core of 14 to spare. In each swing the control cells rose by half or more.
- **`site`** does lose Frankfurt's 323 relays, its landmark, its planner and its replicas. It went from 23,952 to 20,474 in the worst 5 s, with six cores to spare.
- **`steal`** had a flat 15,320, with six cores to spare and hops 0.8 ms late. 18% of offers were refused as `Busy`, and 17% as `TooSlow`, where a quiet host has 10%.

### The lab's own part

Each row ran at half the size on 16 cores. Then it ran again with the clients' processes moved to ten further cores, and the Earth's workers to six more. The relays and all other nodes stayed on the first 16.
In the cold start the clients also had nine threads in place of four.

| | On 16 cores | With cores of their own |
|---|---|---|
| `cold --at-once`: seconds until a hundred offers a second were in time | 31 | 9 |
| In time in the 37th second, where a calm day has about 12,000 | 1,500 | 11,000 |
| Refused, in % of offers | 99 | 68 |
| `exodus`: the worst 5 s, in % of the rate before | 28 | 91 |
| Refused | 38 | 24 |
| `burst`: the worst 5 s | 51 | 91 |
| Refused | 60 | 52 |

So nine tenths of the exodus's dip, and four fifths of the burst's, need a machine that is nearly full. It is a feedback: hops that are some milliseconds late make clients send more control cells, which make hops later.
That does not excuse the product, since the move also gave the relays and endpoints the cores that the lab had left.

The cold start's dead time is three times as long on shared cores. But even with twice the cores, half the rate took 20 s, against an aim of 5, and a quarter of all offers were refused as `PlannersBusy`.

## After the work on the limits

The build had the new limit, [the spread start](a-start-in-one-instant.md) and [the cheaper repair](what-a-repair-costs.md). It is not quite `a29098be`: it lacks the new pace of uploads, and its endpoints learn their floor by [this patch](where-the-time-goes.patch).
It ran three times in turn with 0.9.0, and [all those figures](../docs/performance.md#the-peak-hour) are published. No promise broke, every receipt was read back, and the host took nothing. This table is of the second runs, on seeds 8302 and 8312.

| | `cold --at-once`, for 44 s | `exodus`, at 6 s of 24 |
|---|---|---|
| The limit | The steady rate in 2 s | No dip |
| How long it took | 12,000 a second at 17 s, and 22,000 at 32 s | From 24,226 to 10,110 in the worst 5 s, and 9 s to have 90% again |
| Refused, in % of offers | 58: `TooSlow` 14, `PlannersBusy` 13, `Crowded` 9, `NoCircuit` 9 | 36: `TooSlow` 11, `Crowded` 7, `Busy` 4 |
| Held before it leaves, in ms: half, 90%, 99%, the last | 0.4; 150; 6,078; 10,330 | 0.2; 266; 6,278; 9,981 |
| On its way | 103; 259; 411; 2,209 | 105; 219; 349; 2,112 |
| Reply to saved | 1,372; 2,022; 3,107; 5,515 | 1,320; 2,026; 3,211; 7,149 |
| A client's first offer to her first receipt, in s: half, 90%, the last | 17; 29; 43, of the 69% who had any | 0.9; 7; 34 |
| What took longest in the slowest 1% | Held, all | Held, 99% |
| Cores computing, in the kernel, and threads waiting: clients | 3.7; 1.0; 3 | 3.8; 0.8; 1 |
| Endpoints | 3.5; 2.5; 29 | 2.4; 2.0; 6 |
| Relays | 2.4; 3.1; 20 | 3.0; 1.6; 8 |
| Planners | 1.5; 0.2; 12 | 0.7; 0.1; 1 |
| The log | 0.6; 0.2; 3 | 0.7; 0.2; 1 |
| The lab and its Earth | 3.0; 6.6; 7 | 3.0; 7.9; 6 |
| Cores that polled for nothing, were idle, and waited for a disk | 2.7; 2.3; 0.1 | 3.3; 4.7; 0.1 |
| Thousands a second, by 5 s from the run's start: offers in time | 0; 0.1; 3; 12; 18; 20; 21 | 24; 13; 16; 22; 23 |
| Payload | 1; 1; 27; 111; 156; 180; 190 | 211; 145; 154; 202; 205 |
| Control | 119; 291; 324; 173; 125; 119; 101 | 77; 155; 131; 81; 86 |
| Set-up | 49; 68; 34; 14; 9; 6; 4 | 4; 17; 15; 5; 4 |
| Pings and surveys | 51; 76; 36; 28; 19; 14; 11 | 9; 12; 12; 10; 10 |
| A hop's mean lateness, in ms | 0.3; 12; 3; 0; 0; 0; 0 | 0; 3.6; 0.5; 0; 0 |

**What stands in the way.** The cold start's first 15 s still take about 190 packets for each client, two thirds of them control cells, and fill the relays' cores. After that hops are on time, and the planners' turns set the pace.
In the exodus, control cells still double, and hops are late for some seconds. Which kinds of control cell they are was not counted at full size.

### Single runs on the way

These did not alternate with a baseline, so they are only leads. They have the seeds of the runs of `44e0d464` above. No promise broke in any.

| Build | Row | In time a second |
|---|---|---|
| The spread start alone | `cold --at-once`, by 5 s | 0; 0; 800; 2,600; 9,100; 15,000; 18,000 |
| The cheaper repair alone | `exodus` | 19,987 before, still rising from its start, and 14,533 at worst |
| A draft of the limit alone | `burst` | 23,166 before, and 6,893 at worst |
| All three, with a second draft of the limit | `exodus` | 22,897 before, and 10,002 at worst |
| | `burst` | 24,309 before, and 13,002 at worst |
| | `double` | 17,558 at worst and 31,513 at best, which is no gain |
| | `calm` | **8,824**: it had not left its start after 35 s of load |
| `c9cbb977` | `calm` | 24,599 |
| The same, with no share advised | `steal` | 7,010 and rising, against 15,320 with the limit |
| | `exodus` | 6,425 before it began |

So the limit is what gets even an ordinary start out of its storm, and the second draft once failed to. Its floor probably took the storm's slowly rising delay for jitter.
Three ordinary starts then ran with the floor that `a29098be` has, in turn with three that had the old limit. Their first 30 s had 22,732, 23,469 and 22,682 a second, against 19,424, 23,566 and 23,975, and all six ended above 24,000.
**Three starts cannot rule out a failure that showed in one of four.** The limit of `a29098be` has not run at full size in `steal`, `double`, `burst`, `site` or `echo`.
