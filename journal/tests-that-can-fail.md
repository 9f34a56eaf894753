# Do the tests of 0.3.0's faults fail on 0.3.0?

Outside checks of 0.3.0 found some thirty wrong answers, lost receipts and leaks. Each was mended with a test, but nobody had run those tests on the
release that had the faults. A test that passes there guards nothing. So a reader who wrote none of them copied each into 0.3.0's source (`cd8967d`),
ran it, and read why it failed. Each passes today.

Most tests needed a change first, since a missing option or a new message would have failed them for the wrong reason. Where one test covers several faults, it
was cut into one copy for each, as the first would have hidden the rest. *As is* means that only imports changed.

## A reporter who has moved

These are in `apps/client/src/`.

| Fault | Test | Changed for 0.3.0 | What 0.3.0 did |
|---|---|---|---|
| A VPN's two half routes | `the_router_is_found_behind_any_vpn…` | No argument for tunnels | Found no router |
| A position set with no ARP entry | `a_router_that_was_unknown_at_first…` | Asks `is_left_for`, as its client did | Saw no change of router |
| A virtual machine, or a hotspot on a train | `she_is_never_proved_once_she_could_have_reached…` | Any refusal will do | Proved never-China from Berlin, 8 hours after she was last known to be there |
| Hours of short sleeps | `hours_of_short_sleeps_add_up` | Only the boot clock moves | Proved |
| A suspend under a slow slew | `the_shortest_suspend_in_flight…` | Without the count of time asleep, which it lacks | Proved |

The last is the weakest showing: 0.3.0 reads nothing that such a suspend changes, so its copy is an ordinary round trip. The VPN was also tried with the released programs, a
`tun` device and a changed neighbour entry. 0.3.0 kept the position, and 0.4.0 expired it.

## Audits that passed

| Fault | Test | Changed for 0.3.0 | What 0.3.0 did |
|---|---|---|---|
| A weaker send, killed in flight | `a_send_that_is_killed_in_flight…` | As is | "Audit passed" |
| A shard added after the backup | `a_restored_directory_keeps_every_order…` | Restores only the directory, and restarts the log, which otherwise answers nobody | "Audit passed", with 1 of 2 receipts |
| Composed and decomposed accents | `a_story_is_found_however_its_accents…` | As is | Found 2 of 3 receipts |
| A bundle cut down and sealed anew | `a_bundle_with_a_failing_session_left_out…` | Forged in the first format | Exit 0, by `--network` and by `--fingerprint` |
| A silently narrowed audit | The second half of `a_story_is_found…` | The bundle need only name the story | "It covers all receipts by reporter" |
| Superseded borders | `superseded_borders_prove_only…` | Its own builder of records | Proved it, and the audit and `verify` passed |

Two receipts that the released 0.3.0 saved, one under each accent, were also audited by 0.4.0. Either spelling found both.

## Restores

| Fault | Test | Changed for 0.3.0 | What 0.3.0 did |
|---|---|---|---|
| Receipts need the directory | `receipts_of_both_histories_recheck…` | Snapshots by number | "names what the log does not have" |
| A number names two snapshots | The same, from its second half | The same | Called two saved, Proved receipts Unproved when they were sent again |
| The same, in a whole network | `receipts_are_read_back_from_a_log_that_restarted…` | As is | Could not read 2,068 saved receipts |
| A restore uses numbers again | `a_restored_directory_keeps_every_order…` | Restores only the directory | Published snapshot 2 after 3 |
| It undoes revocations, bans and shards | The same | The same | Undid all three, and widened an editor's stories |
| It forgets a hold | `a_restored_shard_keeps_holds…` | The call that prunes made public; no released hold | Pruned the held receipts |
| A survivor's folder is refused | `a_group_is_restored_from_its_last_survivor` | As is | Exit 2, for want of `backup.toml` |

## Her address

The simulated client was given a record of where its packets go.

| Fault | Test | Changed for 0.3.0 | What 0.3.0 did |
|---|---|---|---|
| A landmark is a first circuit's entry | `she_starts_within_seconds…` | No check of the lease | Sent to the landmark |
| Every volunteer is gone | `with_every_volunteer_gone…` | Any refusal will do | Sent to the landmark unasked |
| She must get back in | `after_every_volunteer_has_gone…` | Up to the first send | Blamed the bureau, and offered no way in |
| Pings, and plans that the snapshot does not bear out | `no_plan_or_list_of_scouts…` | Each lie alone, and one run with none | Sent to the landmark under all five lies, and not without one |
| A predictable generator | `relays_are_drawn_by_a_cryptographic_generator…` | Its bound alone | Did not compile: the chooser has a `SmallRng` |

## What she typed, and the units

| Fault | Test | Changed for 0.3.0 | What 0.3.0 did |
|---|---|---|---|
| `--only "DE, FR, -US"` | `a_country_that_she_meant_to_leave_out…` | As is | Took it |
| A polar cap | `rings_that_wrap_around_the_earth…` | As is | Left its inside open |
| An edge of 360° | `a_file_that_encloses_nothing_certain…` | That row alone | Took it |
| A `crs` | The same | That row alone | Ignored it |
| Where an area lies | `an_area_is_shown_back…` | Asks `describe` | "an area of 256 discs" |
| `Hull`, and `Rostov, RU` | `a_short_or_foreign_name…` | Each row alone | Hull in Canada; Rostov-on-Don |
| A node can rewrite its unit | `a_unit_is_out_of_its_nodes_reach…` | Reads the unit that `init` wrote | Put it in the folder that the node may write |
| It stays down after five restarts | The same | The same | Set no `StartLimitIntervalSec` |

The tests give `alibi service` a folder of their own. Run as root without one, it wrote a unit owned by root into `/etc/systemd/system`. No systemd has started these units in a test.

## What was missing

- **The `rewind` world's test passed on 0.3.0.** Its log never restarts, and so remembered the snapshots that the directory had lost. A second test now restarts the log.
- **Nothing tested the generator**, nor that a command really prints where an area lies. Both now have tests.
- **`--only "Hong Kong, China"` still allowed all of China**, as `-US` had allowed the US. It was found by typing variants, and is now refused.
- **The README's first command did not run**, in 0.3.0 or 0.4.0: `cargo run` found several programs. Every test calls the built program, so it took a fresh machine and the README's own words.
