# One reporter's idle connections held up everyone's messages

Case: `transfer/idle-connections-block-messages`.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as 19.8 s for a message, behind 500 silent connections.

**Cause.** A silent connection kept one of 256 places for 20 s.

**Fix.** There are 512 places for messages and uploads alike. When one is needed, the connection that has been silent longest, and for at least half a second, is reset.

**Tests.** `silent_connections_make_room_for_a_message`.

**Cost.** In such a crowd an idle upload is reset, and resumes. Each further 512 silent connections that come at once delay a message by half a second.
