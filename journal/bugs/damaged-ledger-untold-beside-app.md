# Nobody told her of a damaged ledger while the app ran

Case: `clients/damaged-ledger-untold-beside-app`. The independent test of 0.7.0's clients found it.

**How it showed.** Neither `send` nor `doctor` named the file.

**Cause.** Only the process that opened the store warned, on its own standard error.

**Fix.** The damaged file is itself the record. `doctor`, the app's page and each command that borrows from the app name it until she deletes it.

**Test.** `a_damaged_ledger_is_told_of_although_it_is_the_app_that_finds_it`.

**Cost.** Each of those reads her ledgers once more.
