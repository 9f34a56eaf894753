# A fast clock at the nearest replica ended every circuit, every 2 s

**Found by** the independent test of [the vote on gains](fast-replica-ends-all-circuits.md), on real processes. No release had it.

**How it showed.** The nearest of three replicas ran 5% fast. From the bureau's next start, or the first time that this clock passed its leeway, nothing could be sent.

**Cause.** A clock that was first heard after the last check cannot speak against a gain. Each stop made the sound replicas new again, and the near one gained before they had answered twice.

**Fix.** A replica that was [set aside](welcome-after-stop-names-one-replica.md), and shows no gain across the stop, keeps its standing. It has shown that there was none.

**Test.** `a_fast_clock_that_answers_first_ends_circuits_once_after_a_start_and_once_as_it_passes_its_leeway`.

**Left.** Such a clock still ends the bureau's circuits once, 2 s after a start or a true stop.
With another replica dead no majority can speak against it, so it still ends them every 2 s. The independent test of a later fix saw that. No fix was tried, and it has no test.
