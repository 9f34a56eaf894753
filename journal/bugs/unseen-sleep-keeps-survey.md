# A sleep that no clock saw kept its survey

Cases: `trust/later-restart-hides-sleep`, `twice/restarted-replica-overrules-lost-time`, `trust/replaced-replicas-hide-sleep`, `trust/damaged-note-revives-survey` and `trust/fresh-home-revives-survey`.

**Found by** the independent tests of 0.9.0.

**It showed** as Proved receipts under `--never US` at a bureau that had hibernated in Nairobi and woken in Boston. `status` and the audit passed.

**Cause.** An anchor kept its survey unless two replicas showed lost time, and only its own file remembered that they had. A restarted or new replica passed for one that agreed, and a missing file for no sleep.

**Fix.** A survey names [a stretch that other clocks vouch for](../a-vouched-stretch.md), and the directory renames one that has ended. Three leads went with it:

- An anchor carried payload while one replica reported lost time. It now stops at the first accusation.
- A damaged file of conflicts was dropped, and with it the word that an anchor is misplaced. The anchor now fails to start, and names the file.
- The uptimes came in unsigned tickets, so someone on the path could end a survey. The clocks now come by an authenticated call, and no ticket bears on a survey.

**Tests.** Those in `nodes/survey/src/timekeeping/`, `an_anchor_that_carries_cells_uses_a_ticket_only_once_its_clock_is_vouched_for`, and two on real processes in `cli/tests/outages/suspends.rs`.

**Cost.** [Listed with the design](../a-vouched-stretch.md#the-cost).
