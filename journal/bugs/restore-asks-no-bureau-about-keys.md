# A restore handed out old keys although a running bureau could have told

**Found** while mending [the case in which a replica or the backup knows](stale-copy-restores-old-keys.md).

**It showed** when a copy of the operator's folder and its backup had both missed `change-keys`, and no replica ran. The restore wrote a `network.toml` without the new keys.

**Cause.** Only replicas were asked, and no other node heard of a change until it was handed the file.

**Fix.** At its start and after each change of the roster, an endpoint asks the directory for the newest change of keys, and keeps that on its disk. A restore asks every endpoint whose home the folder has, by [the same datagram as a directory does](replaced-network-passes-audit.md).
The answer has that change, and the one that made the endpoint's own file.

**Tests.** Both in `cli/tests/orders/told.rs`.

**Cost.** A restore takes 3 s longer if one of those endpoints is down. Each endpoint makes one more read of the directory for a change of the roster, five a second at most.
If the folder that made the change is lost with every copy of its `network.toml`, the bureaus must be stopped for the restore.

**Left.** If no replica and no endpoint that knows of the change answers, the restore goes ahead. Asking landmarks and planners too would narrow that. Nothing can close it: with every node down, the restore has just what it would have had if the keys had never been changed.
`a_folder_that_missed_a_change_of_keys_hands_out_none_though_its_backup_did_too_and_no_replica_or_bureau_runs`, in `cli/tests/orders/known_issues.rs`, was expected to fail.

**Since then.** That is mended, and its test passes.
