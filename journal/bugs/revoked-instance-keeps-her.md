# A revoked instance that still answered kept her from its successor

**Found by** a reading of 0.7.0's journal and code for limits that break a promise.

**Cause.** She [asked volunteers](../finding-a-moved-bureau.md) only while no circuit was open.

**Fix.** She also asks while her instance gives no lease and she has no other to try, and when one turns her away. Most often the directory is only down, so with a circuit open she asks just her entry and three others, or nine if she has never had a lease.

**Tests.** `a_revoked_instance_that_still_answers_does_not_keep_her_from_the_new_one`, and `a_directory_that_is_down_has_her_call_few_volunteers`.

**Cost.** Those volunteers, all outside her regions, see her address while the directory is down.
