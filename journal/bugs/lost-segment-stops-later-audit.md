# An unreadable segment stopped an audit that did not need it, and let one pass that did

Case: `audits/lost-segment-stops-later-audit`. The independent test of 0.7.0's audits found it. [The archive's entry](../archive.md) had admitted the second half.

**How it showed.** A session ran from day 10 to day 12. The audit of day 12 stopped, and blamed a lost segment of day 0. An audit could also pass without seeing a second, worse receipt in the archive.

**Cause.** After the archive's error the audit read only the day before its first, and then went by whether a session had a gap.

**Fix.** It reads back until it has each session's first opening, which is saved before any of its receipts. It stops if that takes it into what cannot be read.

**Test.** `an_archive_that_is_down_stops_only_the_audits_that_need_it`, in `cli/tests/log/archiving.rs`, has a session of each kind.

**Cost.** An audit stops if only a session's opening is unreadable.
