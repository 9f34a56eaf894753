# A lone witness hands on its gaps

**The problem.** `send-file` skips the shards when [the witnesses name every attempt](attempts-at-the-witnesses.md). A lone witness may have gone back, so it was not believed.
But the rule looked only at the size of the present set. Three witnesses that joined a blank one copied its gaps, and were believed. A file whose earlier attempt was still in the log then passed as a first attempt.

**The rule.** The witnesses are believed if they were several from the start, or once each shard has given them all its attempts. A shard notes that it has done so as one more attempt, under a mark of zeros.
So the witnesses have no new call, file or field, and a later change of witnesses carries the fact along.

| Option, none of which was built | Why it lost |
|---|---|
| Never believe a set that grew from one | One dead shard would make every `send-file` exit 1, for good, on any network that began small. A later restore of the log would lose the attempt in silence. |
| Have the lone witness notice that it is blank | An old disk looks like a sound one, and loses attempts just the same. |
| Have `add-witnesses` copy the attempts first | The witness can go back between that copy and its sealing. The command would also need every shard. |
| Ask for the handovers and the attempts at once | The attempts could be read just before a handover, and the handovers just after it. |

**The cost.** A network that still has its first several witnesses pays one note for each shard. After a change of witnesses, an endpoint makes two more readings of them until it has seen every handover, and then none.
A network with one witness makes one more reading for each count. None of this was timed.

**What stays.** An attempt that the lone witness, the log, her home and the inbox have all lost before the handover is off the record, as it is after a founding.
