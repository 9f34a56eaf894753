# An audit's page called disowned receipts Proved

Case: `audits/page-calls-disowned-proved`. The independent test of 0.7.0's audits found it.

**How it showed.** The audit failed, but its page listed 25 disowned receipts as Proved and holding. The report said "Avoided NZ, by every Proved round trip", and counted their items' content as Proved.

**Cause.** A disowning was only a line of text in the report. All else reads a receipt's `Outcome`.

**Fix.** `Outcome::Disowned` is the worst outcome. The report, the page, the count of items and a bundle's `verify` all take it from there.

**Test.** `no_output_calls_a_disowned_receipt_a_proof_and_only_a_later_list_restores_it`.

**Cost.** None.

**Beside it.** A dated audit counted at most ten pruned parts of its eve, since it counted their examples. `audit --json` printed no object for an option that could not be parsed. Both are mended, and tested.
