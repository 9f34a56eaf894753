# Buckets that may not have synced confirmed a message alone

**Found by** the test of power cuts.

**How it showed.** While the inbox's folders failed, a power cut at its S3 servers could take a message that was called stored.

**Cause.** The inbox waited 10 s for a folder, and then went on without one.

**Fix.** One store of the majority must be a folder, or a bucket that has `syncs = true`. The inbox's trial asks the same, so `status` fails and reporters move to another instance.

**Test.** `a_message_that_only_buckets_took_is_confirmed_only_if_one_of_them_syncs`.

**Cost.** An inbox with one folder takes no message while that fails, unless a bucket is stated to sync.
