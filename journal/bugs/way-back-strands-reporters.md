# After going back to 0.5.0, a reporter who had run the new program could send with neither

Case: `u2/way-back-strands-reporters`. The independent test of the fixes to replicas and audits found it.

**Cause.** The new program keeps values in her ledger that 0.5.0 does not know, and 0.5.0 refuses such a file. The manual's way back spoke only of nodes.

**Fix.** It now has her save her receipts first, and move the ledger aside afterwards. 0.5.0 cannot be changed, and hiding the new values from it would be code for an old program alone.

**Test.** None in the repository, since no code changed. With the ledger moved aside, the case's `send` by 0.5.0 is Proved and saved.

**Cost.** She gets new first relays, and must state her position again.

**Uploads.** The independent test of these fixes found that 0.5.0 also refuses the record of an upload that 0.6 began (`v4/way-back-strands-uploads`). [It now reads it](way-back-forgets-unproved-bytes.md).
