# `status` passes while a rebooted anchor keeps some reporters from sending

**Found by** a reading of the runbook against the promise that `status` fails when something needs the operator.

**It shows** after the only landmark in Madrid has rebooted, and is listed with a disc of 1,045 km. A reporter there who used never-twice was refused until `resurvey`, and `status` exited 0 throughout. It did print the disc and the command.
Under five policies that each forbade one far country, she sent as before.

**Cause.** Whether a disc is too wide depends on each reporter's place and policy, which `status` does not know.

**Open, and no rule of `status` alone can mend it.** A reboot in place always gives a proved disc, and that is always wider than the surveyed one.
So for every such disc, some area that a reporter may forbid touches it and misses the surveyed disc. A `status` that passes only if every policy is served must fail after every reboot, which must need no operator.
Only reporters' policies tell the two apart. She is refused with the cause, and told to ask for a survey. No proof is false.

| Way | Outcome |
|---|---|
| Fail for a wide disc | Built, and taken out. A rolling reboot waits for exit 0 between sites, and must need no operator while reporters can send. |
| Fail only if every instance of a bureau has a wide disc | Not built. It misses the landmark that showed the bug. And a site with one anchor is timed from another city, so each reboot of it would need the operator. |
| Fail once a planner has refused someone whom the surveyed disc would serve | Not built. Any one reporter could claim such a town and policy, and [reporters' word must not fail `status`](two-reporters-fail-status.md). It would also tell of one reporter's place, which planners keep to themselves. |
| Ask the planners as `admin advise` does | Not built. That counts only groups of five reporters, and takes seconds of each planner's time for each `status`. |

**Test.** `status_fails_once_a_proved_disc_has_kept_a_reporter_from_sending`. It reboots an endpoint, since a network on one machine needs no landmark.

**Mended in 0.9.0, by a line that no policy draws.** `status` fails once a disc is over 150 km wider than its survey, which is a round trip of 1 ms. A timer in the same building adds less, so a site with two anchors still reboots with no operator.
A site with one does need her, and `status` now says so. A narrower disc can still cost a policy that had under 1.5 ms to spare in a stage. The test now passes, as `status_fails_once_a_proved_disc_has_kept_a_reporter_from_sending`.
