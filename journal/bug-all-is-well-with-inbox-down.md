# Status said that all was well while nobody could send

Cases: none. The tests of cut links noted it (`cut-links.md`), and an independent test of 0.5.0 added the planner and the bureau.

**How it showed.** "All is well" with a bureau's inbox down, just under "nobody can send", with no planner or bureau, and with the planner cut off
from the bureau.

**Cause.** `status` looked only at whether each enrolled node answered.

**Fix.** In its checkup an endpoint connects to its inbox, resets the connection, and calls each planner. Too few relays, no planner and no endpoint
are problems too. All but the planner's link count once a reporter is enrolled, since a network that is being set up has no volunteers or inbox yet.

**Test.** `a_dead_inbox_and_a_lack_of_relays_planners_or_bureaus_are_problems`, in `cli/tests/orders/status.rs`. The planner's link:
`status_names_a_planner_that_the_bureau_cannot_reach`, in `cli/tests/outages/main.rs`.

**Cost.** Two new causes in `--json`, and one empty connection to the inbox for each `status`. An inbox that takes connections and then hangs is not
noticed, nor is any other service.

**Passed over.** Closing that connection cleanly would show a hung inbox, but any other program under that name would take it for an empty message.
