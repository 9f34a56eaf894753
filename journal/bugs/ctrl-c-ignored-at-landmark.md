# Ctrl-C was ignored at a landmark, and `nohup` protected nothing

Cases: `client/ctrl-c-ignored-at-landmark`, `review/08-signals`.

**Found by** the independent test of 0.5.0's client, and the review of the code.

**It showed** as a question that could not be interrupted, a message sent seconds after Ctrl-C, and an upload that ended with its terminal.

**Cause.** Handlers last for the whole process, and nothing listened to them between the two tries. One was installed even for a signal that came ignored. An interrupted `send` gave its message a second to leave.

**Fix.** Between the tries, when no session is open, the signals end the process. An ignored hang-up stays ignored. An interrupted `send` withdraws what has not left.

An ignored Ctrl-C is still heeded, since shells ignore it for every background job of a script, which then stops them by it.

**Tests.** `nohup_is_heeded_and_so_is_ctrl_c_while_a_landmark_is_asked` in `home`, and `what_she_withdraws_before_it_has_left_never_leaves`.

**Cost.** One small crate.
