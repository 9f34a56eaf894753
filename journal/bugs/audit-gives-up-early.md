# An audit gave up on the directory after 20 s

Case: `audits/audit-gives-up-early`. The independent test of 0.7.0's audits found it.

**How it showed.** With no majority in the directory for 40 s, an audit failed after 20 s, and asked whether her key was enrolled.

**Cause.** Only reads of the log got the promised two minutes.

**Fix.** An audit looks for the log again and again for two minutes, and asks the witnesses anew each time, since they may share the directory's hosts. A refusal ends that at once, and only a refusal speaks of her key.

**Test.** `an_audit_outlasts_half_a_minute_without_the_directory_and_its_witnesses`.

**Cost.** An audit by a `network.toml` whose hosts are all gone takes two minutes to fail.
