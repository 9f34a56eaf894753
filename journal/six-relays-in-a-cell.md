# Six relays in a cell of 1,200 bytes

## The problem

Some policies need more than two landmarks. With 0.6.0's layout, six relays would have left 984 bytes in the endpoint's layer, and 44 in the create for its orders and the hello.
Stored uploads have pieces that are sized by a chunk of 1,024 bytes, so I wanted to keep that.

## Cells

A reply's cell is the tight one. Beside its chunk it has 22 bytes, and 4 for each landmark.

| Option | Room behind six relays | Verdict |
|---|---|---|
| Drop the legs' signal (16 bytes) and the entry's place for a stamp (4) | 1,004 | Done. |
| Also one counter for all layers, and the least notes | 1,032 | Still too little. Relays make backward cells of their own, so a shared counter would also let a peer choose a relay's nonce. |
| Cells of 1,232 bytes, with counters of 2 bytes | 1,054 | It fits only if the stamps sometimes travel in a further cell, and leaves no margin under an MTU of 1,280. |
| Room for six layers in every cell | 1,004 on every circuit | Three relays are the common case, and would lose 4% to 6% for nothing. |
| A chunk that depends on the circuit | | Chosen. |

Both ends know the circuit's shape, so both work out the chunk. It is 1,024 bytes with three relays, or with four and two landmarks, and never under 962. A message's limit stays 64 KiB,
so a stored piece crosses any circuit, and takes a few cells more on a long one. A hold is capped at 268 s so that it takes four bytes: that one byte is what keeps the whole chunk on four relays.

A relay's offsets depend only on its depth, so it does not learn how many relays follow. The create's `stop` byte used to hold the circuit's length when it meant "go all the way", and is now 255.

## Creates

| Change | Saved for each relay |
|---|---|
| The relay writes the next create's header, and the link id is a hash of the link's secret | 12 bytes |
| Link secrets of 16 bytes, with the slack in the orders removed | 31 |

A hop now takes 137 bytes in place of 180. The endpoint derives each landmark's stamp key from the circuit's nonce, which saves up to 80 more.
A hello has 266 bytes behind six relays and 677 behind three. Today's takes about 107.
I did not derive the link secrets from that nonce too: the endpoint could then have named the entry's link, and with one observer the client.
