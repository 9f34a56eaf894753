# Run again, a command about witnesses did its work twice, or not at all

Cases: `witnesses/rerun-replaces-witness-again`, `backups/replace-witness-again-replaces-twice` and `operator/first-witnesses-cannot-rerun`. The independent tests of 0.7.0's witnesses, backups and operator's commands found them.

**How it showed.** `replace-witness X --new X` threw out the witness that its first try had named. The upgrade's `add-witnesses` listed no home, and advised `found-witnesses`.

**Cause.** Nothing told a second try from a second order.

**Fix.** Each new witness has a mark under `pending/` until the operator has been told the outcome. `found-witnesses` had the same fault, and uses the same marks.

**Test.** `a_second_replacement_waits_for_the_first_and_a_second_try_replaces_nothing` and `the_first_witnesses_of_an_upgrade`, in `cli/tests/orders/`.

**Cost.** None.

**The case later failed for another reason.** `status` called the new witness cut off from the bureau. The first guess was the rarer pings between nodes. But an idle endpoint reads no witness, so it tried the old one's key at the new one's address.
It now reads the set beside its pings, and pings again if that has changed. The test is `the_first_status_after_a_replacement_in_place_calls_no_witness_cut_off`.
