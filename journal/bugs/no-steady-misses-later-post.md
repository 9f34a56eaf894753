# A running app went on proving by her clock after `--no-steady`

Case: `proof/no-steady-misses-later-post`.

**Found by** the independent test of 0.7.0's proofs.

**It showed** as Proved receipts with the timing `own`, for an item that she posted after she had taken her word back.

**Cause.** The app reads her settings once for as long as its outbox has any item.

**Fix.** `Reporter::profile`, from which every client is made, looks at the saved word afresh.

**Test.** `a_process_that_runs_on_heeds_a_word_that_was_taken_back`.

**Cost.** One small read for each client of a reporter who has stated `steady`.
