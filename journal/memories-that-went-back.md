# When the witnesses forget too

**The problem.** The witnesses catch any number of old replicas. Nine known losses and wrong answers lay just outside that: the witnesses were lost, blank, old or out of reach as well.
Three had one root. *No register* was read as *nothing to hold the group to*, which is right only for a new group.

## The rules

| Rule | Removes |
|---|---|
| A group that has had a register does not start from its disks without one. | A loss hidden by `found-witnesses`, or by a trial's witness that starts blank. |
| A directory that may have lost an order closes until the operator confirms the members. | A revocation that a restore undid. Proofs on a replaced snapshot. A revoked reporter or node that came back after `--give-up-lost-orders`. |
| Claims need a reading of the register within 30 s, and a restore that leaves a host behind waits that long. | Claims that replaced hosts confirmed. |
| The directory's head has those who joined since the last order. | A reporter that a restore lost, and her invitation that worked twice. |
| Audits hold a shard to the marks of release 0.6: the directory's, and each endpoint's. | A loss just before the upgrade. |

[The promises](../docs/promises.md#what-no-node-can-know) list what is left, each case as two histories that look alike.

## Options that lost

None of these was built. Each lost on the argument shown.

| Option | Why not |
|---|---|
| After every start from disks, number snapshots on from the date. | No number would be used twice, and the lab's judge would pass. But a client that had seen an anchor dropped would take the old list again, under a higher number. It hides the fault from the one party that could refuse it. |
| Close the directory whenever it and its witnesses have all restarted. | Every power cut would need the operator. |
| After a power cut, have the directory hear from every shard before it gives a lease. | One dead shard would then stop all the others. |
| Let any node close the directory. | Planners are trusted for nothing. Endpoints and log replicas are already trusted with the roster. |
| Refuse a restore that finds no register. | No better copy could be told from a worse one, so the refusal could never be answered. |
| While closed, send endpoints a roster with no people. | They would tell each reporter that she was revoked. |
| Have a blank witness draw a name at its first start, which callers pin. | The pins are on the replicas' disks, and go back with them. One bit on those disks does as well, and covers `found-witnesses` too. |
| A tenure of 5 s, so that a restore hardly waits. | Payload flows for 30 s after the witnesses fail, and its claims would not be saved. |
| Have every restore wait for the tenure. | A host that stays is stopped anyway, to get its new home. |
| Have a forgotten reporter's client redeem her invitation again. | She would have to keep its secret, and whoever else had it could come first. |
| Put the keys of those who joined into the head as they are. | Anyone can read a register. Each key is masked with a hash of her invitation's, in 40 bytes. |

## Wrong guesses

- The directory's mark looked enough for the upgrade. But 0.6 set it twice a second, and an endpoint wrote its own before each answer. Calling the rest a limit would have been false, since a surviving disk could tell.
- A log replica first compared its stored snapshot in the background. By reading, waiting claims reach a new leader just as it catches up, and could be judged first. It now judges none until it has compared.

## Measured

The lab's `rewind` world, with seed 7120, 600 clients and 60 s, once on each side. Before: 252 round trips were Proved on a replaced snapshot, and one number named two snapshots.
After: neither happened, and nothing was saved in the 30 s after the rewind.

## What the wait does not do

The receipts that old hosts confirm during the restore's wait are lost, like all others after the copy. The wait only makes the restore's end the end of the loss.
The tenure is what bounds it.

## Costs

- A restore with `--replace` of a shard's host takes 31 s longer.
- A group that restarts whole after its witnesses were lost needs a restore, even if its disks are sound.
- At most 1,500 reporters can join between two orders, since a head has 64 KiB. Each invitation is an order. [That limit was removed.](stores-and-restores-under-test.md)
