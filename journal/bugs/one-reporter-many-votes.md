# One reporter could begin a limit on the others

**Found by** a reading of the code, before 0.9.0.

**How it showed.** With a third of an endpoint's circuits, she could say that her cells were late, and the endpoint then advised everybody to send less.

**Cause.** Each circuit had a vote, a guest's too.

**Fix.** The endpoint tells its table whose each circuit is. Each credential has one vote in a poll, and a guest has none.

**Test.** `one_reporter_or_guests_with_most_of_the_circuits_limit_nobody`.

**Cost.** A look-up in a small map for each cell. An endpoint needs four reporters to see a crowd, and no longer four circuits.
