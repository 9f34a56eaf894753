# One bad sector in her ledger stopped every command

Case: `storage/bad-sector-in-ledger-stops-her`. The independent test of 0.7.0's storage found it.

**How it showed.** Every command that connects ended with a bare "Input/output error". Two known issues lay beside it: a ledger or last record that was noise gave no warning, and megabytes of noise stalled her.

**Cause.** A read's error was passed up. Noise has a length that runs past the file's end, as a write that was cut short does. The search for the next sound record ran a checksum over every length that fitted.

**Fix.** A sector that cannot be read counts as damaged, and the reading goes on after it. Last bytes pass for a cut only if they decode as the start of a commit. The search decodes before it checks.

**Test.** `a_bad_sector_costs_only_its_own_commits` and `noise_is_damage_however_much_there_is`.

**Cost.** A read that fails only once sets the file aside too. Nothing is deleted, and the manual says how to put it back.

**Left.** A file that has only lost its end is what a crash leaves, so nothing can report it. Noise of under about ten bytes can look the same.
