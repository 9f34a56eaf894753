# A short drop of her Wi-Fi lifted the stop of replies

**Found by** the independent test of the mended desk and pages.

**It showed** as a download that went on past her `--stop-after`, although she had pressed nothing.

**Cause.** **Check now**, **Try now**, finding new hosts and a browser that came back online all made one call, which counted as her consent.

**Fix.** **Check now** has a call of its own. The others only bring the next ordinary asking forward, which heeds the stop. A change of policy during an asking that has stopped starts no other either, though no test shows that.

**Test.** `trying_an_item_now_lifts_no_stop_of_replies`.

**Cost.** After those others, the app asks for replies in 5 s, not at once.
