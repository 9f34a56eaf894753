# A new relay under an old directory forwards nothing

Found by the second independent test of where a relay forwards. Case: `nodes/new-relay-deaf-under-old-directory`.

**How it showed.** It is listed, drops every create, and does not say why.

**Cause.** 0.5.0's directory answers no inquiry, so the relay never learns its public address, and takes every address for a near one.

**Fix.** None was tried. The changelog has the operator upgrade first.

**Test.** None: it needs 0.5.0's program.
