# Tests that fail at random

**The problem.** One test of 1,397 failed on a quiet machine with 32 cores, after it had passed on a busy one. It killed an instance twice during an upload of 160 MB, and the upload ended first.
Repeated runs find only frequent failures. So the tests with real processes, sockets or time were read with one question: what if any process stalls for 2 s, or runs ten times faster?

## The kinds, and the one mend of each

| A test assumed | Mend |
|---|---|
| An upload is still going on | A gate before the inbox passes pieces as the test allows. Files of 12 to 200 MB became 8 MB. |
| A kill strikes a round trip in flight | The fault is repeated until it has. Under `echo` a client sends nothing to a dead endpoint, so a kill alone may spoil nothing. |
| A message is Proved, with about 150 ms to spare | The harness sends it again if it was delivered and only its times left it Unproved, twice at most. Audits then tolerate that many. A refusal is never repeated. |
| A process has stopped once `STOP` is sent | The harness waits for the kernel's word. Other threads run until one of them takes the signal. |
| A line is in a log once its effect shows | The test waits for it. |
| A leader has written what it has committed | The test takes the disk with most entries. Two followers are a majority without it. |
| A full shard never grows | It stands in when the other is silent for 1 s. Such a round is made again, three times at most. |
| A random text lacks `WS` or `48.8` | The folder's name is left out, and only a number that starts so counts. |
| No other test draws its address | It holds a port there. |
| Two events arrive in the order in which they were saved | A desk that starts late reads both at once, in the order of their senders' keys. The test waits for the first before it saves the second. |
| A file that a new process has open is one that it opened | It has its parent's for a moment after the start returns. The test first waits for its command line. |
| The demo has 30 ms to spare | Its two tests run alone. |

**The gate's first design counted bytes, and was dropped on paper.** A piece is unreadable until its key comes, so one late key can release all the rest at once. Socket buffers would also have carried a dead sender's pieces past the gate.
The gate therefore opens the keyed stream itself, goes by each piece's index, and cuts older connections at each offer.

## Stalls on purpose

`tools/stall` stops a random node again and again. All of these ran on 4 cores, on a machine whose load was near 200.

| Tests | Stalls | Failed |
|---|---|---|
| 302 of the command line, 20 at once | 1 s, with gaps of 0.1 s | 2 |
| 88 of the replicas, 12 at once | 1 s, with gaps of 0.25 s | 0 |
| 96 of reporters, files and inboxes, 14 at once | 0.4 s, with gaps of 0.03 s | 0 |

One failure was the full shard. Reading had suspected it.

**The other was the client's fault, and reading had missed it.** One instance was cut off from the directory, and the other stalled as a command started. The client passed over the silent one before it had learned its services.
An instance like that was out of the question while a message waited, so she never asked it for a lease, and was refused after 10 s. The simulator showed it at 8 of 20 timings of the stall, and at none after the mend.
The first guess was the 30 s for which a silent instance is passed over. A trace showed her calling it the moment that her message expired.

A harness that repeated refusals would have hidden this.

**Random stalls hardly ever strike a message in flight**, which lasts a millisecond. None did in the third run. So for a trial, `echo` stopped all six volunteers while it held each network's first message.
At 0.2 s, 76 messages were sent again, and 1 of the 129 tests that ran failed. It took a library client's first round trip for Proved, and no longer does.
At 1.5 s, 2 of 13 failed, since a later command was refused. One blamed her own connection for 492 ms, and one found too few usable relays. The product seems to remember a passing stall, and that is not mended.

On real processes, the three planted bugs were caught by 769 and 796, 867 and 906, and 174 and 23 receipts in two runs. With 18 labs at once on 4 cores, most of their tests failed, and those that said why had proved nothing.

The 735 or so tests that take under half a second each passed 20 runs in a row.

## What the mends gave up

A test that allows for a stall also allows for a product that acts as if it had met one. So each mended test was read again, for the bug that it would now miss.

| The bug | What catches it now |
|---|---|
| Some new commands are Unproved | `testing/sim/tests/commands.rs` already needed every round trip Proved. It has no real sockets, where only the demo and the worlds repeat nothing. |
| Every file has one Unproved round trip | One of three files must be all Proved, in `transfer/json.rs`. |
| A full shard gets a run now and then | The submitter's own test, on virtual time. It showed that an endpoint's first run does go there, until the open shard has passed its trial. |
| An upload wastes round trips | `infra/stream/tests/cost.rs` allows 2% more than its pieces. The old limit allowed 12%, with two kills. |
| An inbox mishandles bytes that come again under a new key | The inbox's own test, since the gate opens them first. |
| Round trips that die with an instance get no Unproved receipt | The client's test of an upload that changes instance. |

## A second pass: make each feared event happen

Reading had left six kinds of risk. The whole suite was then run beside seven compilers, at a load of up to 470 on 32 cores. It took 15 minutes, and 1 test of 1,509 failed: eight commands at once were rightly refused or Unproved.
So load alone finds little, and each risk was staged by itself.

| Event | How it was staged | Result |
|---|---|---|
| The leader changes just after a test has found it | The replicas' harness stopped it for 2 s, and then named it all the same. | 1 of 83 failed, where reading had suspected many. That test now cuts two followers apart, so that only one replica can lead. |
| Everything stops at once | `tools/stall --all 1 5`, on 359 tests of the command line | 2 failed by it. One was refused for another cause than the expected one. The other is below. |
| The same, in the demo | Stalls of 0.06 to 3 s | 4 of 6 runs needed another try. One still failed, since a closing count was not saved. A try now counts only if its own audit passes, and 4 of 4 more runs passed. |
| A test starts at 00:00:00 UTC | A preloaded library shifted its processes' clocks and files' times. | 0 of 181 failed. |
| Midnight comes 4 s into a test | The same | 0 of 22 failed. By reading, many fail if it comes between two particular lines. |

**A group whose disks take no write cannot elect.** Two tests read from such a group, which works only while its leader stays. No mend of the product can write a vote there. A round that ends with no leader is now made again. With stalls of 1.3 s every 3 s for the first 14 s, 6 of 6 runs passed, in 98 to 140 s. With such stalls throughout, none of 10 had ended after four minutes.

**The demo.** A bigger Earth would give it room, but its receipts would then be false. So it says that a try failed, and tries again under a new story. Its hijack had 300 ms in which to begin, and the service now holds the request until it has.
This gives up the last real-process test that repeated no message. A rare lateness of the real driver now shows only in benchmarks.

**Midnight.** Fixing each test's day at its start was dropped on paper: the product would still open a second segment, and tests count those. The harness waits for the new day if under four minutes of this one are left.

**Refusals.** Repeating every refusal would have hidden the client's fault above. So `prove` repeats one only if a thread of the test woke 50 ms late in the last 15 s. On a quiet machine it is as strict as before.

**Sleeps.** The dates' sleeps before a message were never needed, since the order to step the clock waits in the same socket as the later claim. Those after it were not either, since an opening is witnessed before anything is sent. The first try asked each replica for its date, and could not: the test's own process is not behind the switch.

**The split run** waits for its replicas before each fault, and its limit of 3 s is on virtual time. **A planted bug** gets three runs in which to do its harm.

## What the slow tests spent their time on

| Test | Cause | Change | Gain |
|---|---|---|---|
| Commands killed at each write | Over half the CPU went to the TLS library, which seeds itself from the processor's jitter in each new process. The first guess was the cost of starting processes. | Build with `AWS_LC_SYS_NO_JITTER_ENTROPY=1` | 20, 23 and 22 CPU-seconds became 9, 12 and 12, for the witnesses' orders. The second build was of a later commit. Not adopted: the tests would no longer run the build that users get. |
| The planner's brute force | It made every longer circuit, and then dropped those of the wrong shape. | It makes only the others. Both gave the same circuits on every seed. | 109 CPU-seconds became 39. |
| The upgrade | It mostly waits. Its networks share a stored address, and so run in turn. | A refusal that takes 11 s runs beside other steps. | Not measured alone. |

## What can still fail

- A stall in a message's flight can leave one more Proved receipt, if the client's own next attempt proves. A test that counts them then fails.
- A long stall can get `doctor`, a file or a library's client refused, or change the cause of an expected refusal.
- A world on real processes must prove something and meet its danger, within 8 s or more by the wall clock.
- A test that takes over four minutes can still meet midnight.

## Three more, at a load of about 450 on 32 cores

| Test | Cause | Mend |
|---|---|---|
| `a_caller_finds_the_leader_of_a_group_whose_terms_went_back` | By reading, the witnesses were imaged before the group's first round, so it rightly found itself forgotten. | The test waits for that round. |
| `status_names_an_instance_that_is_dead_or_out_of_place_and_a_shard_that_is_down` | Probably a sound replica answered late, and was listed first. | It asks until only the dead one is down. |
| `orders_about_witnesses` | The only witness gave no answer for 5 s, and logged nothing. | None. It was not traced. |

## A restarted anchor is unlisted for a moment

`nodes_serve_though_none_of_their_lines_can_be_written` failed once on a busy machine: `status` passed, and `invite` then found no endpoint in service. The restarted nodes write no log there, so the cause comes from reading.
An anchor that registers a new run leaves the snapshot until its first dispatch names its boot, and `status` can pass on the old run's entry just before. The test now also waits until both new runs are listed.

## A date that only half of the machine had

A test that posts from a machine 400 days ahead hung on a starved host. The endpoint and the inbox were idle, and the client only probed.
The preloaded clock moved the wall clock, but not the kernel's stamps on packets. So each packet seemed to have waited since the process began, which no real machine does. The library now also turns those stamps off.
Side by side among 16 busy loops on four cores, 3 of 11 runs hung before, and none of 45 after. Which of the client's timers those false arrivals misled was not traced.

## A control that named its seed, and a wipe under a writer

The test of diversions excuses a reporter who sent nothing during one. Its control asked that one reporter of one seed not be excused. After a change of the random draws she had truly lost her circuit before the diversion began.
The control now takes every reporter of five worlds who both sent and was refused in it, and asks for at least five.

A witnesses' test deleted the folder of a witness that was closed and still writing, and once met "Directory not empty". It now renames the folder.

Eleven tests of restores failed together while several gigabytes were being deleted on the same disk. Each met a deadline that had elapsed. [Induced stalls](promise-check.md) show the same, with nothing lost.
