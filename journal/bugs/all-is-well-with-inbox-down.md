# Status said that all was well while nobody could send

Cases: none. The tests of cut links noted it (`cut-links.md`), and an independent test of 0.5.0 added the planner and the bureau.

**How it showed.** "All is well" with a bureau's inbox down, just under "nobody can send", with no planner or bureau, and with the planner cut off
from the bureau.

**Cause.** `status` looked only at whether each enrolled node answered.

**Fix.** In its checkup an endpoint connects to its inbox, resets the connection, and calls each planner. Too few relays, no planner and no endpoint
are problems too. All but the planner's link count once a reporter is enrolled, since a network that is being set up has no volunteers or inbox yet.

**Test.** `a_dead_inbox_and_a_lack_of_relays_planners_or_bureaus_are_problems`, in `cli/tests/orders/status.rs`. The planner's link:
`status_names_a_planner_that_the_bureau_cannot_reach`, in `cli/tests/outages/main.rs`.

**Cost.** Two new causes in `--json`, and one connection to the inbox for each `status`.

## An inbox that hangs, or is dead behind a forwarder

**It showed** as "all is well", since the kernel or the forwarder still took the connection. And a forwarder that read the message and answered with text was taken for the inbox.

**Cause.** Nothing told the endpoint that a service is `alibi inbox`, so it could neither ask it anything nor judge its answers.

**Fix.** `protocol = "inbox"` tells it. The checkup then sends an empty message, which the inbox answers once it has synced a nameless file, and only `Stored as` counts as delivery.
A plain service named `inbox` is sent nothing. It is down if it speaks or hangs up within 0.3 s, or if it is on the endpoint's host and has not accepted within 3 s.

**Tests.** `status_sees_an_inbox_that_accepts_and_hangs`; the first test above, whose inbox was a listener that never accepted, has a real one and pauses it. In `nodes/endpoint`:
`only_an_inboxs_own_word_shows_that_it_is_up`, `a_forwarder_that_ends_the_connection_or_speaks_first_has_no_inbox_behind_it`, `no_other_programs_answer_is_taken_for_an_inboxs`.

**Cost.** A sync for each `status`. An inbox that was listed as plain kept both faults, until [its name came to decide](plain-inbox-trusts-forwarder.md).
