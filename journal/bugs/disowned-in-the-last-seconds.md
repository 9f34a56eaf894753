# A disowning in an upload's last seconds was missed

**Found by** reading the [mend before](disowned-during-upload.md).

**It showed** as exit 0 from `send-file`, while the story's audit failed.

**Cause.** The endpoint looked for her session's anchors in the log while she still held its last claims. It also went by the roster that it had last read.

**Fix.** Her question says how many round trips she has made, and her claims go at once. The endpoint reads the roster afresh. If that has a disowned anchor, it answers only once the log has every one of those round trips. That also covers last claims in a shard that has since gone silent.

**Tests.** `a_files_verdict_covers_the_round_trips_whose_claims_she_still_holds`.

**Cost.** A new question on the wire, and a read of the directory for each file. With a disowned anchor, a verdict can take a second longer. A client of 0.7.0 gets the old answer.
