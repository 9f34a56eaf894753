# Power cuts on one machine

**The question.** The strict power check had never been rerun, and no cut had met a prune. It took 19 machines. Can loop devices stand in for them?

They can. `tools/promise-check/power_here.py` gives each of 17 hosts an ext4 image, stops its processes, and shuts the file system down without flushing its journal. It runs `power.py` unchanged.
Before each cut it writes a file that it does not sync, which is the control.

## What failed on the way

| Try | What happened |
|---|---|
| Two SeaweedFS servers on their default ports | They name sockets in `/tmp` by port, and talked to each other. |
| Signed requests under a preloaded date | The server refuses a date that is days ahead. A forwarder now takes the signature off. |
| The preloaded calendar as it was | After the first turn of the date no probe passed, on 0.9.0 too, and 21 to 23 items stayed in their outboxes. The kernel's stamps on packets keep the true date. The calendar now turns them off. |

## The run

Seed 0, on the dev build of `ac76ad40`, while the machine's load was 150 to 250. It made 28 cuts over seven days, and the control showed 405 times that a host had dropped a write.
The operator had to give 6 holds, 5 releases, 7 prunes and 3 backups again.

| People were told of | Found |
|---|---|
| 6,726 stored messages and files | All, in every folder of their bureau |
| 2,923 items whose id was printed | All, at a new desk |
| The receipts of those commands | All, in each of eight readings, until a prune took them |
| 98 holds, 96 releases and 42 prunes | In each reading just the holds that stood, and no pruned receipt |
| 20 changes of witnesses | Her folder had each, and the last set served |

**The check failed all the same, in two ways.** Neither is a loss or a false verdict. Both have since been worked on, for [the files](bugs/short-outage-leaves-file-not-known.md) and for [the desk](bugs/desk-far-behind.md).

- Four files were stored with their content NOT KNOWN, since the log or the witnesses did not answer in time. A first attempt now needs that answer, and gives up on it after about half a minute. The same command asks again.
- The new desk's one fetch took a quarter of an hour. The log failed to answer for one item, and the desk then left 2,091 certificates to its next fetch. So only 55 were verified.

## The second run

It had those fixes, and the same seed and settings. **It gave no verdict.** At a load of 200 to 370 it had made 8 of its 28 cuts after eight minutes, and was stopped, since the machine was needed.
None of its 422 commands had ended NOT KNOWN. The check has yet to pass.

Not shown: a power loss of the S3 servers, and a restore from a backup that was cut short. The check is not in CI, since it has not passed.
