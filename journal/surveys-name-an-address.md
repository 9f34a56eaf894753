# Which machine a survey names

## The problem

`resurvey NAME` named the boot of whatever answered under the anchor's key. A copy of the home has that key. With the surveyed machine down,
the copy got the surveyed disc wherever it stood, and that can give a false proof. On the old program the new test prints
"Recorded: tower is within 1000 m of ..., in the boot that is running at" the copy's address.

## What was tried

| Rule | What came of it |
|---|---|
| Refuse if the last two runs both answer | A restart of the copy pushed the real run out: wrong in 2 of 6 tries. |
| Keep the last run at another address | A copy that registered from two addresses did the same: wrong in 9 of 12. |
| Also ask at the address in the operator's folder | Right while the real machine answers. Wrong when it is down, or the folder lacks its home. |
| Name only a boot that answers at an address which the operator gave | Chosen. |

The first three look for a second machine, and a machine that is down cannot be found. The last needs no evidence of a copy.
The address comes from her layout, or from `--at`, so the usual command stays bare.

Asking her at a terminal was not built: scripts would pass `--yes`, and `--all` would ask dozens of times.
`--at` is kept in `addresses.toml`, not in the home's `listen`, since behind NAT the two differ and the folder may lack the home.

## A wrong guess

The first version took the first home in the folder that had the key. An older test keeps its copy's home in that folder, and the copy's
address was then taken for hers. With several homes for one key, the folder now gives no address.

## What is left

A copy that is started at the surveyed machine's own address sends the same packets as that machine does after a reboot.
There the survey is simply her word about the machine at that address.
