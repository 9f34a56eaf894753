# A few hundred downloads at once brought the proxy down

Case: `transfer/many-downloads-collapse`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as circuit after circuit spoiled, and 30 to 175 of 500 downloads failed, with no fault.

**Cause.** A small exchange took no turn, though its reply could hold 32 kB. And each new circuit added an exchange to every stream, even one that had some waiting.

**Fix.** Room for bytes that the service has not announced has a window of its own. Past it, an exchange has room for one cell, and the rest is fetched at the pace. A nudge waits for the exchanges in flight.

**Tests.** `nudges_do_not_pile_up_exchanges_and_none_is_forgotten`, `many_streams_at_once_leave_room_for_about_one_window`.

**Cost.** In such a crowd a reply of over 1 kB takes one more round trip.
