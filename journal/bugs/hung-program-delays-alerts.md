# A hung `--on-alert` program delayed later alerts

No case: the manual admitted it. A reading of the documents found it.

**How it showed.** Each later alert waited up to 95 s for each earlier one, on standard output too.

**Cause.** One loop printed an alert, and made all three tries, before it took the next.

**Fix.** Alerts are printed as they come. A new one goes to the program before any second try.

**Test.** `an_alert_on_which_her_program_fails_is_tried_again_only_after_the_next`.

**Cost.** A repeated alert can reach the program after a later one.

**Left.** The program runs for one alert at a time, as promised, so a new alert still waits for the try in hand.
