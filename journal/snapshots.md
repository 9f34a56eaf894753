# Two roots in a snapshot

**Problem.** A client must know that the landmarks and endpoint of its circuit are in the snapshot that its lease is
on. With 6,000 relays and 5% churn an hour, a relay joins or leaves every six seconds, so nearly every lease renewal
names a new snapshot. This was worked out from the sizes, before anything ran.

**Options.**

| | Renewal, computed from the encodings | Why not |
|---|---|---|
| One root over all entries | Head, plus four paths of 13 hashes: about 2.3 kB, three cells | 3,000 renewals a second would add packets to every hop, for volunteers' entries on which no proof rests |
| The endpoint's word alone | About 20 bytes | An exported receipt must be checkable with the directory's key alone |
| **One root for anchors, one for volunteers** | Head only, about 190 bytes, riding on a data cell | Chosen |

Only the last was built. Anchors (landmarks and endpoints) change when one restarts or is suspended, and only then
does a client fetch paths. Volunteers' entries reach it inside plans as advice: a wrong one cannot build a circuit,
because the circuit key would not fit, and cannot enter an inequality, because a receipt has no field for its place.

**Timings stay out.** Surveyors' times change every few seconds for every relay. In snapshots they would make each
delta as large as the list, to be kept for ever. They go straight to the planners, and the directory hears only
whom to drop.

**One call is both feed and lease.** A follower's long poll ends in a quorum-confirmed read, and is dated from when
the follower asked. There is no separate lease call whose answer could be newer than the follower's copy.

# Storing only the anchors that changed

**Problem.** The directory, and each segment of the log, wrote every anchor again whenever one changed. So a rolling restart cost the square of their number, for ever.

| Option | Why not |
|---|---|
| Rebuild a list from the directory's deltas | Thousands of volunteers' changes may lie between two anchors', and a shard has no deltas. |
| Each list as its difference from the last whole one | Under a rolling restart those differences grow too. |
| **A whole list, then each change, until they are as long as it** | |

I built only the last. A row already held an offset and a length, which now cover the whole list and the changes since. So a list is still one read, and a released row is one with no change.
With 200 anchors and 600 random changes, the file took 154 kB, against 13.1 MB.

Commands that an earlier release left in a log still write whole lists, since another replica may have applied them before the upgrade.
A list still travels whole in the log's commands and in an audit's pages, and a follower still holds the lists of its last 512 snapshots in memory.

# Registration by datagram

A QUIC stack and an async runtime in each relay would cost threads and memory, 6,000 times over on one lab machine,
for one message at each start. A relay sends two padded datagrams instead.

The first draft dated a registration by the relay's wall clock, to stop replays. A relay whose clock was stepped back
could then never register again. The directory's own change counter, sealed into the ticket that also proves the
relay's address, needs no clock.

The second draft let only the leader answer. After a replica is replaced, the leader may be one that an old
`network.toml` does not name. Now every replica issues tickets and passes applications on.
