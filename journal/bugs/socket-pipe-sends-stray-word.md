# A stray word got past a pipeline of sockets

Found by the third independent test of `send`'s arguments. Case: `input/socket-pipe-sends-stray-word`.

**How it showed.** With a socket as standard input, the rest of a list was sent in place of the note.

**Cause.** Only a pipe was looked at.

**Fix.** A socket counts as a pipe.

**Test.** `a_stray_word_is_never_sent_in_place_of_the_note`.

The same test noticed that `join` read an area twice, and so failed on one from a pipe after spending the invitation. It reads it once unless the home has a saved policy: `join_reads_an_area_only_once`.
