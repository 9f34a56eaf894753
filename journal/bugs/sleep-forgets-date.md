# After a sleep, a confirmation must ask a bureau

Found by the independent test of the rule that dates a confirmation. No release had it. Cases: `sender/sleep-forgets-date`, and from the test of a fix `sender/long-sleep-hides-stop`.

**How it shows.** After a suspend, `confirm` calls a bureau. If the Wi-Fi is not up yet, her next send is refused, and she confirms once more.

**Cause.** Sleep does not count as time that has passed since she heard a bureau.

**Tried, and undone.** Counting it gave a false proof: a sleep that the kernel measured two hours too long hid a later pause of two hours. Counting it only in the guesses would not do, since the hardware clock that measures a sleep also sets her date, and both guesses would be fast together. A program's own sleep was counted before that too, and is not.

**Tests.** `a_sleep_that_was_measured_too_long_hides_no_pause`, which failed first. The former test "a confirmation after a sleep needs no call" was expected to fail.

[The rule with no dates](slow-date-hides-pause.md) does not mend it. With no word from the network, only the hardware clock tells how long she slept, and a floor that rests on it can be too high.
Since [no time at all is added to a floor](directory-pause-hides-hers.md), the same holds without a sleep, if her last circuit opened long before.

**Since then.** [A proof has no position](../no-position.md) now, so nothing can expire one or rest on one. That code and its tests are gone.
