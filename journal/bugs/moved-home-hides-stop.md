# A home that was taken to another machine hid a pause

Found by the independent test of the rule that dates a confirmation. No release had it. Case: `sender/moved-home-hides-stop`.

**How it showed.** She took her home to a virtual machine that had been up for two hours, confirmed, and was paused for two hours. Her message was Proved from a disc of 25 km.

**Cause.** Another boot was taken to have begun after she last heard the bureau, so its whole uptime counted as time that had certainly passed.

**Fix.** No time counts across boots.

**Test.** The model behind `her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do` also moves her home to running machines. It failed first.

**Cost.** None seen: after a restart `confirm` asks a bureau anyway.
