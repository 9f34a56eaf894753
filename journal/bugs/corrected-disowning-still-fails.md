# A bundle kept a disowning that had been corrected

Case: `audits/corrected-disowning-still-fails`. The independent test of 0.7.0's audits found it.

**How it showed.** A bundle that was sealed during a mistaken disowning failed with the corrected list too, and named the withdrawn day.

**Cause.** `verify` kept every fault that a bundle was sealed with.

**Fix.** A report with disowned receipts carries the list by which they were. A later list that has all of its anchors replaces that finding. An earlier list, or none, does not. A bundle of 0.7.0 names no list, so it needs one of a later day than its permit.

**Test.** `no_output_calls_a_disowned_receipt_a_proof_and_only_a_later_list_restores_it`.

**Cost.** Release 0.7.0 cannot read the report of such a bundle. It fails that bundle either way.

**Beside it.** After two changes of keys, `verify --fingerprint` refuses the present list. That is right: a bundle has only the keys of its day, and nothing in it vouches for later ones. The message says to give the present `network.toml`, which [can go beside the fingerprint](fingerprint-or-list-but-not-both.md).
