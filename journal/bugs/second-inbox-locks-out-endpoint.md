# An inbox that was listed as a plain service refused its endpoint

Case: `vmail/second-inbox-locks-out-endpoint`.

**Found by** the independent test of the mends to the inbox, before their release.

**It showed** as "may have arrived" for each message to an inbox on another host, under another name than `inbox`.

**Cause.** The endpoint shows what it is only to a service that it knows for an inbox.

**Fix.** None in the code: such a service must be listed with `protocol = "inbox"`, as the manual and the inbox's log say. Calling every service from a privileged port would lend reporters that port. And an inbox that is listed as plain has no roll, and lets a reporter ask as an editor, so it is right to refuse it.

**Tests.** None.

**Cost.** A step at the upgrade. Neither `status` nor `doctor` tries a plain service.
