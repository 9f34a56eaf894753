# Sound input was refused, or could not be typed

**Found** by the independent tests of 0.9.0.

**How it showed.** An invitation with words after it was "cut short". On Windows no desk command took an item's folder. Lists of sites with CR line ends, or `Madrid; ES`, were refused. `Kingston, UK` was taken for Hull. A passphrase with a tab could be set from a file, and then typed at no prompt.

**Cause.** Each reader knew one form of its input.

**Fix.** An invitation ends where its check fits, and words before it are passed over. Two in one text are refused. Paths part at the system's separators. Sites are read as spreadsheets save them. A town that is "upon" a river needs that river. A new passphrase may have no control character.

**Test.** `an_invitation_survives_folding_but_not_truncation`, `sites_are_read_as_any_spreadsheet_saves_them`, and the passphrase's own. Cases: `users/whole-invitation-called-cut-short`, `users/windows-refuses-items-folder`.

**Cost.** None.
