# Leads in the work on load

An independent reading of `d934481a..a29098be` found no new way to a false proof, to payload on a stopped circuit or to a missed alert. None of these leads has been run or mended.

| Where | Lead | A likely mend |
|---|---|---|
| The engine's `build.rs` and `progress.rs` | An entry counts as silent once the second hail is queued. If the first was lost, a live entry gets a strike, and she may move to a fresh one. | Give the second hail its usual time. |
| `chooser/mod.rs` | The relays that are challenged beside it are not checked against the snapshot, and may not have seen her present address. | Check both. |
| `congestion/door.rs` | Each reply renews her heed, and any share counts as full. A limit of 0.9.0 may never end. | Heed only for a while after her own last queue. |
| `control.rs`, `rush.rs` | One `Later` puts off her contacts for up to 30 minutes. A client with many offers returns before her turn. | Store when they are due. Never wait less than the turn. |
| `roll_call.rs` | The call to all volunteers happens only at the second call, so it can be skipped. | Make it whenever the roll becomes whole. |
| The inbox's `backup.rs` | A store that fails in a restore's second survey counts as no failure. `last_removal` takes a read error for no date. | Pass both errors on. |
| The inbox's `mounts.rs` | An older sound note outweighs a damaged one that knew the folder, so a bare mount point passes for new. | Date the notes. |

## Tests that lost something

| Test | What it lost |
|---|---|
| `light_senders_gain_on_heavy_ones` | The heavy sender's bound went from 75% to 90%, which the advised share alone meets. |
| The crowd's test of a deep cut | A limit that ends all at once now passes, so nothing pins a gentle return. |
| `a_jittery_link_does_not_pass_for_a_slow_one` | Any one good window of 100 ms passes, where the test that it replaced checked the final rate. |
| `nothing_that_went_under_a_waiver…` | Since the one verdict, it cannot see a caller that passes no waiver. |
| The log's test of a store that takes no tombstone | No test restores an older copy while every store has refused the tombstone. |
