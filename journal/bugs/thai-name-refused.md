# An ordinary Thai name was refused

The independent test of 0.7.0's input found it.

**How it showed.** A name of over 21 Thai letters could not be invited.

**Cause.** People had the nodes' limit of 64 bytes.

**Fix.** A person's name may have 256 bytes.

**Test.** `a_spreadsheets_column_gives_the_names_that_it_shows`, in `apps/operator/src/people.rs`.

**Cost.** None.
