# A running outbox went by her home as it once was

**Found by** the independent test of the clients.

**It showed** as packets to relays in a forbidden country after `--no-start-anywhere`, and as an item that went on asking for a `network.toml` which she had put in place.

**Cause.** The app, `outbox --watch` and `post` read her home once, for as long as the outbox had any item.

**Fix.** Each of its sessions starts from her home as it is then.

**Tests.** `an_outbox_that_runs_on_goes_by_her_home_as_it_is_now`.

**Cost.** None.

**Left.** A session that is under way keeps the settings that it began with.
