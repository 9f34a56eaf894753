# Cases of 0.5.0's bugs that the fixes outdated

Each `bug-*.md` names the scripts, or *cases*, that first showed its bug. These no longer run as written, since a fix rightly refuses one of their steps. Each replacement but the last four rows' was checked by
someone other than the fix's author, and that check is also part of the independent testing that the `bug-*.md` files name. The last four were written and run by someone who wrote none of their fixes. The project's own tests stand for all of them.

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
| Under `nodes/`: `costly-policy-stalls-planners`, `deaf-relays-block-bootstrap`, `cut-off-replica-takes-registrations`, `cut-off-site-drops-volunteers`, `any-bureau-stuck-on-dead-one`, `one-reporter-fills-endpoint` | Their inbox is on another host than their endpoints, and refuses those by default | Starts it with `--allow` for each |
| `clocks/stop-before-first-probe-keeps-lease` | A town needs its country | `--at "Lisbon, Portugal"` |
| `clocks/paused-endpoint-hides-exit-detour` | Its never-twice circuit is refused with no steady anchor | Has a steady landmark in Lisbon. The paused endpoint is still not steady. |
| `proof/late-ipv6-expires-position` | Its `ip neigh add` races with the client's asking for the router | `ip neigh replace` |

Later fixes outdated these. Someone who wrote none of those fixes replaced them, and made the replacements above again. With them, none of the 175 cases showed its bug, though not all in one run.

| Case | Why it no longer runs | Its replacement |
|---|---|---|
| Those with a server of their own under the name `inbox` | That name is held to the inbox's own answer | Lists it with `protocol = "custom"` |
| `client/sent-twice-after-sleep`, `client/fixed-position-sleeps-after-reboot` | They count `status`'s empty calls as messages | Ignores those |
| `sender/date-ahead-hides-stop` | It moves only the cooperative's date | Moves its raw clocks too |
| `sender/lost-uploads-exits-0` | With a lost record, the whole file counts as unknown | Asks for that, and for an exit that is not 0. It is looser in one way: 30,000 bytes were unknown, and 30,410 had gone Unproved, with their framing. |
| `hung-read-freezes-replica` without `--log` | The directory no longer reads as it applies | Its `--log` form |
| `client/router-never-noted` | With the relays on loopback, a late router is no move | Has them elsewhere |
| `proof/earlier-delay-excuses-steady-move` | It moves a steady bureau with no reboot, which [is trusted not to happen](../docs/promises.md#what-is-trusted). So moved by 1,800 km, it was let in by 10 s of jitter, twice in two runs. | Gives it a new boot id |
| `forgotten-shard-after-gap`, of the later tests | `add` refuses a forgotten shard's addresses under another number | First adds the missing shard, as `status` says |

On that build `costly-policy-stalls-planners` showed once, by a message that was delivered too slowly on a busy machine, and three set-ups failed once each. `clocks/stall-gives-two-receipts`'s replacement does not show its bug on 0.5.0.

## The earlier run

Of 175 cases, run once on a build near the last on a very busy machine, 157 showed no bug, and 17 are in the table. The other is `sender/refusal-names-bureau-that-refuses`, which is
[partly open](bugs/refusal-names-bureau-that-refuses.md).

On that build, the replacements in the last four rows showed no bug, and nor did their controls, but for one run. In the control of `one-reporter-fills-endpoint`, at a load of over 100 on 32 cores, one send of five was
delivered Unproved as too slow, which the script counts as a failure. Its bug is a send that is not delivered. With less load, all five were Proved.

On 0.5.0, the replacement of `paused-endpoint-hides-exit-detour` gave its false proof in two runs of three. In the other, load made the leg take 107 ms, of which the pause hid only 55.
