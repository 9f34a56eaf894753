# Timing the commands

`bench/commands.py` times every command on small and large inputs. Its first run, on a shared 32-core machine at a load
of 15 to 40, found most commands under 0.1 s, and two gaps.

**Exports.** An audit of 300,000 receipts took 0.25 s, but 5.7 s with `--export` and 6.4 s with `--bundle`. Each line
carries its own evidence, 3.9 kB of it, and one thread built them all. Building 4,096 lines at a time on every core gave
1.9 s and 2.8 s (medians of three, in separate runs). One thread still writes and syncs the 1.2 GB, and hashes the
bundle's chain. Sharing evidence between lines would shrink the file, but a line could then no longer be checked alone.

**A dead replica.** The script missed this one, since its network is healthy. With one of five replicas dead in each
group, 4 of 15 `admin members` and 5 of 10 audits took 2 s instead of 40 ms: a read picks any replica, and a dead one
shows only when the connection times out. A caller already watches every replica, so it now leaves one that has never
answered 200 ms after another has. The worst of the same runs became 0.25 s and 0.46 s. Always reading from the leader
would have put every node's long poll on it. `status` still takes 2 s then, since it must hear from each.

Left as they are: `init` of 507 nodes takes 1.7 s, and a world of scale 10 is written in 2.9 s.

The script first reported each command's peak memory. A child inherits Python's figure, so that column was dropped.
