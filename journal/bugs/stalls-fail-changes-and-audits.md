# A stall failed a change of witnesses, and could fail an audit

**Found by** the project's tests on a very busy machine, and by reading them.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| `add-witnesses` said that too few witnesses answer, although they ran. | It gave them 5 s. What stalled that one is not known, but a pause of 7 s does the same. | It keeps asking for 30 s. | `adding_witnesses_outwaits_one_that_has_stalled` |
| An audit could give up on a lent session whose count had come. | Its time could run out during a look that had begun before the count. | Its last look begins after that time. | `an_audit_waits_for_the_count_of_a_lent_session_although_others_keep_beginning`, which pauses the audit while it saves |

`an_editor_whose_witnesses_were_all_replaced_does_not_wait_them_out` allowed 10 s, which is the wait that it guards against. It now makes that wait a day.

**Cost.** With no quorum, a change of witnesses holds the operator's folder for 30 s before it fails.
