# Whoever posed as a replica learnt the directory's new key

It was a known issue of 0.9.0.

**How it showed.** A former operator has each replica's own key, and the new signing key went to whoever answered with that.

**Cause.** Nothing on a host was unknown to the folder.

**Fix.** Each replica makes a `host.key`, the folder keeps the first that it sees, and the key travels sealed to those. A replica that is passed over leaves the lead to others, and `status` names it.

**Test.** `running::whoever_poses_as_a_replica_with_its_own_key_is_not_given_the_new_signing_key`.

**Cost.** A host that was set up afresh gets the next key only with its files. The keys cannot be changed while a directory replica runs 0.9.0.
