# Cases of 0.5.0's bugs that the fixes outdated

Each `bug-*.md` names the scripts, or *cases*, that first showed its bug. These no longer run as written, since a fix rightly refuses one of their steps. Each replacement was checked by
someone other than the fix's author, and that check is also part of the independent testing that the `bug-*.md` files name. The project's own tests stand for all of them.

| Case | Why it no longer runs | Its replacement |
|---|---|---|
| Those under `replicas/` that wait for a healthy `status` | Their layout lists an inbox that never runs, which `status` reports | Lists the inbox only if it runs |
| `replicas/new-shard-stops-full-log` | The same | The same |
| `audit/signed-bytes-misdescribed` | It follows the manual's old wording | Its own control |
| `audit/dated-audit-not-whole`, `audit/two-receipts-counted-twice` | A client signs a verdict once, so the second receipt never comes | Both passed on the audit's fix before that. The tests sign two receipts themselves. |
| `clocks/stall-gives-two-receipts` | Its preload waits for a file that is no longer read | Holds at `bind`, and at the third cell |
| `clocks/withdrawn-claims-pass-the-count` | A step of the date withdraws nothing | Corrects her position. Its last form was not run on 0.5.0. |
| `client/router-never-noted` | A router that first answers after `confirm` counts as a change | Lets her confirm once more |
| `sender/expiry-forgotten-on-full-home` | A route by a steady landmark contradicts her false place in its first stage | Confirms and tries another plan then |
| `review/10-closed-unread-is-delivered` | It needs exit 0 through a forwarder that drops replies | Does not |
| `nodes/relay-reaches-own-machine` | Its honest next hop is unlisted and on the relay's link, and it runs no directory | Runs a directory, with that hop beyond a router |
| `nodes/one-reporter-fills-endpoint` | Its mock speaks version 2 | Speaks version 3 |
| `operator/restore-onto-new-hosts`, `restore/unreachable-shard-stays-for-good` | They cannot know the options that the fixes need | Use `restore --replace` and `remove-shard` |
| `restore/prune-overwrites-widened-hold` | The prune ends before the hold is placed | Has 130 more days to prune |

Of the other 164 cases, run once on a dev build near the last on a busy machine, 161 showed no bug. `sender/replaced-instance-locks-her-out` is open. `audit/dated-audit-not-whole` is above.
`clocks/blind-after-a-stop` failed in its set-up, where the proxy did not start in 20 s, for a cause that was not found; run again alone, it showed no bug.
`audit/page-too-big-to-open`, run apart, gave a page of 25 MB that opens.
