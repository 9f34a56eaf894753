# A refused send under a mistyped label blocked a story's audit

Case: `audits/refused-send-blocks-story`. The independent test of 0.7.0's audits found it.

**How it showed.** After a send under `Harbour` that sent nothing, an audit of `harbour` said to name `Harbour` too. One that named both failed, since `Harbour` had no receipt.

**Cause.** The log counted any record under the other label, and the audit only receipts.

**Fix.** The log passes over a label whose sessions in a segment all have a count of none. If such a session spans two segments, it is still named. So an audit also accepts a named label that has sessions and no receipts, if it differs only in case from one that has some.

**Test.** `a_label_in_another_case_under_which_nothing_was_sent_fails_no_audit`.

**Cost.** The log reads a few records of each such label, where it read only the index.
