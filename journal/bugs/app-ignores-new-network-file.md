# The app lent clients from her home as it once was

Case: `clients/app-ignores-new-network-file`. The independent test of 0.7.0's clients found it.

**How it showed.** After two changes of keys, each `send` by the app failed, although she had the new `network.toml`.

**Cause.** The app read her home once.

**Fix.** It reads it for each loan, and lends an idle client only if the network and contacts are unchanged.

**Test.** `the_app_lends_by_her_home_as_it_is_now`, in `cli/tests/newsroom/loans.rs`.

**Cost.** A few small files are read for each `send`.
