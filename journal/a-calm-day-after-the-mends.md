# What the mends after 0.9.0 cost a calm day

**The question.** An endpoint now remakes its summary for each snapshot, every anchor calls each directory replica each second, and clients admit every head in one place. Does the main job prove less?

`bench/peak.py calm --seed 7351 --duration-s 15`, with Tor's relays, ran on 32 quiet cores. Release builds of `e856c93e` and `9de60f49` took turns.

| | 0.9.0 | `9de60f49` |
|---|---|---|
| Proved and saved in time, a second | 24,797; 24,638; 24,830 | 24,704; 24,777; 24,696 |
| CPU for each round trip sent, µs | 637; 628; 644 | 638; 602; 622 |
| The endpoints' part of that | 180; 178; 180 | 184; 175; 181 |
| The directory's CPU, s | 6.05; 5.36; 6.49 | 6.77; 6.97; 6.92 |
| False proofs, lost receipts and broken promises | None | None |

Three runs each show no difference in the rate. The directory takes about 14% more, which is 0.06 of a core. The anchors' calls are the likely cause, but that was not measured.

**Not measured:** the mends after that commit, a time of heavy churn, and the further round trip and the small files that each posted item now costs.
