# What an endpoint's calls and idle hours cost

**Problem.** At full size, 100 endpoints took 6 cores whether they carried 5,000 round trips a second or 20,000 ([cold-start.md](cold-start.md)).

**Outcome.** That was a storm of calls, and it is gone. A calm endpoint is only about a tenth cheaper. Its thread for circuits is still twice as dear as a relay for each wake-up.

## Method

The small world has every twelfth bureau of `peak` with all its clients, so that each of 8 endpoints has its true load, about 140 round trips a second. It has 500 relays and 32 landmarks.
It ran in the development profile, on four cores of a machine that was full of compilers, where a relay's wake-up took 37 to 42 µs. Each figure is one run, and times move by a fifth between runs. The counts are steadier.

## Where it went

| Thread | Wake-ups a second | µs each | Share |
|---|---|---|---|
| Circuits | 350, or 2.6 a round trip | 70 to 80 | 70% |
| Calls | 140 | 85 | 27% |
| Survey | 28 | 50 | 3% |

A call costs its caller five or six wake-ups, whatever it carries: the hand-over, the peer's acknowledgement, the reply, the timer of its own acknowledgement, the hand-back, and a turn of tokio's wheel.
Such an endpoint made about 20 calls a second to the log, where 8 were expected. A run that cannot wait, such as a repeat, had a call to itself after 5 ms.

So a slow log got more calls. Clients repeated their runs, each repeat by another circuit was submitted again, and every call that waited had three timers of its own.
In the full-size profiles of that state, tokio's lists of waiters, `Line::save`, quinn's streams and `find_better` stood at the top, and the endpoints took 7 cores.

## What changed

| Change | What it gains by itself |
|---|---|
| A thread remembers the runs that are under way or were saved in the last 8 s | A repeat makes no call. Not timed apart. |
| A run has no task, timer or channel of its own, and a batch's outcomes come back as one message | The circuits' thread rang the other 79 times a second, and then 30. |
| With eight instances or more for each shard, an instance keeps to one shard | Half the calls and half the bookmarks' syncs, by construction. The small world has too few instances to show it. |
| A run that cannot wait does so for 5 ms for each that is under way, up to 100 ms | About 20 calls to the log a second became 11, by `strace` of one endpoint. |
| Idle connections are pinged every 5 s on one beat, where each had its own keep-alive of 1 s | With the next row, an idle endpoint's thread for calls woke 26 times a second, and then 20. A directory replica's 825 became 604, and a log replica's 404 became 318. |
| An acknowledgement waits for up to an RTT, and 100 ms at most | Not timed apart. A lost last packet is resent up to 75 ms later on a long link. |
| A call from afar waits an RTT before it takes its way for silent. At an RTT over 200 ms, every call had brought a ping. | Found by reading |
| One thread for calls uses tokio's scheduler for one thread | Within the noise |
| The 200 ms tick waits for a turn that comes anyway, and a turn looks at errands only if the bell rang | The first thread's registration still wakes it five times a second. Under load, tokio's and the futures' share of that thread fell from 2.1% to 0.6% of the profile. |
| A plan, lease or list of contacts whose circuit has closed is dropped at its next step | Not measured |
| A relay rereads `network.toml` after a turn, with no thread | A ninth of an idle relay's wake-ups. Its CPU time did not move. |
| Each relay's refresh is drawn from 0.75 to 1.25 of its period | Not measured |

| The whole, for one endpoint | Before | After |
|---|---|---|
| No clients: µs and wake-ups a second, with the dropped change below | 3,976; 63 | 3,297; 54 |
| Loaded: µs a Proved round trip | 325 | 273; 283 |
| Loaded: its thread for calls, µs a second | about 12,000 | 8,400 |

At full size the first three rows and the pings went in together with the log's own mends. On a calm day the endpoints then took 4.4 cores for 17,000 a second, where they had taken 7 for 3,000.
The thread for calls was 18% of that. With the rest, and the clients' new brakes, they took 225 µs a round trip at 21,100 a second. Half of an idle endpoint's wake-ups are its survey's.

Quinn has no call for a ping. A call as a ping would wait for a free stream, and a busy connection would then seem dead. So a ping widens the receive window by a byte.

## Dropped

A listed anchor looked at its standing each second, and not ten times. An idle landmark's packet loop then woke 6.2 times a second for 9.9, and an endpoint's 7.2 for 10.6.
But it delays an anchor's return by up to a second.

I also blamed it for a test in which a simulated endpoint that had moved no longer proved by the seventh second. That was wrong: a build with the planners' and the survey's changes, and without this one, fails it too.
That world has about 2 ms to spare. On seeds 0 to 31, nobody proved in that second on 6 seeds before those changes, and on 12 after all changes. On two of them that were run for 100 s, nobody proved again. The cause was not found.
The test's own seed passes again since a change to the client's random draws, which mends nothing.

## Wrong guesses

- I expected standing work to be most of the 6 cores. With no clients, 100 endpoints would take 0.4.
- I expected the pings to halve an idle endpoint's calls. Following the directory, the survey's reports, showing bookmarks and two chores of 250 ms are the rest.
- I expected a leaner turn to show. The thread for circuits took 70 to 73 µs a wake-up before and after.

## What stands in the way

At 140 round trips a second, a request and its service's reply each find the thread asleep and its caches cold. Two wake-ups at a relay's price are about 80 µs, and the thread takes 185.
Its profile is flat: the kernel has a third, the allocator a twentieth, and no function of ours over 3%. Each function that a turn enters costs about a quarter of a microsecond, whatever it does.

These were estimated from the profile, and not built:

| Idea | Of an endpoint |
|---|---|
| `epoll` for `ppoll`. Its timeouts are whole milliseconds on older kernels, which would spoil pacing. | 2% |
| Prefetching the circuit, or flat tables for its jobs and replies | 2% each |
| Remaking the summary of the snapshot less often. All clients would then get the same contacts for longer. | 3% |
| Reading a service's replies only when something else wakes the thread, for up to 3 ms | 6%, for 2 ms more at the median |

A relay's profile is as flat, with two system calls a packet. It costs less only with fewer packets.
