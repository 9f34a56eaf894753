# `--start-anywhere` used forbidden relays needlessly

**Found by** the independent tests of the client's mends, three times over. No release had this.

| How it showed | Cause |
|---|---|
| Joins entered by a forbidden country although other relays worked. | The option turned the filter off. |
| Forbidden relays saw her address after a few seconds without her own link. | The filter yielded once no other relay had answered for 3 s. |
| They saw it after a new invitation, or an outage during `--via-landmark`. | She forgot her live relays because the new sample named only forbidden ones. |

**Fix.** The filter yields only if it leaves no relay that she knows. Silence cannot be the sign, since only a call to a forbidden relay would tell dead relays from a dead link.
So that dead relays do not shut her out for good, `--via-landmark` calls them once more. She forgets them if they stay silent between two answers from a landmark.

A single, rare call to the forbidden relays was dropped on paper. It would still show her address whenever her link came back just before it.

**Tests.** `her_consent_does_not_count_while_she_knows_a_relay_elsewhere_whatever_is_silent`, and `her_old_volunteers_are_tried_before_any_that_need_her_consent_until_she_has_forgotten_them`.
The first replaces a test that wanted the filter to yield to silence.

**Cost.** If all her allowed relays have left, she is refused despite her consent, until she gives `--via-landmark`. That then takes 12 s longer.
