# Timing every payload cell without adding packets

A proof needs every payload cell to be half of a timed pair, and a relay's cost is almost all wake-ups
([relay-cost.md](relay-cost.md)). So the question was how to time, detect loss and keep a slow service provable with
one cell each way. The options below were compared by counting packets and by argument; only the chosen ones were built.

## Telling a slow service from a lost request

A resend spoils the round trip, so the client must not resend just because a reply is late.

| Option | Cells end to end, service of 5 ms / 1 s | Why not |
|---|---|---|
| The endpoint acknowledges every request | 3 / 3 | Half as many wake-ups again on every round trip |
| It acknowledges after a delay | 2 / 3 | A timer for each request at the busiest node, and a lost ack still causes a needless resend |
| **The client sends a payload-free query** | 2 / 4 or 6 | Chosen |

With queries the endpoint only ever answers, payload is resent only after a loss is shown, and the flaw reaches the
client's count before any resend leaves either end. The price is that recovery takes 300 ms and about three RTTs.

Two things came up later. A status overtakes a never-twice reply, which waits for its token at the entry, so "the reply
has left" starts a grace period and is not yet a loss. And queries first repeated at a fixed rate. That is wrong for
an overloaded network, where every reply is late; each now doubles the wait, up to eight times.

## Pairing a reply of many cells

One client cell for each reply cell (a pull) would double a download's packets. It isn't needed: many reply cells can
pair with the request's first cell, each with its own hold, since each one's way back is inside that pair. The later
request cells are paired by one list of holds. The cost is drift, at most 0.4 ms for each second of hold.

## The burst

A circuit first let 8 cells leave at once, whatever its pace. But a slow pace means a slow relay, and there the acks of
a never-twice leg wait behind the burst. Cells may now run at most 1 ms ahead of their pace; less would starve the
endpoint, whose timers tick by the millisecond. Measured with `send-file` of 4 MB, never-twice from Madrid to Paris on
`alibi demo --keep`, the two builds in turn, ten tries each:

| Burst | Sent | Seconds | kB Unproved |
|---|---|---|---|
| 8 cells | 7 | 12.5 (5.3 to 13.4) | 261 (163 to 490) |
| 1 ms | 5 | 3.7 (3.1 to 8.1) | 65 (0 to 98) |

The other tries were refused before any payload, since that route is at the edge of what can prove. Never-once sent
8 MB in 3.2 to 3.6 s before, and in 3.3, 3.6 and 6.7 s after; the slow run had Unproved pieces, for no cause found.

## Nonces

The first sketch had one cell number for all layers, which saves 12 bytes. Backward, a relay would then seal under a
number that the hop behind it chose. One slip in its replay check would repeat an AES-GCM nonce, which gives away the
authentication key, and a hostile exit could forge the landmark's layer. So every layer has its sender's own counter.
The same worry gave the link keys a salt: without it, a replayed create restarts an old key's counter.

## Finding the hop that failed a create

Relays could time the next hop out, but that puts a timer in every relay, and each reporting on a repeated create
sends a forged address several packets for one. Instead the client's repeats carry a depth at which to turn back, like
a traceroute, and a relay sends at most one answer for each create that it got.

## A handle, not the link id

The endpoint first was to name circuits by link id. The exit knows that id, and can destroy the circuit and build
its own under it, which would then get the service's late reply. Handles are now never used twice.

## Do the tests see a mistake?

Ten were made on purpose, one at a time, and `cargo test -p alibi-onion --test sim` was run on each.

| Mistake | Tests that failed |
|---|---|
| Drift of 100 ppm, not 200 | 6 |
| The longer clock for a hold; the shorter for an RTT | 4; 7 |
| The later request cells left unpaired | 2 |
| A missing token, or a missing ack, ignored | 1; 2 |
| The exit's acks left out of the trailer | 2 |
| The relay's figure allowed to lower a leg | 3 |
| A request started below the floor | 2 |
| No replay window | 4 |
