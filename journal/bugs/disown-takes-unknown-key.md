# `disown` took a mistyped key

Case: `audits/disown-takes-unknown-key`. The independent test of 0.7.0's audits found it.

**How it showed.** With one digit of a revoked bureau's key mistyped, `disown` exited 0, and audits went on passing.

**Cause.** Any key that the roster lacked was taken for a revoked anchor's.

**Fix.** The operator's folder must know the key: from its record of nodes that have left, or from `retired/`.

**Test.** `a_revoked_anchor_is_disowned_only_by_its_true_key`.

**Cost.** A copy of the folder that never saw the anchor cannot disown it once it is revoked.
