# An editor who lost a story could finish a reply

Case: `access/former-editor-reply-stored`.

**Found by** the independent test of 0.7.0's rules of access.

**It showed** as a reply, written 40 s after the order, that the reporter was shown as genuine.

**Cause.** Only his own program checked the story, once.

**Fix.** Each span of a reply names its story, which the directory checks. The bureau cannot see which story the seal claims, so it puts the named one into the file's id, and the reporter compares the two.

**Tests.** `an_editor_who_loses_a_story_while_she_writes_a_reply_cannot_store_it`, `a_reply_holds_only_for_the_story_under_which_it_was_stored`.

**Cost.** The reporter hashes a reply once more.
