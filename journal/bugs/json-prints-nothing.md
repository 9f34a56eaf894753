# Some failures printed no JSON, and `doctor` named a problem that was over

Cases: `links/json-prints-nothing-on-some-errors`, `known/doctor-names-problem-and-passes`.

**Found by** the independent tests of 0.9.0.

**It showed** in `relay status`, `explain` and any bad option; and in `doctor --via-landmark`.

**Cause.** Each command printed its own object, if it got that far. `doctor` printed each attempt's problem.

**Fix.** `main` prints an object for any failure that has none. `doctor` prints the problem of its outcome.

**Tests.** `every_command_with_the_option_prints_an_object_even_if_it_cannot_begin` walks the tree of commands. The upgrade test of a home with no volunteers checks `doctor`.

**Cost.** None.
