# The planted early save was missed in one run of six

Found by a run of the whole test suite. It is a fault of a test, and has no case.

**How it showed.** `saved_before_a_majority_has_it` failed: with the bug planted, no receipt was lost.

**Cause.** Its ten busy clients send their claims in step, with gaps of up to 1.4 s. The cut leader can only lose what it is given before it is deposed, and sometimes that was nothing.

**Fix.** The same world has 80 more clients that send seldom, so the longest gap is about 0.3 s. The cut, the plant and the assertion are as they were. Ten runs of ten then lost 164 to 254 receipts, where five of six had lost 26 to 92.
