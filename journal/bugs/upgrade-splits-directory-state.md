# An upgrade left the directory's replicas with different states

Case: `restore/upgrade-splits-directory-state`. The independent test of the fixes to restores and recovery found it.

**How it showed.** A network was upgraded from 0.5.0 within 10 s of a restore. From then on `revoke` hung, or held on only some replicas, and `admin` commands failed at random.

**Cause.** Replicas save at different points. One had saved the effect of a command by 0.5.0's rules, and another applied it again by the new ones. The rules of `Leap`, `Roster`, `Register`, `Report`, `Remember`
and `SetFull` had all changed, so any busy directory was exposed.

**Fix.** It is in the replica crate, so it covers the log too (`infra/replica/src/settling.rs`). A save names its rules. The voter with the latest save of older rules marks it as the start of the new ones, and
every other replica copies a save of the new rules before Raft starts. The commands after that save are applied by all, from the same state.

**Test.** `replicas_that_had_saved_different_points_go_on_from_the_latest`, in `infra/replica/tests/faults/upgraded.rs`.

**Cost.** A field in the manifest, and two in a replica's report. At the upgrade, each replica but one copies a manifest and a few seconds' worth of files, and the group waits for the voter with the latest save.
A release that changes a command must raise `RULES`.

**Options not taken.** Keeping each release's rules beside the new ones would double the directory's logic, and a change that nobody noticed would still split it. Having every replica pick the latest save by itself
fails when two of them have heard from different peers.
