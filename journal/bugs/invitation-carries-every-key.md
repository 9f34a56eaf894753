# An invitation carried every key, and retired none

Found by the independent tests of 0.9.0 (`upgrade/new-reporters-file-trusts-retired-keys`, `outside/invitation-outgrows-qr-code`).

**How it showed.** A new reporter's file passed what a retired key had signed. Each change added 220 characters to every invitation.

**Cause.** It had the whole lists, and no table of retired keys.

**Fix.** A key that a succession has followed is retired by its place in the list, which also mends the files that 0.9.0 wrote. An invitation has the keys in force, the directory's first and the log's previous: 1,019 characters after ten changes, against 931 before any.

**Test.** `running::an_invitation_does_not_grow_and_an_editor_follows_new_witnesses_through_changes_of_keys`.
