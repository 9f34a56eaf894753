# Status called sound instances down

Cases: `review/11-status-many-instances`. The review of 0.5.0's code found it.

**How it showed.** With 40 instances and one shard down, a dozen were `bureau_down`.

**Cause.** All were examined at once. The directory takes 32 calls from one caller, so the rest timed out while they waited.

**Fix.** It examines 24 at a time.

**Test.** `more_instances_than_the_directory_takes_calls_for_all_answer_while_a_shard_is_down`, in `cli/tests/orders/status.rs`.

**Cost.** While a shard is down, `status` takes three seconds for each 24 instances.
