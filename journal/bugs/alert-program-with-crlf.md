# An `--on-alert` script that could not run passed the check

**Found by** reading the desk.

**It showed** only at the first alert, for a script with Windows line endings.

**Cause.** The check read only the file's mode.

**Fix.** It reads a script's first line too, and looks for the program that this names.

**Tests.** `a_shift_reaches_its_own_editors_page_and_program_as_text_even_if_her_desk_was_stopped`.

**Cost.** None.
