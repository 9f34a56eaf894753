# An outage of half a minute left a stored file NOT KNOWN

**Found by** the [power check](../power-cuts-on-one-machine.md), for four files.

**It showed** as a file that was stored and saved, and whose command ended after 30.5 s. The other three records were not kept, and three more days of cuts did not repeat it.

**Cause.** A file's verdict needs the log, the directory and the witnesses, and waited 30 s for them. Its pieces wait out two minutes. The question also stood in [the same line](desk-far-behind.md) as a desk's.
Which of the two held up those files is not known.

**Fix.** The verdict waits as long as the pieces do, and that line is gone. An outbox still waits 30 s, since it asks again by itself.

**Test.** `a_shard_that_is_down_leaves_a_files_verdict_open_until_it_is_back` now brings the shard back 35 s into a command.

**Cost.** While a shard stays down, `send-file` takes 160 s to say NOT KNOWN. An interrupt ends the wait.
