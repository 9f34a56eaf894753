# One inbox hid a loss from another

**Found by** the independent test of the operator's tools.

**It showed** as "Nothing is lost" after a file was removed from one inbox of a bureau, sent to its second, and lost there.

**Cause.** The file had one name in both. The roll has no services, so an item is lost only if every inbox lacks it.

**Fix.** The client mixes the service's name into the id of an upload to any service but `inbox`.

**Tests.** `one_inbox_hides_no_loss_from_another_that_was_sent_the_same_file`.

**Cost.** A file that 0.7.0 sent or began to such a service goes whole if it is sent again. Files that it sent to both keep their one name.

**Options.** A service on each line of the roll would raise false alarms after a renaming, and would not reach the directory's marks. That was not built.
