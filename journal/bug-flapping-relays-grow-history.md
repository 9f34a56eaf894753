# Relays that keep restarting grow the directory's history

**Found by** reading `history.rs`. **Still open**, and no fix was built.

**Cause.** Every snapshot is kept, since a receipt of any age names one. A restart gives a relay a new circuit key, which is a change, and nothing limits how often one relay may change.

**Measured.** On real processes, one relay that was restarted every 0.4 s caused 30 snapshots in 30 s, which is the most that volunteers can cause together.
The sizes are those of the listing's own snapshots, encoded as they are stored, for ten minutes and times six:

| | On each replica, an hour | A year |
|---|---|---|
| 6,000 relays with 5% churn an hour | 0.32 MB | 2.8 GB |
| One relay that restarts every second | 1.9 MB | 17 GB |
| 64, the most at one address | 28 MB | 250 GB |

Each further address adds about as much. No answer is wrong for it and nothing is lost, but a directory whose disks are full takes no change.

**Options.**

| | Why not |
|---|---|
| Drop old snapshots | The directory does not know which of them receipts name, and a hold can keep a receipt for ever. |
| Publish less often after a large change | One volunteer could then delay the listing and dropping of all others. |
| A limit for each relay or operator | Keys cost nothing. |
| An allowance of changes for each address, kept by the leader | The likeliest, and not tried. It must let an address's 64 relays return after an outage or a restore, and answer in a way that 0.5.0's relays understand. |

**Test.** `known_issue_one_address_adds_no_more_history_than_a_whole_networks_churn`, which prints these sizes.
