# A steady delay of 6 s raises no alert

This is open.

**Found by** the independent test of audits and alerts.

**It showed** over UDP, under either timing. None of 10 reporters raised an alert for a delay of 6 s that lasted 30 to 40 s. Both of two did at 3 s, and at 4.5 s. The round trips are still Unproved.

**Cause**, read and not traced. [A look](long-diversion-raises-no-alert.md) is given up after 5 s, so the circuit passes for one that drops every packet.

**Options.** A longer wait was dropped on paper: it only moves the limit, and keeps dead circuits open for longer. No mend was tried.

**Test.** `known_issue_so_does_a_steady_one_of_six_seconds`.
