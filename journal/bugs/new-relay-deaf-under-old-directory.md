# A new relay under an old directory forwards nothing

Found by the second independent test of where a relay forwards. Case: `nodes/new-relay-deaf-under-old-directory`.

**How it showed.** It is listed, drops every create, and does not say why.

**Cause.** 0.5.0's directory answers no inquiry, so the relay never learns its public address, and takes every address for a near one.

**Fix.** It still forwards nothing, since it could not keep strangers from its router. But its log and `relay status` name the cause, and `status` exits 1. It asks again every 2 s, so one lost reply is not taken for that.

**Tests.** `a_listed_relay_that_forwards_nothing_says_why`, `it_asks_where_it_is_seen_from_until_it_is_told`.

**Cost.** `relay status --json` has one more field, `located`.
