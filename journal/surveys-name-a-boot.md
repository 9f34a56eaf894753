# A survey names one boot

## The problem

Up to 0.6.0 an anchor confirmed its place by its remembered times to its neighbours. That is a detector, and a sound run gives
the same evidence as a fault: longer routes look like a move, and a short move looks like nothing. [moved-anchors.md](moved-anchors.md)
measured that moves of a few hundred kilometres often passed. In the other direction, a bureau whose uplink gained 4 ms was delisted.
The rules had grown to over 3,100 lines with their tests, and the manual needed three tables of exceptions.

## The rule

A steady machine cannot move within a boot. So a survey holds for one boot, and any other boot is listed only with a disc that light
proves: a timer's disc, widened by half the way that light goes in a vacuum in the round trip. Delay only widens a disc, and silence
only withholds one, so there is nothing to guess. The argument is at the top of `nodes/directory/src/surveys.rs`.

## Choices

These were settled by argument, before any code. Only the figures at the end are measured.

**Where the boot is declared.** In the UDP registration it would have changed a stored command, and needed a second path for timings
anyway. It goes in the anchor's dispatch instead, over its authenticated connection, sealed by its circuit key. The first plan took the
anchor's address from that connection too. That is wrong wherever calls leave from another address than cells, as under the lab's seam.
So an anchor now registers at once, placed or not, and the registration alone says which run is the latest.

**Who can answer a timing.** A second key for each run would have left the relay's code alone, but then the listed circuit key would
vouch for nothing. The answer is an HMAC under the X25519 secret of the two circuit keys. That would let any stranger buy a key
agreement from any relay for 64 bytes, so the challenge carries a pass that only anchors are told. Keys agreed in advance would have
taken the agreement out of the timed path, at the price of state shared with the packet loop. Conflicts use the same challenge, so
nobody on the path can forge a stop.

**The first boot.** The directory takes the first boot that it hears of. That alone fails if the machine was first started out of its
reach and then moved, so the home notes its first boot too. The home alone fails for a copy that was never started. A restore closes
every open survey, since the first boot may be in what it lost. Old releases' commands became variants of their own, which open
nothing: replayed under the new rule, a founding command would have opened every survey of an upgraded network.

**Upgrades.** Naming whichever boot first runs the new release would need no step. But an old survey may already be false, and an
upgrade is when machines get rebooted. So nothing is listed until `resurvey --all`.

**Chains.** A proved disc can prove another, or the second reboot at a site would need a person. The root alone does not say what a
disc rests on: a timer in the middle that was not steady spoils it too. So the entry also has eight bytes of each timer's key, for at
most eight, and a disc falls with any of them. That costs up to 107 bytes in an entry.

**The narrowest disc.** A changed entry ends its anchor's circuits, so a disc is replaced only by one that is narrower by a fifth and by 5 km.

**Whom a conflict stops.** "Always the newer survey" is one sentence, but then an old anchor that has moved stops everyone who sees it
and stays listed. "Always both" lets a mistyped newcomer stop a bureau. A trial before listing is not enough either: an error that
jitter hides in 19 answers of 20 passes it. So a survey is a newcomer for ten minutes, and after that both stop.

**Clones.** Two boots under one key take turns in the listing, each with its own true disc. The danger is the operator naming the wrong
one, so `resurvey` challenges the last two runs, and refuses if both answer.

**What went with the old rules.** The check of a steady anchor's clock against landmarks' clocks. It showed a stop only afterwards,
and never one that catches up. A stop during a timing still shows as an answer that is too soon.

## What went wrong on the way

At first a conflict was settled once one side was stopped, so that a wrong survey took one other anchor with it at most. Reading
[an old bug](bugs/two-instances-outvote-their-witness.md) again showed the flaw: a misplaced bureau's first instance stops its only witness,
and the second works on. A stopped anchor now goes on timing, and counts against every survey that is no later than its stop.
The price is that one wrong place among equals stops every anchor that is too near to it.

`resurvey --steady true` returned while the snapshot still listed the old entry, so `status` said that all was well half a second
before the bureau dropped out for its trial. The upgrade test caught it. The command now waits for the trial, and says if it failed.

## Figures

On virtual time, with 200 µs between siblings, one reboot gives a disc of 31 km, and each further step of a chain adds 30 km. Paris timed
only from Frankfurt gets between 700 and 800 km.

On real processes, five sites with Internet-like delays were rebooted in turn, each with its own boot id, on a busy machine, while four
reporters kept sending. That was one run. None of 339 sends failed, the longest wait was 2 s, and nobody gave a command. Anchors with a
sibling ended with discs of 60 to 173 km. Landmarks alone at their sites ended with 709 km (London), 1,222 km (Milan) and 2,500 km
(Madrid), which is true and of little use. So the manual asks for two anchors at each site.
