# A disowning during an upload was ignored

The independent test of the fixes to proofs and certificates found it.

**How it showed.** The operator disowned the instance through which a file was going. It went on through the other, and `send-file` exited 0 with all its content Proved.

**Cause.** [Only the other attempts](resumed-file-ignores-disowning.md) were held to the roster. The client counts its own.

**Fix.** If the roster has any disowned anchor, the endpoint looks up the session in hand too.

**Test.** The end of `a_sender_learns_that_an_anchor_which_timed_her_item_or_an_earlier_attempt_is_disowned`.

**Cost.** On such a network, each file's verdict waits for every shard, for up to 15 s, and needs the shard that has its session.
