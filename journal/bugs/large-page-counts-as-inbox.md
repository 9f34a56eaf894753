# Another program's long answer counted as delivery to an inbox

**Found by** the independent test of the clients and connectors. Case: `large-page-counts-as-inbox`.

**It showed** as `delivery: delivered` with nothing stored, when a 70 kB error page answered at the address of a service with `protocol = "inbox"`.

**Cause.** The endpoint judged an answer's size before whose it was, and "too large to show" means delivered.

**Fix.** For an inbox, an answer that is too large is not the inbox's. It came with [the fix of plain inboxes](plain-inbox-trusts-forwarder.md).

**Test.** `a_service_named_inbox_is_held_to_the_inboxs_answer_unless_it_is_listed_as_custom`.

**Cost.** None.
