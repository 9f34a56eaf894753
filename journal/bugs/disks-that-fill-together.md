# Disks that fill together left a group with no leader

`a_full_disk_refuses_receipts_and_loses_none` failed in one full run: with every disk full, no read was confirmed for two minutes.

Each replica measures its disk ten times a second. If the leader found its disk full first, the others still reported room, so it handed over.
Its heir then found its own disk full, and could not write the first entry of its term. A confirmed read needs that entry.

| | Runs of that test, 40 at a time on 8 cores | That hung |
|---|---|---|
| Before | 160 | 5, each just after a hand-over |
| A leader waits 0.6 s before it hands over for a full disk | 160 | 0 |

The test is unchanged. Sixty runs on all cores did not show the fault, so the first guess, that the witnesses' rounds were behind it, had no evidence for or against until the cores were few.

Filling the followers first in the test was considered and not tried, since it would have hidden the fault.

An election for another reason, while no disk can take a write at all, still leaves no leader. The 256 MiB that replicas keep free is there to prevent that.
