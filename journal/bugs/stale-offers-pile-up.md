# Stale offers left ahead of fresh ones

**Found by** the simulator's twin of twice the load, before 0.9.0.

**How it showed.** At an endpoint too small to see a crowd, offers piled up behind a queue for 10 s. They then left first, although they could no longer be in time, and held up those that could.

**Cause.** Only a crowd shortened an offer's wait.

**Fix.** After a queue, a message that has waited 3 s is refused if a fresh one is behind it. A lone message, a retry, and a batch that was offered all at once still wait 10 s.

**Test.** `without_advice_no_stale_offers_pile_up_behind_a_long_queue`.

**Cost.** Those messages are refused, where they were delivered late.
