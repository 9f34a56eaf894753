# Any shard saves any run

**Problem.** When a whole shard was down, a client opened a new session on another. Her earlier claims named the old session, and so its shard, and waited for it: 11.9 s at p99
in `outages`, where the shard is away for 10 s, and for ever if it never came back.

| Design | Catches | |
|---|---|---|
| Move sooner, and gather claims for less time | Fewer, never none | A claim is made after its round trip, so those of the last two seconds always wait. |
| Sign the claims again under the new session | None | Unsound: the old session's count would show a gap, and a run that the dead shard did save would count twice under two ids. |
| **Let another shard store the same run** | None | Chosen. |

The tie between a session and a shard turned out to protect nothing. A verdict depends only on the run and its snapshot, and a shard keeps the snapshots that its records name. An audit
already read every shard, failed if one was down, and counted each id once, since a late retry is stored twice. Three checks went: the leader's, the audit's, and the verifier's, which now takes
the shard from the checkpoint's signed origin. No stored format changed. The client's second session, and its outbox's state for each shard, went too.

The endpoint decides, since it sees the silence of all its clients' runs at once. With real processes, `outages` at scale 0.1 on 8 cores, seed 5, offer to saved for that shard's clients was 3.1 s at p99
and 3.9 s at worst, and saving paused for 1.3 s. Without a fault it is about 2.4 s at p99.

**What it costs.** A run that was under way may be in two shards, so their counters can add up to a little more than an audit's. A leader's election that takes over a second sends
some runs elsewhere. Older releases refuse a record that lies outside its session's shard.

**What went wrong.** At first every other shard could stand in. When twenty were all slow at once, each of 150 endpoints went from one to the next, sending its batches again at every step, and
the handshakes kept the replicas busy for a minute after the load had ended. An endpoint now has two stand-ins, and uses one only after it has passed an empty write within a second.
