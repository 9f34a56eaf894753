# `post` went without a piped message, or without her second area

**Found by** the independent test of the clients.

**It showed** as exit 0 when the command that fed `-m -` had failed, and when `--never-area zones/*` put another file between two areas.

**Cause.** An empty message was refused only if there was no file. The guard for areas looked at one word.

**Fix.** A message of `-` must have bytes, for `desk reply` too. The guard looks at the whole run of paths after an area.

**Tests.** `nothing_is_posted_without_a_message_that_was_to_come_or_with_an_area_that_was_to_be_avoided`.

**Cost.** To send an area's file in such a run, she puts `--` before it.
