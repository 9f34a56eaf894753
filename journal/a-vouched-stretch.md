# A survey names a stretch that other clocks vouch for

## The problem

A machine that hibernates with a dead clock battery wakes in the same boot, with no time asleep. [0.9.0](leads-in-clocks-and-keys.md) looked for such a sleep in the uptimes of the directory's
processes, and kept the survey unless two of them showed one. So whatever took the evidence away kept the survey. The tests of 0.9.0 got [false proofs by five routes](bugs/unseen-sleep-keeps-survey.md).

## The rule

The default is turned round. An anchor declares a *stretch* of its boot, under a random name, and surveys and proved discs hold for that name alone. A process may declare an earlier name only if clocks
that were read within that stretch have since moved on just as far as its own. With no such word it draws a new name, which is then treated as a reboot is.

- **The clocks are machines', not processes'.** A replica gives its raw clock and a hash of its boot. A restart of the program, or of every program, then costs nothing.
- **A new clock speaks through the other anchors.** Each leaves its logbook in the replicas' memory. If all replicas reboot, an anchor that knew most of the old clocks and a new one says how they stand.
  Unless one of them has a tie to the new clock already, every anchor on another machine must agree.
- **Most replicas must vouch**, so one that is silent or cannot tell counts against. A replica on the anchor's own machine makes up the number, but never vouches alone. Nor does a clock vouch that has lost time itself.
  At the upgrade from 0.9.0 one voucher will do, as it did there, if no uptime accuses. Asking for most ended a survey in a rolling upgrade.
- **A tied clock that accuses is outvoted only if it has outrun every other anchor too.** Then it has jumped. Otherwise the vouchers may have slept along.
- **A process on a new clock accuses if it has run for longer than the anchor has counted since its last ties**, unless most tied clocks vouch.
- **A reading becomes a tie only once a later round is vouched for.** Otherwise a new replica's first reading, from after the sleep, would vouch for it.
- **News waits for the next round.** A timing, a first declaration, and the registration of an anchor that carries cells leave only when a round that began later is vouched for.
- **The directory's leader renames a stretch that has ended.** It knows that from the last boot that it heard of, which it already kept. This also covers anchors that still run 0.9.0.

## Options

These were settled by argument and in the model.

| Option | Why not |
|---|---|
| Patch each route | In the old rules the search finds the five, and many mixtures of them. |
| Ties in the directory's replicated state | A new command and a new save, so no rolling upgrade. A tie is worthless once its clock has rebooted, so replication would add nothing. |
| Ties on the anchor's disk alone | Safe, but a lost `data` would end a sound survey. |
| Ties at each replica alone, on its disk | A second file format, and the replica cannot bracket a reading without a second round trip. |
| Only processes as witnesses | Stopping and starting a whole network would end every survey. |
| Count on the old name with the lost time added | Nobody knows that time when no clock can tell, and an old file would draw a name twice. |
| Sign the tickets | A signature for each stranger's datagram, or a new key agreement. The calls between nodes are authenticated already. |
| Any one voucher will do | A replica in the same rack sleeps along. |
| Vouchers as many as the silent, leaving out those that cannot tell | It was the first rule, and [fellow sleepers kept their surveys](bugs/sleepers-vouch-for-each-other.md). |
| Most of the other anchors, for a new clock | Three instances that sleep together outvote one rebooted landmark. Uptimes do not help if the replicas restart at the waking. |
| One shared clock as the bridge to a new one | A replica that slept along then vouches three times, through any anchor that read it afterwards. |
| Allow drift without a limit, as 0.9.0 did | After a month's absence it excuses 43 minutes of sleep. It now ends at a minute. |

Two first thoughts were wrong. Comparing through every clock that two anchors share would accuse both after a month, from drift alone, so only their newest ties count.
And a replica that answered with less time than had passed was to vouch, as in 0.9.0; but it may just have slept longer.

## The search

`nodes/survey/src/timekeeping/tests/` runs the real `Timekeeping` and `Surveys` with three anchors and three replicas. It draws histories of 32 events: sleeps, stops and starts, damaged, lost and old files, surveys,
and restarts, reboots, replacements and cuts of replicas. No anchor that has moved may work under its survey once it has restarted or heard from most replicas, and no survey may return.
The present rules pass 20,000 histories, and 10,000 more in which one or two anchors sleep together, with or without a replica, while machines reboot. With a copy of the old rules, 4,000 histories give these, shrunk:

| Case | History |
|---|---|
| `trust/later-restart-hides-sleep` | sleep, restart two replicas |
| `twice/restarted-replica-overrules-lost-time` | sleep, restart one, cut another |
| `trust/replaced-replicas-hide-sleep` | sleep, replace two |
| `trust/damaged-note-revives-survey` | sleep, the survey ends, damage the file, start |
| `trust/fresh-home-revives-survey` | sleep, the survey ends, wipe the disk, start |

## The cost

Each anchor makes one small call a second to each replica, and a round waits half a second for a dead one. These need no operator: a rolling restart, a stepped date, a lost or old disk of an anchor,
a restart of every replica or of the whole network, and a reboot or replacement of every replica while every other anchor runs on and answers. These now end a sound survey, which leaves a proved disc or needs `resurvey`:

- Most replicas reboot or are replaced at once, or one does while another is down, and some other anchor has rebooted too, or is silent for some 20 s. A lone anchor is always in that case.
- A replica's clock jumps ahead by over 5 s while some other anchor is silent, or it falls behind while another replica is down.
- An anchor loses its disk, and every replica restarts before it is back.
- Most replicas' clocks jump or stand still by over 5 s at once. For a directory of one, that is any such jump.
- An anchor's program is away for so long that the clocks drift a minute apart.
- An upgrade from 0.8, which kept no readings, unless the whole directory is on the anchor's machine. From 0.9.0, one in which every replica restarted since the anchor's last ticket, and some other anchor is not upgraded with it.

On real processes, with a boot for each host, a network of 0.9.0 kept every survey through a rolling upgrade, and through one with a full stop. Both then kept them while every replica passed for rebooted.
`peak` at scale 0.004 proved and saved 1,660 of 5,333 round trips, and 0.9.0 proved 1,654. Each of these is one run, on a busy machine.

An anchor that reaches only a minority of the replicas stops after 30 s, and goes on when they are back. One whose file of conflicts is damaged does not start.

## What is left

[The processor's counter](the-counter-under-the-clock.md) has since closed the first two of these on most machines.

**A woken anchor works until its next round.** That was up to 15 s, and without end if it heard no replica. It is now a second and the round, or 30 s if most replicas are silent.
It matters only if the directory never dropped the anchor: once dropped, it registers again only after a round. No round can close it, since the sleep can fall just after the answer, and leaves no trace on the machine.
Asking the directory before every cell would, and [costs what a lease of no length does](what-no-node-can-mend.md). Watching the links was passed over: a hibernated guest behind a moved router sees no change.
No real machine was hibernated.

**Clocks that all stand still together** look like clocks that run. That covers a trial on one machine, most replicas sleeping along while the rest reboot or are silent,
and all anchors sleeping while most replicas reboot, if their processes start within 5 s of the waking or after it.

**An [uncounted](bugs/directory-suspend-ends-surveys.md) sleep of the directory, or its reboot while an anchor is down, ends sound surveys.** The survivors see what fellow sleepers would. Each has a `known_issue_` test.
