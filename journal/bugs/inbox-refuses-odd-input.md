# The inbox refused some names and messages, and some resends

It has no case.

**Found by** the independent test of 0.5.0's files and proxy.

**It showed** as a refused name of 124 bytes that were not UTF-8, a message never stored because it began with the upload's mark, a resend that failed because a folder had replaced the file, and a deleted manifest that stayed so.

**Cause.** Each bad byte of a name is sent as three. The mark alone made a connection an upload. A check expected a file or nothing, and never looked for the manifest.

**Fix.** A name may have 765 bytes. A connection is an upload only once a whole ask follows the mark. Anything but the right file is set aside as changed, and a missing manifest is written again.

**Tests.** `a_name_is_never_a_path`, `a_message_may_begin_like_an_upload`, `a_resend_mends_a_stored_folder_whatever_an_editor_has_done_to_it`.

**Cost.** A message that is byte for byte the start of a valid upload is still taken for one, and its sender is told that it may have arrived.
