# Two additions made two groups of one shard

Cases: `operator/two-adds-one-shard`. The independent test of 0.5.0's operator's tools found it.

**How it showed.** Two `admin add` at once both numbered their shard 1. Endpoints saved to either group, and audits passed without saved receipts.

**Cause.** The number came from a roster that was read earlier, and enrolment had no condition.

**Fix.** The order names its turn (see `revoke-lost-to-concurrent-change.md`). The loser writes its homes again, under the next number.

**Test.** `shards_and_replicas_that_are_added_together_each_get_a_place`, in `cli/tests/orders/together.rs`, from one folder and from two copies.

**Cost.** None beyond that of every order. A roster that already has two groups under one number is not mended.
