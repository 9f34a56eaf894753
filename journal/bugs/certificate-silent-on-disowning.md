# `verify` did not say that it had no list of disownings

A later independent test of 0.7.0's clients found it.

**How it showed.** With no list, or an old one, a disowned item's certificate got only "The certificate holds".

**Cause.** That path returned before the words that an export gets.

**Fix.** It gets the same words.

**Test.** `a_certificate_is_small_and_holds_offline_for_its_own_files_alone`.

**Cost.** None.
