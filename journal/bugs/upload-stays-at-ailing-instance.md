# An upload stays at an instance that loses packets

**Found by** a reading of 0.7.0's journal and code for limits that break a promise.

**Cause.** Any stream keeps her there, although only a program's connection cannot begin again elsewhere.

**Open.** Uploads were made to leave too, and that was taken back. The independent test of the mends paused the log, so that every instance ailed. With `own_inbox`, an upload then began again twice, and sent 35 MB for a file of 16.
A mend needs the instance to say why it ails, and whether another shares its inbox. A proxied connection must stay in any case.

**Test.** `known_issue_an_upload_leaves_an_instance_that_says_it_is_ailing`.
