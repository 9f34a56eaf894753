# The judge took an end's word that it had declined a cell

**Found by** [the review of changed tests](loosened-tests.md).

**It showed** when an endpoint called a detoured request declined, and answered it. A straight copy came later, and only that was judged.

**Cause.** The wire cannot see an end's replay window, so it [must be told](../copies.md#fourth-rule-the-first-that-the-end-did-not-decline), and it never checked what it was told.

**Fix.** It checks the word against the deed. An endpoint's first reply cell, and a client's handing on of the reply, show that the end had every cell. If it had by then declined all that had come of one, their ways are judged too.

An end that lies and then waits for the copy is not caught, and need not be: it has the same bytes at the same time as an honest one. If it uses the earlier cell's time, that is checked against the copy's way.

**Tests.** `a_detoured_cell_is_judged_although_the_end_that_took_it_says_that_it_did_not`, `an_end_is_believed_only_if_it_waited_for_the_copy`.

**Cost.** None in the product.
