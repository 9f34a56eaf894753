# The first message to meet a dead inbox failed

**Found by** a reading of 0.7.0's journal and code for limits that break a promise.

**It showed** as "not delivered", beside an instance whose inbox worked.

**Cause.** An instance tries its inbox only once a request has failed.

**Fix.** `send` tries once more, if the endpoint could not even connect, another instance may serve, and the first round trip is Proved and saved. Uploads and `replies` did so already. Open connections still stay at a lossy instance, which is no bug: they live there, and moving would end them.

**Tests.** `the_first_message_to_meet_a_dead_inbox_goes_to_another_instance`.

**Cost.** That message takes 2 s longer, and has two receipts.
