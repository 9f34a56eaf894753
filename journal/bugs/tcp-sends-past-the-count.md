# Payload left after the reply that passed the count

Cases: `proof/tcp-sends-past-the-count` and `proof/echo-sends-past-the-count`.

**Found by** the independent test of 0.7.0's proofs.

**It showed** when a program that talks in turn wrote again after a late reply. The write took the same detour, despite `--max-unproved 0` or `--stop-after 1`.

**Cause.** A round trip was counted with its verdict, which waits for the entry's report over TCP, and for an echo under `echo`. Meanwhile only overdue ones held payload back.

**Fix.** A circuit tells each round trip's times as they grow, and it is counted as soon as they are too long. One that has its reply and no verdict is taken for Unproved when more is to leave.
Under the default count of a never-once session that takes a sign: its times so far or her own clock say that it is late, or its times are overdue. Over UDP it is then counted with its verdict.

A stopped UDP circuit also told its endpoint nothing, so a reply that was still owed, such as a proxied connection's next bytes, took the detour later.
The client now sends a stop, and repeats it while it waits for what had already left.

The judge had gone by when the client counted. It now goes by the reply. On the old client, `hostile` at scale 0.004 and load 60 then broke P6 on 49 circuits over TCP, and on 48 under `echo`.

**Tests.** `no_write_follows_the_reply_that_passes_the_count_though_its_verdict_is_still_to_come`, `a_late_reply_counts_as_it_comes_and_keeps_its_times_though_its_connection_is_reset`,
`a_stop_keeps_back_the_replies_that_have_yet_to_leave_even_if_its_first_word_is_lost`, and the judge's `a_round_trip_counts_from_its_reply_however_late_she_counted_it_unless_only_the_log_knew`.

**Cost.** With a count of her own or never-twice, payload over TCP or under `echo` waits for verdicts. The stop is a new frame, which an older endpoint ignores.
A circuit with no room left in such a count can fall to one round trip for each wait for a verdict. These are shares of offers Proved in the simulator, one run each:

| World | Before | After |
|---|---|---|
| `fenwater-meetable` at scale 0.01, all under `echo` | 97.3% | 96.0% |
| `hostile` at scale 0.004 and load 60, all over TCP | 47.9% | 43.1% |
| The same, all under `echo` | 46.4% | 31.2% |

In the first, one client who offers 23 a second had 144 refused, and others of hers waited for up to 10 s.

| Tried | What came of it |
|---|---|
| Under the default count too, take unjudged replies for Unproved, even all of them for just one | Bulk stalled whenever a count stood near its limit. A download under `echo` fell below 0.62 of its link, to 0.58. |
| Count early under a fading count too | Of 12 seeds of an upload under `echo` among others' bursts, the worst had 3.7% Unproved, against 2.4%. Holding payload back does as much for the promise. |
| Raise the floor in place of a new frame | The endpoint then answers no query, so losses looked like time-outs. The pace never found a policer, and 82% of an upload went Unproved. |
| Send the stop at once under the default count too | Each stop threw away a window of a download. Behind a policer its goodput fell to 0.33, where 0.5 is asked. [It was done later](stop-waits-under-default-count.md), with a mend to the pace. |

**A lead that was ruled out,** by reading. Her kernel may resend over TCP after a lease has ended. Those cells were cleared under the lease, as ones in a router's queue were, and a resend is Unproved whenever it happens.
A circuit that passes its count has its connection reset in that turn.
