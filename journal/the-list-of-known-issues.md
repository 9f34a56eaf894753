# One row for each open bug

**The problem.** The README of 0.9.0 said that its list had every open bug. An independent reading of the journal and the tests found 47 rows that it left out, and 11 that it understated.
Five ways to a false proof had moved from the list to the table of what is trusted, with no fix. Some rows held four bugs, and none said which test was its own.

**Options.**

| Option | Why not, or why |
|---|---|
| Keep breaches of trust out of the list | A user who gets a false proof does not care which page had warned of it. They are listed first again. |
| Mark how each was tried | The marks changed nothing that a user would do. Each bug's file says that. |
| One row for each bug, with what to do and its test | Chosen. The page is longer, and a row can be checked against `git grep known_issue_`. |

**The tests.** An expected failure must fail for its bug's own reason, so only its last assertion says "a known issue", and several first run a control that passes.
Where the bug is a wait of minutes, the test waits 12 to 20 s, which a busy machine can only make fail more surely. Three stand at some distance from the bug:

- The simulated connections have no handshakes, so the satellite link's test has a slower link than the real case.
- The test of many editors weighs their list against the cap, and enrols nobody.
- The test of the ledger shows one prune's growth, and does not go on to 128 MiB.

A cosigner that is down across the upgrade from 0.8.0 has no test, since that takes the old program. Nor has `AllStopped` in a long session: in the rig, 100 late round trips among 5,000 did not show it.

**Not tried.** No fix was attempted for the bugs of size, of one ailing part, and of networks and hosts that these tests show. What a row says to do follows from its cause or its case's control, and most of that advice was not run.
