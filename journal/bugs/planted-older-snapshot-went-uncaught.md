# The planted bug of accepting an older snapshot did no harm

**Found by** the test of planted bugs, once the directory had learned to close on any node's signed snapshot.

**Cause.** In the `rewind` world, the planners and landmarks now close the directory before a client is offered an older snapshot.

**Tried first.** Wiping the planners too, and stopping the lab's own follower. The landmarks were left, and in three runs no client got a circuit.

**Fix.** The planted bug switches off that guard as well as the client's.

**Test.** `an_older_snapshot_accepted`, unchanged.

**Cost.** The honest `rewind` world now tests the closing, and hardly the client's refusal.
