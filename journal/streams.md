# Streams made of round trips

**Problem.** A proxy needs ordered bytes both ways, but only a round trip that the client starts can be timed. A server
that speaks first, or after an hour of silence, has no round trip to answer.

## How the server's bytes get out

Only the third was built. The first two were ruled out by arithmetic.

| Option | Idle cost | Delay | Why not |
|---|---|---|---|
| Poll every 200 ms | 300 receipts a minute for each connection | Up to 200 ms more | Ten idle ssh sessions would send 45 times what an average client of the full network does. |
| Hold a poll for 20 s | 3 receipts a minute | Half an RTT | A hold is subtracted less 400 ppm, so it adds 8 ms. Madrid to Paris, never Russia, has 7 ms to spare. |
| Hold for 200 ms, then ring a payload-free bell | 1 receipt in 4 minutes | One RTT for a prompt answer, 1.5 for a late one | Chosen. The hold costs 0.08 ms. |

## Which bytes a reply carries

Asking for byte ranges needs no state, but the client doesn't know what exists. Two keystrokes in flight would ask for
the same range, and the second would get the first one's echo again. So the endpoint deals its next bytes to each
numbered exchange, and remembers the deal until the client's floor passes it. A retry is then the same request again.

The floor matters: a copy that arrives after its retry was answered would otherwise be dealt bytes that nobody awaits.
The stream tests lose 15% of requests, replies and bells, and deliver the lost requests late.

## A wrong guess

An open connection should have been faster than a new one. On a 15 ms circuit, 400 bytes from Python's web server took
76 ms on an open one and 35 ms on a new one. The server writes the head and the body apart, and Nagle's algorithm held
the body for the endpoint's delayed acknowledgement: 40 ms, and then a bell and a second round trip. The endpoint now
acknowledges at once, and the same request takes 18 ms.

## Files don't use streams

A stream dies with its endpoint's process, and a resumed upload needs the inbox's word on what it has anyway. So each
piece is a message, and the inbox's list of missing pieces is the only retry.

An endpoint reads a plain service's reply to the end, and a killed process ends its connections in good order. That
would have read as an empty reply, and so as delivered. The inbox's sockets are therefore set to reset until the message
is on disk.
