# Seeded runs of items and replies

`cli/tests/newsroom/model` plays two reporters, two editors and two bureaus on real processes. They post, send again, remove, fetch and reply. Editors are revoked or change stories, and inboxes are backed up and restored.
Commands are killed, nodes die or hang, stores go missing or are wiped, homes are put back, and both fill and rot.

Any command may fail. What it confirms is held to a ledger and to the stores' own files. At the end the faults stop, every outbox must empty, and every reply that a present editor keeps must arrive.

```sh
ALIBI_TEST_SEEDS=0..24 ALIBI_TEST_STEPS=150 cargo test -p alibi --test newsroom model:: -- --nocapture
```

CI plays seed 0 for 70 steps, which 0.7.0 fails. A seed fixes the draws, but not the timing.

| Program | Runs | Failed |
|---|---|---|
| 0.7.0 | 12 of 100 steps | 9. In five, a [damaged memory](bugs/damaged-memory-fails-every-fetch.md) stopped the desk. In three, the desk called an item missing that the ledger does not allow. In one, `replies` exited 0 without a stored reply. |
| 0.8.0 | 24 of 150 steps | None |
| 0.8.0, once replies' covers also rotted in their homes | 7 of 150 steps | None |

An earlier form failed once in 24 runs of 200 steps. An item had rotted, and was sealed again while one editor lacked its story. Her desk counted it as sealed to others, which was true. The model now checks that count.

It runs one command at a time, and has no pages, buckets, revoked reporters or bureaus, or `status`. Its full disk only refuses new folders.
