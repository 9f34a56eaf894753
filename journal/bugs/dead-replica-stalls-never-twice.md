# A dead near replica stalled never-twice again and again

**Found by** the independent test of [the check by third clocks](both-ends-stop.md). No release had it.

**How it showed.** With a near replica dead and the third 300 ms away, a never-twice proxy's payload stalled for 5.5 s at a time.

**Cause.** She allowed for a check what the welcome had said it took. So she asked again too soon, and each end kept only eight questions, so the repeats pushed out those that were about to be answered.

**Fix.** She goes by what the endpoint's latest cell says, and both ends keep 256 questions.

**Test.** `a_directory_that_turns_far_holds_no_payload_back_for_long`.

**Cost.** A lost question is noticed later while the directory is far or silent, by up to 2 s.

The same test pointed out that a bureau whose process had been kept from running for 2 s answered unchecked before it had asked any replica. Its 2 s now count from when it asks again:
`time_in_which_the_process_was_kept_from_asking_is_no_silence_of_the_replicas`.
