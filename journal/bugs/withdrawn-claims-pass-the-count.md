# Claims that she withdrew were not counted

Case: `clocks/withdrawn-claims-pass-the-count`.

**Found by** the independent test of 0.5.0's clocks.

**It showed** as 72 more round trips on a circuit that should have stopped, while the log was held.

**Cause.** A withdrawn claim was counted only when the log's verdict came.

**Fix.** Clocks withdraw nothing any more. A position that expires or is corrected still does, and those claims are counted before any more payload leaves, and signed at once.

**Tests.** `claims_that_she_withdraws_are_counted_at_once`.

**Cost.** None.
