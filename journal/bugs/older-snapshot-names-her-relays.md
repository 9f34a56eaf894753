# She took relays from an older snapshot

Cases: `twice/cut-off-bureau-gives-older-snapshot`, `trust/way-back-uses-older-snapshot`.

**Found by** the independent tests of 0.9.0.

**It showed** when a bureau or a landmark was cut off from the directory. She called a relay that had been banned since.

**Cause.** Only a lease's head was compared with her newest snapshot. Plans, scouts, contacts and signs had only their signature checked.

**Fix.** `Heads::admit` is the only way to a verified head, and takes the newest number that her home has used. An old plan is asked for again, and does not count as a planner's silence. At first it did, and hid the true refusal behind "no planner answers".
An endpoint kept its proof of the volunteers for 1 ms a relay after a new snapshot, which honest clients would now refuse. It makes one for each snapshot in which it is asked. Its own word that the old one still holds would have been cheaper, but a stolen endpoint could then name a banned relay.
A damaged ledger could lose the number. It is now also the name of an empty file in `newest/`, which needs no second sync.

**Tests.** `no_plan_and_no_contacts_are_taken_from_an_older_snapshot`, and `her_newest_snapshot_outlasts_her_ledgers_and_no_landmark_may_give_an_older_one`.

**Cost.** With 6,000 relays an endpoint made a summary at most every 6 s, and now up to once a snapshot. That was not measured at full size. An endpoint of 0.9.0 can hold a new client's plan up for as long.
