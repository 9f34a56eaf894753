# Refusals that said more than was known

Four messages stated as fact one of two things that the program could not tell apart.

| She was told | The other history with the same evidence | Now |
|---|---|---|
| "You are in DE" | She gave a German town, is elsewhere, and her pings are too slow to place her. | `TownInside` speaks of the town. `ClientInside` needs pings that place her. |
| "Your own connection adds 60 ms" | Her link is quick, and she is 60 ms from where the relays are. | The message names both. |
| "No such service" | Another instance has it, and was silent or would cost her open connections. | `UnlistedHere`, until every instance that she may use has said that it lacks it. |
| "Try again shortly" | Every circuit is stopped for the session. | `AllStopped`, which says to restart. The planner already knew, and gave both one cause. |

Reaching the other instance beside her open connections would need circuits to two instances at once. That was not built, and its
two tests are still expected to fail.

A refusal also named a bureau with the least slack that gives a plan, which one more millisecond in her pings reversed. She is now told only of
one with 1.2 ms more than that. Naming only safe ones (3 ms) would have dropped more advice that works. A client that tries bureaus by itself
still gets the close calls.

## The alarm in `status`

A stage that beats light is a reporter's word, and she can lie. As a note with exit 0 nobody would read it, and a misplaced anchor means false proofs.
So it fails `status`, for an hour after the last report or until a disc changes. A liar can keep `status` failing, but stops nothing.
