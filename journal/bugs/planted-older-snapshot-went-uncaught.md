# The planted bug of accepting an older snapshot did no harm

**Found by** the test of planted bugs, once the directory had learned to close on any node's signed snapshot.

**Cause.** In the `rewind` world, the planners and landmarks now close the directory before a client is offered an older snapshot.

**Tried first.** Wiping the planners too, and stopping the lab's own follower. The landmarks were left, and in three runs no client got a circuit.

**Tried next.** Having the plant switch off that guard as well. The honest run then hardly tested the client's refusal.

**Fix.** The plant removes only the client's refusal. In the test's world the planners and landmarks lose their disks too. The lab forgets its own view when the witnesses go back.

**Test.** `an_older_snapshot_accepted`. The built-in `rewind` world still tests the closing.
