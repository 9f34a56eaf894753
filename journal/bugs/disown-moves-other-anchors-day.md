# A disowning meant for a revoked anchor moved its forerunner's day

**Found by** the independent test of the operator's tools. Release 0.7.0 has it too.

**How it showed.** `lyon` was disowned, and its successor of the same name was later revoked. `disown lyon --from LATER` exited 0. It left the successor trusted, and lifted the first disowning from the earlier days, so both audits passed.

**Cause.** The check for revoked anchors ran only for a name that an anchor in service had, and only among those of its kind.

**Fix.** No name is taken while the folder has a revoked anchor of any kind that is not disowned. The refusal lists the keys.

**Test.** `a_disowning_takes_no_name_that_a_revoked_anchor_may_have_had`, in `cli/tests/orders/mistyped.rs`.

**Cost.** Such a disowning, or its correction, needs a key.
