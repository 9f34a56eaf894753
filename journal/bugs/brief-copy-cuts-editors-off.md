# A brief copy of an endpoint cut editors off from the original

Case: `nodes/brief-copy-cuts-editors-off`.

**Found by** the independent test of 0.7.0's nodes.

**It showed** when `desk fetch` and `status` failed until the original was restarted.

**Cause.** A node kept only the newest connection from each key, and forgot the key when that one ended.

**Fix.** It keeps them all, and calls back by the newest that is left.

**Test.** `a_key_is_still_connected_once_a_later_connection_of_its_own_has_ended`.

**Cost.** None. A copy that is killed is still called until its connection times out.
