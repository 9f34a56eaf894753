# An upload stayed at an instance that loses packets

**Found by** a reading of 0.7.0's journal and code for limits that break a promise.

**Cause.** Any stream kept her there, although only a program's connection cannot begin again elsewhere.

**Fix.** An upload leaves too, within about 10 s of the instance's word. It goes to none that has said it was ailing, lest it go back and forth while all are.

**Test.** `an_upload_leaves_an_instance_that_says_it_is_ailing_but_does_not_come_back_to_it`.

**Cost.** The upload resumes once. A proxied connection still stays, since moving would end it.
