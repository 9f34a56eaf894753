# The built-in worlds

## Fenwater should not be easy

Clients, bureaus and policies are drawn with no look at whether they can prove, and 22% of the load cannot on any three relays. The countries' shares of relays follow Tor's in round numbers; the places are cities from GeoNames, so
no relay list is shipped. A separate variant makes every policy meetable with a cautious rule of thumb, and the ceiling's own search agrees for all but 6 of 350,058 round trips.

## Going around needs an ocean

We looked for a demo route that goes around a country within Europe, and the arithmetic rules it out. For a symmetric dog-leg whose sides are each √2 × a, a detour to the midpoint adds 0.59 a, while the margin and a stretch of 1.075 cost 0.76 a.
Going around pays when the way round is hardly longer than the direct one, which means ends near each other's antipodes. A search over 25 cities gave Sydney to Paris by Santiago, with thousands of kilometres to spare.

## Getting payload detoured

A client stops after four Unproved round trips, so however long a hijack lasts it detours little. Hostile worlds therefore use five policies, start a hijack through one of their countries every 1.5 s, and let half the clients tolerate 20 or 100.
With each hijack taking 2% of links, `hostile` detoured 1.3% of what was sent and `graze` 0.3%. With 4% and longer grazes, they detour 2.1% and 1.6%.

## Faults that only two at once can show

Random single faults never make a vote from an empty disk matter. `replicas` includes an ambush: cut one replica off, let the other two save receipts, then wipe one of those and pause the other as the first returns. Only one disk is lost, so the
promise stands. An older snapshot is never on offer while a majority keeps its disks, so P4 needed a world of its own, `rewind`, which goes beyond what the directory promises.

## A replay that was too good

Replaying relays first sent untagged copies 0 to 300 ms after the original, since a hostile relay's extra copies are no part of a round trip's route. In 190,450 round trips the judge found 4 Proved with a leg missing. Jitter had let a copy
overtake its original, so the payload went on untagged. With a jitter of 1 ms and every relay replaying, that happened 32 times in 12 s. The product was right and the lab's record was wrong.

| Tried | Why it lost or won |
|---|---|
| Replay only at once or after three seconds | An independent check of the test change rejected it: no replay then met a round trip in flight, which is the only time one could shorten an RTT. |
| Keep the tag on every copy | Relays cannot check the inner layers of a cell on its way back, so they pass a stale copy on to the client. A hijack starting in between would be charged to an honest round trip. |
| **Mark copies, and let the wire decide** | A copy is written down only on links that its round trip has not crossed, where it must be standing in for the original. On the others it takes at least as long as the original, so it cannot hide that one's detour. The attacker is as strong as at first. |

## Three seconds is not always enough

`replicas` left three seconds between faults and assumed that a replica had caught up by then. On an overloaded host it wiped all three directory replicas within 33 s before any had, and the directory rightly stayed down. Making the lab wait
could hang, since a recovering replica needs every peer and a later event may be what brings one back. With `keep_majority` the lab asks the replicas, skips a disk fault that would leave no good majority, and reports how many it skipped.

## What the worlds assume

In `fenwater-unthrottled`, last miles are 30% wired (1 ms each way), 50% Wi-Fi (3 ms, 1 ms of jitter, 0.2% loss) and 20% mobile (10 ms, 3 ms, 0.5%).
`fenwater-internet` adds rates, buffers, stalls and a few policers. None of that was measured.

On measured pings, a link takes the stretch between the hosts nearest its ends, but never over twice their excess delay. Where they are the same host, under 100 km apart or not measured, it takes the median.
The built-in landmarks were chosen on the same pings, so they are fitted to them.
