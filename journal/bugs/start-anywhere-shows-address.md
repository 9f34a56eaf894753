# `--start-anywhere` used forbidden relays needlessly

**Found by** the independent tests of the client's mends, four times over. No release had this.

| How it showed | Cause |
|---|---|
| Joins entered by a forbidden country although other relays worked. | The option turned the filter off. |
| Forbidden relays saw her address after a few seconds without her own link. | The filter yielded once no other relay had answered for 3 s. |
| They saw it after a new invitation, or an outage during `--via-landmark`. | She forgot her live relays because the new sample named only forbidden ones. |

**Fix.** The filter yields only if it leaves no relay that she knows. Silence cannot be the sign, since only a call to a forbidden relay would tell dead relays from a dead link.
So that dead relays do not shut her out for good, `--via-landmark` calls them once more. She forgets them if they stay silent between two answers from a landmark.
That needs UDP, and at first it was the only way: `join` refused a new invitation that named only forbidden relays, and advised a new invitation.
Next, `--start-anywhere` on that very `join` let it call them once hers were silent. But if her link was down as it began, they saw her address although hers were up.
So now `join` draws nothing from silence. It refuses, and names `--forget-relays`, by which she herself gives up the relays that she knows. They are forgotten only if the new ones let her in.

A single, rare call to the forbidden relays was dropped on paper. It would still show her address whenever her link came back just before it.

**Tests.** `her_consent_does_not_count_while_she_knows_a_relay_elsewhere_whatever_is_silent`, and `her_old_volunteers_are_tried_before_any_that_need_her_consent_until_she_has_forgotten_them`.
The first replaces a test that wanted the filter to yield to silence. The way back has `a_new_invitation_with_only_forbidden_relays_gets_her_back_once_she_forgets_her_own`, and the dead link has `a_join_that_begins_with_her_link_down_shows_no_forbidden_relay_her_address`.

**Cost.** If all her allowed relays have left, she is refused despite her consent, until she gives `--via-landmark`, which then takes 12 s longer, or joins anew with `--forget-relays`.

**No guess can replace her word.** Until the first packet leaves for a forbidden relay, a dead link and dead relays look the same, and the link may come back for that very packet. None of these was built:

| Option | Why not |
|---|---|
| A landmark's answer as a sign of her link | It shows the cooperative her address, and needs UDP. That is `--via-landmark`. |
| The invitation's word that her relays have left | It names only a sample. |
| Calling the forbidden relays for less long | It only makes the leak rarer, and leaves no time for TCP. |
| Never calling them | That was the first mend, which shut her out where UDP is blocked. |
