# Following her home

## The problem

A program read her keys and settings once. An idle proxy gave false proofs on a retired key, and another proved by a clock that she had disowned.
Earlier releases had mended this one setting and one program at a time: her town, her newest snapshot, and `steady` for each new session of the outbox.

## The options

| Option | Why not |
|---|---|
| Each program opens her home again for each session | The outbox did. A proxy or an upload is one session for hours. |
| A program exits when her home changes | Any other command may rewrite the keys, and a proxy would drop her connections for it. |
| It takes the saved settings whole | They would overrule its own options, and could loosen what it promised. |
| It keeps each stricter value for good | A mistyped country would cost a restart. |
| Look twice a second, as for her town | Payload leaves in between. |
| **Before payload leaves, add to its first profile whatever is stricter than the settings that it began under** | Chosen, and the only one that was built. |

It is in `Client`, so no program can leave it out. The driver already looked at her ledgers before payload left, and now also compares two files' sizes and times. The lab's drivers have no home, and do no more than before.

**An item cannot take a stricter policy.** Its tag stands for one, and the log gives no certificate for two. So it is planned as if the new countries were waived: it takes no relay or bureau in them, and proves what it was posted with. It keeps its bureau, its margin and never-twice as they were.

**Keys only go forward.** A `network.toml` that is put back from a copy does not bring a retired key back into a running program. New keys drop its lease.

## A former operator who reaches her first

He has every secret that her file names, so to her he is the network as it was. Both suggested mends fail on that.

| Option | Why not |
|---|---|
| Ask a quorum of witnesses | Their keys were made in his folder, and she hears them only through his endpoint. |
| Let keys expire | He can sign each renewal that the true operator could. |
| Ask her entry for a sign at each start | Volunteers do know of the change, and it would stop one who has kept only a bureau's host. But a relay fetches a sign when it is asked, so the directory would learn her entry at the moment that the bureau learns her key. The answer also comes too late, unless every start waits for the directory. |

The last could work if relays fetched signs by their own timers, which changes what volunteers run. It was not built, and one who runs her entry would still pass.
What was mended is that any one connection, by any program of her home, now tells all the others. `known_issue_one_who_has_not_connected_since_a_change_of_keys_believes_no_former_operator` shows the rest.

## A hypervisor that hides

One that sets out to deceive can read her key too, so `echo` by default would not stop it, and would cost every physical machine [proofs](echo.md).
The likelier one hides for the sake of a game or a graphics driver, and is given the host's firmware tables. It still makes up PCI devices, so their makers are now a sign too.
