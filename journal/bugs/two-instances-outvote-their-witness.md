# A moved bureau of two instances had its honest witness suspended

Case: `proof/two-instances-outvote-their-witness`.

**Found by** the independent test of 0.5.0's proofs.

**It showed** when both instances were moved from London to Tunis. Rome, the only landmark that heard them too soon, was suspended, and messages to Tunis were Proved as never TN.

**Cause.** Each surveyor kept its own conflicts, counted them by key, and reported a verdict. Rome had two, so it reported itself. The instances forgot theirs as soon as Rome was dropped.

**Fix.** Anchors report what they saw, and the directory decides (`charges.rs`). A short time is a *charge* against the anchor that timed it, and against both once it is firm, which means that no stop of a clock explains it.
A charge lasts until its own anchor is surveyed. It suspends, unless the other anchor is firmly contradicted from two or more sites [at about the same time](old-charge-excuses-moved-bureau.md), and from more than this one is.

The anchor's side is `lookout.rs`. Its first short time stops it at once, and is written to its disk until the directory has it. It goes on timing the others while it is unlisted.

An instance that was down meanwhile has no charge, and the witness may be dead by the time that it starts. So an anchor at a suspended one's site must first time one of that one's witnesses.

**Tests.** `two_instances_that_moved_together_go_with_their_only_witness`, `an_anchor_stops_on_its_first_short_time_before_the_directory_knows`, and the tests of `charges.rs`.

**Cost.** The directory's state has a new format. The first witness of a move is unlisted for a second or two, until a second site has spoken. Where a site has one witness, both stay out,
as a landmark and a bureau in one town do when a single far landmark contradicts them.

| Option | Why not |
|---|---|
| Suspend both, always | One moved anchor would stop the dozens that saw it. |
| Excuse a witness if the other has lost its confirmation | Whoever can delay the honest one's packets would then clear the moved one. |
| Wait a moment before suspending the first witness | It may be the one that moved. |

Two sites that move at once have [their own entry](two-sites-outvote-their-witness.md).
