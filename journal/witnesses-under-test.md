# The witnesses under test

## The problem

The witnesses replaced every older guard against old disks at once. Their rules were modelled, but the commands around them were not.
So the code was read against the rules, and real networks were run through faults, with a record of what reporters and editors were told.

## What was found

No run lost a saved receipt or an order silently. Every fault was at an edge, where the set of witnesses changes.

| Fault | Found by | The rule now |
|---|---|---|
| After `found-witnesses`, a replica reread `network.toml` only if the old set was silent. If that set came back, the group stayed with it. Audits asked the new set, found no register, and checked nothing. | Reading | A replica keeps rereading the file. An audit reads the registers again after the checkpoints, and they must hold as much. |
| An audit takes a newer set from a shard. It compared that with the set in force, so a set that had yet to start was always newer, and the audit never ended. | Reading | It compares with the newest that it has tried. |
| `replace-witness` retired the old home at once. On one host the witness runs there, and could no longer write its seal. | The promise check, with one witness | The home stays until the new set is in force. |
| In a set of up to three, a new witness could be given the address of one that it must copy from. | Reading | That is refused. |
| The operator's folder kept each witness's blank disk, which is a backup of the worst kind. | Reading | A command that hears registers from a witness deletes that disk, if it is still blank. |
| A restore from an old folder moved a shard to replicas that had been removed, although the directory ran. | A scenario | If the register names a voter that the folder lacks, the restore first reads the directory. |

## Options for the blank disk

A blank witness could ask the others, and copy from them if they have registers. That does nothing for a lone witness, and it stops an honest late starter
while one more is down. Replicas could record that they have seen a register, but their disks go back too. Taking the disk out of the folder removes the cause,
though not from a copy of the folder that was made before the witness started.

## A wrong guess

A second restore after `--give-up-lost-orders` seemed to owe nothing, and so to give a revoked editor her stories back. The test for it passed: the first leader
gives an empty order, which the second restore then lacks. Only the moments before that order were open, and the order that was given up now stays owed through them.
