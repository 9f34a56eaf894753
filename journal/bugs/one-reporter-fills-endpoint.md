# One reporter could fill an endpoint's memory

Case: `nodes/one-reporter-fills-endpoint`.

**Found by** the independent test of 0.5.0's nodes.

**It showed** when 384 kB of last, empty chunks took 1 GB, and the endpoint heard nobody for three minutes.

**Cause.** A chunk took room up to its place in the message. And a thread's circuits had one budget, with no share for each reporter.

**Fix.** A message takes room only for what has come. On each thread a reporter may have 4,096 circuits and 128 MiB. Past the first a circuit is refused, and past the second
hers are closed, both with the cause. While all hold over 384 MiB, whoever holds most goes too, so a few keys together do no better.

**Tests.** `chunks_in_any_order_make_the_message_and_take_little_more_room_than_their_own`, and those of `nodes/endpoint/src/shares.rs`.

**Cost.** Above 128 MiB, a thread goes through its circuits once for each 16 MiB of growth.
