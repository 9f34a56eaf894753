# Relays that kept restarting grew the directory's history

**Found by** reading `history.rs`.

**Cause.** Every snapshot is kept, since a receipt of any age names one. A restart gives a relay a new circuit key, which is a change, and nothing limited how often one relay may change.

**Measured.** On real processes, one relay that was restarted every 0.4 s caused 30 snapshots in 30 s, which is the most that volunteers can cause together.
The sizes are those of the listing's own snapshots, encoded as they are stored, for ten minutes and times six:

| | On each replica, an hour | A year |
|---|---|---|
| 6,000 relays with 5% churn an hour | 0.32 MB | 2.8 GB |
| One relay that restarts every second | 1.9 MB | 17 GB |
| 64, the most at one address | 28 MB | 250 GB |

Each further address adds about as much. No answer is wrong for it and nothing is lost, but a directory whose disks are full takes no change.

**Fix.** An address earns one change a minute, and can save up 256 (`allowance.rs`). Beyond that the leader answers `Full`, which 0.5.0's relays understand, and the relay asks again in 20 to 30 s. A drop needs a listing before it, so drops are bounded too.
The last 64 are kept for relays that have made fewer than four of the others, or under a quarter of a neighbour's, so one that keeps restarting shuts out no neighbour. One that keeps making new keys can. The cooperative's nodes are not counted.
The first hour adds at most 251 kB. In the second, one relay that restarts every second adds 32 kB, and 64 that are each dropped in between add 60 kB.

**Cost.** A relay that has restarted some 190 times in a row is listed again only after a minute or two. A new leader starts the count afresh. The history still grows with honest churn.

| | Why not |
|---|---|
| Drop old snapshots | The directory does not know which of them receipts name, and a hold can keep a receipt for ever. |
| Publish less often after a large change | One volunteer could then delay the listing and dropping of all others. |
| A limit for each relay or operator | Keys cost nothing. |

**Still open.** A relay with a new key looks just like a new neighbour at that address, so no rule can serve one and refuse the other.
`a_relay_that_keeps_making_new_keys_shuts_out_no_neighbour` was expected to fail.

**Test.** `one_address_adds_no_more_history_than_a_whole_networks_churn`, which prints the sizes, and `the_leader_turns_away_an_address_that_keeps_changing`.

**Since then.** That is mended, and its test passes.
