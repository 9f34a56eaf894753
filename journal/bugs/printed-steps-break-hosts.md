# Two printed steps broke a host if followed to the letter

Leads of the independent test of the operator's tools, not reproduced.

**How it would show.** A home that `add-replica` or `restore` said to copy, copied as root, could not be read by the unit's user. And copying the `node.toml` that `resurvey` wrote dropped services that had been edited on the host.

**Cause.** Only the manual's first steps had the `chown`, and the folder's `node.toml` knows nothing of the host's.

**Fix.** The commands name the `chown`, and `resurvey` says to set only `position`.

**Test.** None: only words changed.
