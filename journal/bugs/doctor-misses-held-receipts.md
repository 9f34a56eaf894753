# `doctor` said that no receipt waited, while a stopped command held one

Found by the independent test of 0.6.0's clients and connectors. Case: `doctor-misses-held-receipts`.

**How it showed.** A `send` left an unsaved receipt, her proxy took it over, and she stopped that with Ctrl-Z. `doctor` exited 0 with "none waiting to be saved", and the log lacked it.

**Cause.** It spoke only of its own outbox, and takes over no ledger whose command lives.

**Fix.** After its own, it waits up to 5 s for the runs that are then in any ledger of the home. If one stays, it says that another command holds it, and exits 1. A busy proxy's later runs do not count.
Sending them itself was considered. It would store copies of a sound proxy's runs at every `doctor`.

**Test.** `the_doctor_tells_of_unsaved_receipts_that_a_stopped_command_holds`, which fails without the fix.

**Cost.** Beside a busy command, `doctor` takes as long as that one's present receipts do.
