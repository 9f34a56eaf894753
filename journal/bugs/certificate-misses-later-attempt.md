# A certificate missed a later attempt

Case: `newsroom/certificate-misses-later-attempt`. The independent test of 0.7.0's newsroom found it.

**How it showed.** A fetched item was sent again, and diverted. The desk and `verify` went on saying "0 round trips Unproved". Under never-twice, the same left a false "all content Proved".

**Cause.** The desk took a word whose sessions were all closed for final.

**Fix.** With the deliveries, the log tells a desk of every session that was opened for an item, so one that was killed or is under way counts too. A certificate that counts fewer is set aside before the log is asked again, so it is not shown if the log then fails. The desk names the sessions that it has seen, and the new word counts them even if the log has lost them.

A renewal could also overwrite a certificate with one that showed less, after a prune or a revocation. The desk keeps the fuller one. If each shows something that the other does not, it keeps both. A certificate whose renewal fails is still shown.

**Test.** `a_later_attempt_reopens_a_certificate` and `a_word_given_after_a_prune_or_a_revocation_shows_less_than_the_one_before`.

**Cost.** Two calls have changed, so editors and the log upgrade together. A desk reads its stories' deliveries once more from the start, and keeps about 90 bytes for each session that names a file or an item.

**Left.** A copy of a certificate cannot know of later attempts. It names the day up to which it counts.
