# The aims of 0.9.0

This lists every aim that was set for the release. **Missed** means that it was tried or measured, and fell short. **Not reached** means that it was not built, or not measured.
"Full size" is 6,000 relays and 30,000 clients on 32 cores. Rates are of offers that were Proved and saved within 4 s, each second. A figure that the performance page lacks is from an earlier build, and often from one run.
[The performance page](../docs/performance.md) has the figures of the release itself.

## Every answer is true by construction

| Aim | Outcome | Evidence or reason |
|---|---|---|
| Keys leave only after saving, and a killed upload resumes to "all content Proved" | Met | A short `post` takes 0.2 s longer. [Entry](keys-after-saving.md) |
| Sessions that were cut short have their own tolerance | Met | `audit --tolerate cut=N` |
| No missed diversion, and under one false alert a reporter-hour | Met, in the simulator | 1,200 of 1,200 diversions on new seeds, and 0.3 false alerts an hour at most. On other seeds one of 1,800 raised none, with no payload diverted. Uploads and the proxy were not measured. [Entry](all-clear.md) |
| Piped input and `verify --file` do not guess; answers say "in fibre" or "at any speed" | Met | [Entry](no-guessing.md) |
| The listed wrong answers are mended, and the pages act once | Met | [Entry](pages-that-act-once.md) |
| The leads on lost data and open doors are reproduced or ruled out | Met | The suspend that no clock sees is mended. [Clocks and keys](leads-in-clocks-and-keys.md), [items](leads-on-items-and-replies.md) |
| No wrong answer is left in the known issues, but for the design's limits | **Missed** in part | After a reporter's home is put back, `send-file` leaves out her forgotten attempts, since a count is about one upload. A certificate can too, if the log has also lost its record. [Entry](promise-check.md#the-wrong-certificate) |
| All that 0.8.0 stored opens | Met | `cli/tests/upgrade` |
| The bugs' cases are gone, with their controls passing | Met, but for those named | Of 174 cases on `9900bd89`, 164 were gone, 5 were there and 5 failed their set-up; 169 controls passed. Two that remain are uploads, one needs a quiet machine, one is a rare refusal, and one asks that no `resurvey` be needed. Four set-ups and two controls use steps of 0.8.0, and pass in adapted copies. |
| Someone else tries for a false certificate, and each change's cost is recorded | Met | The tries found wrong answers, which are mended. [First](breaking-the-answers.md), [second](breaking-rests-and-keys.md) |

## Nothing confirmed is lost

| Aim | Outcome | Evidence or reason |
|---|---|---|
| An item outlives its editor's machine (P8) | Met | [Entry](two-keys.md) |
| A former operator enrols nobody, and a retired key opens no new backup | Met | He keeps each node's own key until it is replaced. [Entry](the-operators-key.md) |
| No restore replaces a working shard, or records a loss when it is complete; the cosigner's lost answer | Met | A copy from before a `restore --without-archive` still records one. [Entry](an-idle-groups-pulse.md) |
| One ledger, searched against a plain model, and the witnesses' set | Met | [Ledger](one-ledger.md), [set](the-witnesses-set.md) |
| A slow part costs no more than a dead one, and the listed outages are mended | Met | One case, a rolling reboot, now lets the operator resurvey, which is looser. [Stores and bureaus](slow-parts.md), [leaders](a-slow-leader.md) |
| No lost data or undone order inside the promises is left in the known issues | **Missed** in part | A restore can bring back receipts that 0.8.0 pruned, if the shard was lost before the ledger took those prunes over. Witnesses that 0.7.0 founded do not silence the old ones. An S3 server that answers before it syncs can lose copies. [Ledger](one-ledger.md) |
| An independent record of clients under faults breaks no promise | Met | 26 runs on `9900bd89`. Two failed by their checkers' mistakes. [Entry](promise-check.md#the-check-of-release-090) |
| Say how many lines went and came | Met only for the whole release | About 45,300 lines of Rust came and 17,600 went, tests included. |

## The network stays up at its peak

| Aim | Outcome | Evidence or reason |
|---|---|---|
| Worlds for each row, with quick twins, and `in_time_by_second` | Met | `bench/peak.py` and `testing/sim/tests/peak.rs` |
| A calm day proves no less than 22,400 to 23,700 | Met | 24,503 to 25,404, in turn with 0.8.0's 24,108 to 24,517. A host that withholds cores costs much of that. [Figures](../docs/performance.md#the-peak-hour) |
| A cold start has 90% of its steady rate within 30 s | Met, but not in one instant | 11 s on the final code, and 13 to 20 s in three earlier runs, in turn with 0.8.0, which proved 12 a second at most. Clients start over 19 s. All in one instant stop the machine for 30 s. [Entry](after-the-crowd.md#a-start-in-one-instant) |
| With half the clients on `echo`, as on a calm day | **Missed** | 20,257 against about 25,000, where 0.8.0 had 13,520. A round trip under `echo` takes 8.7 packets more. [Entry](cheaper-echo.md) |
| Four times the load keeps 90% in every 5 s | **Missed** | 9,521 to 14,039 in the worst 5 s, of about 24,700; 0.8.0 had 177 to 1,223. The first second alone loses more than the aim allows, since its messages leave before any answer can show a queue. [Entry](after-the-crowd.md#the-first-seconds) |
| A lost site keeps 90% | **Missed** in one run of three | 92%, 97% and 84% of all, where 0.8.0 had 34%, 98% and 99%. Those who can no longer prove were not counted apart. [Figures](../docs/performance.md#the-peak-hour) |
| Twice the load is steady, at 90% of its best | **Missed** | 15,589 to 21,263 in the worst 5 s, and about 34,000 in the best. The onset fails as a burst's does. [Entry](after-the-crowd.md#the-first-seconds) |
| Deaths hold offers for 300 ms at p99 | **Missed** | 1.7 s in one run. In the simulator a few heavy senders behind small relays set that figure. [Entry](holds-after-a-death.md#with-tors-bandwidths) |
| A returning country, an exodus of relays, and a host that steals CPU | Run once each | The worst 5 s had 78% and 30% of the rate before. A host that steals a fifth leaves 14,655. [Entry](after-the-crowd.md#the-other-rows) |
| Planning admits what it can finish, and a refused client costs almost nothing | **Missed** in part | A cold start's planning fell from 120 to 65 core-seconds, and not to a tenth. A refused client still asks again and again. [Entry](the-planner-picks.md) |
| One brake replaces the client's several, and both designs are measured | **Missed** in part | Inferring a crowd and the endpoint's advice were both built. The chooser's debt, the backlog's pace and the relays' scores are still apart. [Entry](the-endpoint-sees-the-crowd.md#what-is-left) |
| Under `echo`, the overhead at p99 is the cue plus 20 ms | **Missed** | The cue plus 32 ms in the simulator, from 2,261 ms in all. Cells keep 22 ms apart until bulk shows a faster link. [Entry](cheaper-echo.md#the-second-of-overhead) |
| A calm day's p99 and lossy links get no worse | Met, as far as measured | Reply to saved is 2.03 to 2.05 s. The overhead at p99 swings between 0.1 and 2 s in both releases. One simulated lossy world of eight is worse. [Entry](after-the-crowd.md) |
| No promise breaks in these runs | Met | |
| The share is reported by timing, by policy, and for light and heavy senders | Met in part | `bench/peak.py` prints it, from a sample of the clients. It came too late for the calm day's runs. |
| Each row holds in the worst of three runs in turn with 0.8.0 | **Missed** | The calm day, the burst, the lost site and twice the load ran three times in turn; `echo` and the cold start once on the final code, and the deaths alone. [Figures](../docs/performance.md#the-peak-hour) |

## Twice the load on one machine

| Aim | Outcome | Evidence or reason |
|---|---|---|
| 46,000 a second | **Missed** | 33,744 to 34,253 in the best 5 s, where 0.8.0 had 11,576 to 20,393. At that aim the hops alone would take 17 cores, while relays are processes with sockets. [Entry](fetching-ahead.md#what-stands-in-the-way) |
| 350 µs of CPU for each Proved round trip | **Missed** | 598 to 613 µs, where 0.8.0 takes 660 to 676. Clients, endpoints and relays each take 160 to 230 µs, with flat profiles. [Entry](where-the-time-goes.md) |
| 10.5 packets under `own` | **Missed** | 12.5 to 13.0, from 13.4 to 13.7. No rule for claims gets under 9.8 without a later receipt. [Entry](one-schedule.md) |
| 14 packets under `echo` | **Missed** | About 8.7 more than under `own`, in the simulator. 14 is the floor for lone messages. [Entry](cheaper-echo.md) |
| Reply overhead of 20 ms at p99 | **Missed** | 128 to 1,868 ms, most of it before an offer leaves. [Entry](where-the-time-goes.md) |
| Reply to saved within 2.1 s at p99 | Met on a calm day | 2.03 to 2.05 s, and 3 s in a burst. [Entry](after-the-crowd.md#slow-receipts) |
| An idle network costs almost nothing | **Missed** | An idle replica wakes a quarter less often, which is still 300 to 600 times a second. [Entry](endpoints-calls.md) |
| One scheduler for all that rides, and a cheaper `echo` | Met | [Scheduler](one-schedule.md), [`echo`](cheaper-echo.md) |
| The cooperative's nodes are near their floors, and their cores are published | **Missed** | 2.7 cores for each 10,000 a second. An endpoint takes 189 µs against a floor of 50, and its kernel time alone is 56. [Entry](a-cheaper-cooperative.md) |
| 5 times Tor's work for each CPU, and 25 times etcd's | **Missed** for etcd, and **not reached** for Tor | 12.5 times etcd's. The run with Tor failed before its first row. [Earlier](earlier-figures.md#against-tor) it was about 5. |
| The lab's Earth is cheaper | **Missed** | Neither moving its cores nor fetching ahead gained anything. [Cores](earth-share.md), [fetching](fetching-ahead.md) |
| Commands are timed, and a bundle shrinks to a twentieth | Met | A hundredth. A fetch among 150,000 items takes 0.3 s. The archived month had only 1 MB. [Entry](commands.md#large-bundles-inboxes-and-archives) |
| Three runs of `fenwater-uneven` in turn with 0.8.0 | **Not reached** | The runs were of the `peak` worlds. |

## A video from the field

Real runs here are of development builds on a busy machine.

| Aim | Outcome | Evidence or reason |
|---|---|---|
| Half of TCP's rate over 4G | **Missed** with little slack | 57% to 66% with 30 ms of slack, and about 30% with 20 ms under `echo`, where jitter alone makes many replies late. [Entry](the-last-of-the-field.md) |
| 70% of TCP's rate over Wi-Fi, under a tight policy | Met at its edge, but for short files | 68% to 74%. 500 MB was not run. With 0.5% loss, 30 MB take 8 to 12 s against 7.5, where the roofline is about 8. [Entry](the-last-of-the-field.md) |
| A note behind a video in 5 s | Met | 3.0 s. [Entry](items-side-by-side.md) |
| 200 short items in 20 s, and their fetch in 8 s | Met, with little room | 15.8 to 19.8 s, and 5.8 to 7.6 s. It misses on a very busy machine. Items go side by side, and not in batches. [Entry](items-side-by-side.md) |
| The desk has 70% of TCP's rate over Wi-Fi | Met in some runs | 66% to 77%, and less under load. [Entry](an-editors-calls.md) |
| A spoiled piece rests its circuit, and someone else tries to read one | Met | [Rule](spoiled-pieces.md), [tries](breaking-rests-and-keys.md#rests) |
| The pace suits 0.5 to 200 Mbit/s under both timings, with a second circuit where one relay is the limit | **Missed** on slow links | Under `echo`, 0.5 Mbit/s gets 14% of TCP's rate. Behind a real policer 6% to 11% is Unproved, against 10%. [Entry](the-last-of-the-field.md) |
| Downloads and the proxy improve, and are published beside TCP | **Missed** | They gained next to nothing, since P6 still stops their circuits. [Figures](../docs/performance.md#bulk-beside-tcp) |
| Every field case is gone | **Missed** | Uploads over 4G and over lossy Wi-Fi remain, and the policer's passes three times in five. |

## A reporter can work from anywhere

| Aim | Outcome | Evidence or reason |
|---|---|---|
| `--anyway` proves what it can, and hostile worlds show no false proof with it | Met | [Entry](waivers.md) |
| Proved pairs of a round trip and a country rise from 45% to about 66% | **Missed** | 44% to 56%, simulated. Most who are refused forbid one country, and have no rest to prove. [Entry](waivers.md#what-it-gains) |
| 95% of `provable_staged` to any bureau | **Missed** | About 85%. Plans prove 65.0% of the load, and the best usable circuits 65.6%. The ceiling counts circuits that nobody can use. [Entry](the-share-that-is-left.md) |
| `admin advise` chooses a set of sites, and says where volunteers are wanted | Met | |
| It does so before a network exists | Met | It supposes volunteers at every site. On measured pings 47 of the 62 groups that it called served did prove. [Entry](before-and-after-a-refusal.md#before-there-is-a-network) |
| Networks that pass only port 443, and HTTP proxies | Met | An editor cannot use an HTTP proxy. [Entry](only-port-443.md) |
| A web exit, through which Chromium makes no DNS query | Met | [Entry](web-exit.md) |
| Unpublished entries behind an HTTPS site, against a censor | **Not reached** | |
| Every example in the manual proves | Met, by hand | A test runs only the tutorial. |

## It runs on her own machine

| Aim | Outcome | Evidence or reason |
|---|---|---|
| The client is split into an engine, a host and the newsroom | Met | `cli/tests/layout.rs` |
| The log's calls are split from its server | **Missed** | It was begun and dropped. The server is compiled for her program, and not linked. [Entry](other-systems.md) |
| The lab's clock hook leaves the trusted code | **Not reached** | It is still in `infra/net/src/clock.rs`. |
| A typed API, with an example of under 30 lines | Met | `apps/client/examples/send.rs` has 27. |
| Programs for Windows, macOS and Linux, with her whole job under Wine in CI | Met | arm64 ran once under qemu, and macOS never. Only Linux has the proxy. [Entry](other-systems.md) |
| `tools/release`, a package that passes the tutorial, and `verify.html` in CI | Met in part | Every product was built optimised, but in two runs. systemd itself never ran the units. [Entry](other-systems.md) |
| The README's first command takes under five minutes from cold | Met | 158 s, without link-time optimisation, which [showed no gain](fetching-ahead.md#other-ways-to-the-same-cores) in one comparison |
| An invitation fits a QR code | Met | 1,363 characters, and 1,952 at most. Only a simulated camera read it. [Entry](other-systems.md#a-shorter-invitation) |

## It can be run for years

| Aim | Outcome | Evidence or reason |
|---|---|---|
| The wire can be extended, and `admin relays` shows releases | Met | [Entry](extensible-wire.md) |
| CI rolls an upgrade through a loaded network | Met for files and items, and **missed** for `send` | 7 of 2,749 messages failed, each in a node as it stopped. CI's test pauses messages for that instant. [Entry](promise-check.md) |
| A desk for 200 items a day | Met | An editor can write first only to a reporter from whom she has had an item. [Entry](a-desk-for-a-busy-day.md) |
| The reporter's record and page | Met | [Entry](a-reporters-record.md) |
| Several devices for a person; an editor makes her own key, and locks her home | **Not reached** | |
| A host joins with one command and a token | **Not reached** | |
| Relays at home ask the router, state an outside port, and are told why IPv6 alone will not do | Met | Only a mock router was tried. [Entry](relays-at-home.md) |

## Checks, the manual and the release

| Aim | Outcome | Evidence or reason |
|---|---|---|
| An independent check of the promises on the final code, with the new work in its mix | Met | On `9900bd89`, at a small scale. [Entry](promise-check.md#the-check-of-release-090) |
| The ledger, the witnesses' set and waiting keys survive real power cuts | Met, with gaps | 90 cuts on 19 hosts showed no loss. One hold is in doubt, no prune was cut short, and backups were dropped in mid-run. [Entry](three-questions-at-scale.md) |
| At ten times the load, the share is within 2 points, through a burst and a lost site | **Missed** | 15 to 17 points, on hosts that withheld a tenth of their CPU. The burst and the lost site did no lasting harm. The simulator has no gap, and the cause is not shown. [Entry](three-questions-at-scale.md) |
| An hour at full size, which traces the growing memory and the silent shard | Met in part | No promise broke. The memory grows as bounded caches fill, and no shard fell silent, so that was not traced. [Entry](three-questions-at-scale.md) |
| A README of 700 words, and open bugs on their own page | Met | |
| A manual by reader, in 40,000 words | Met | About 39,000 with the README, from 79,700 |
| The performance page has only this release's figures | Met | Most are of builds just before the last. |
| CI is steady, and under 30 minutes | Met for its time | About 25 minutes. [Some seeded tests](after-the-crowd.md#tests-whose-limits-lie-near-their-means) fail on other seeds, and a disk that stalls for a minute fails others. |
| Fault tests move from the wall clock to virtual time | **Not reached** | |
| The changelog has each changed promise and upgrade step | Met | |
| A used 0.8.0 network is upgraded by those steps, and read back | Met | An item without a certificate becomes NOT KNOWN if the log was ever restored. [Entry](upgrading-a-used-network.md) |
| The main job is timed against 0.8.0 and the first working version | Met | 5,300 a second against the first version's 4,100, at a fifth of the size. [Figures](../docs/performance.md#against-the-first-working-version) |
| The cases, CI and the README's two commands pass on the final code | Met, but for five cases | Those are in the first table. |
