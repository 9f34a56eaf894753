# A landmark without `landmark = true` was listed, and never checked its place

**Found by** the list of what 0.5.0's manual took on trust.

**It showed** as a listed landmark that never started its survey.

**Cause.** The roster made it an anchor, but only its own `node.toml` made it check.

**Fix.** A registration says, under its signature, whether that run checks its place. The directory lists no anchor whose run does not, and tells it so. The relay then starts its survey, and registers again once it has confirmed.
Starting the survey on hearing "listed as a landmark" would have left a moment in which it was listed unchecked.

**Tests.** `a_landmark_checks_its_place_whatever_its_options_say_and_is_no_volunteer_once_revoked` in `outages`.

**Cost.** One byte of a registration's padding.
