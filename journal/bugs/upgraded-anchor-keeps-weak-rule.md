# An upgraded anchor kept the earlier release's rule for as long as it ran

**Found by** the independent test of the rule that most replicas must vouch.

**It showed** when a bureau, in its first process since the upgrade from 0.9.0, slept along with one replica while the other machines rebooted. Its receipts were then falsely Proved.

**Cause.** One voucher suffices for readings that 0.9.0 left, and the mark of that was never cleared.

**Fix.** It is cleared as soon as the anchor has ties of its own to most replicas, which is its second round.

**Tests.** `one_voucher_no_longer_suffices_once_an_upgraded_anchor_has_its_own_ties`.
