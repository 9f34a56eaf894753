# Naming the cause of silence

## The problem

Links in network namespaces, with real processes, gave these:

| Fault | She was told |
|---|---|
| An MTU of 1,124 or 1,220 | "relays answer but the bureau does not", and to try `--via-landmark` |
| UDP blocked | To try another network, or `--via-landmark` |
| 2 Mbit/s up or down | "the network may be diverting you", and "the inbox does not answer" |
| Her bureau lost power, and another lived | "every circuit that was tried was too slow or broke", 8 times of 9 |

The first came from a default: if a 64-byte challenge was answered and no circuit opened, the bureau was blamed. The last came from the other bureau, which
served her plans, so the code that names a silent bureau never ran.

## The rule

Silence is blamed on the first thing that does not answer: short packets, full ones, a later relay, the bureau. If even short answers are late, nothing beyond her link is blamed.
Where two causes look alike, as a queue and a detour do, the words name both.

A landmark mends only outdated contacts, and blocked UDP looks exactly like volunteers that have all gone. No packet can tell them apart without showing her address to someone new.
Never advising it would strand the reporter who has been away, so it is advised only after a day without a connection. The flag works at any time.
