# Her own queue held payload back while the log was down

**Found by** the client's tests of overload. It was a known issue of 0.7.0.

**Cause.** She took any standing queue for the network's, and so for the reason that her claims were not saved.

**Fix.** She pings her entry, and goes on if that ping meets the whole queue. She does not in an overload: with those pings, a nearly full machine proved 87% after a burst, where 89% is asked.

**Test.** `a_lasting_queue_on_her_own_link_holds_no_payload_back_while_the_log_is_down`.

**Cost.** At most a ping a second while payload is held.
