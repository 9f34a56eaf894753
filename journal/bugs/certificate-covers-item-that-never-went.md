# A certificate covered an item that went another way

Case: `items/certificate-covers-item-that-never-went`. The independent tests of 0.9.0 found it.

**How it showed.** A `post` was cut off, and she sent its sealed file with `send-file --anyway`. The editor's certificate said that all content was Proved.

**Cause.** The log vouched for the sessions of the item's tag, whether or not they had delivered it.

**Fix.** The log's word is in doubt unless it has her word that those sessions took every piece to a bureau. `send-file` refuses a file that has an item's name. See [one verdict](../one-verdict.md).

**Test.** `attempts_that_delivered_nothing_certify_nothing_and_no_other_command_sends_an_item`.

**Cost.** If a sender of 0.9.0 dies just as her item is stored, it is NOT KNOWN until her outbox has run again.
