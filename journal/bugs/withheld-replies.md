# Relays that withhold replies leave a request unanswered

**Found by** the simulator, with a third of the volunteers dropping replies at random. It is **partly mended**.

**Mended.** Circuits that lose their payload pause the session, and a pause refused at once the messages that waited to be sent again. They now sit it out, for the 10 s that any attempt may wait.
The test is the client's `a_message_whose_reply_was_withheld_is_sent_again_after_a_pause`.

**Open.** In `storms` at scale 0.005, 26 requests went unanswered before that. Every one was of a client whose circuits all had one entry, which was hostile. With an easy policy, and so several entries, there were 5.

No fix can cover her. The reply is payload, so it may only come by a circuit that can prove, and not by one that her count has stopped. If each such circuit passes a relay that drops replies, that relay decides.
More attempts would only have it see more Unproved payload. She is told that the message may have arrived, which is true.
`known_issue_relays_that_withhold_replies_leave_no_request_unanswered` shows it.

**More attempts were tried, and undone.** These are that test's worlds, on seeds 3 to 6.

| Attempts allowed | Unanswered | Offers Unproved, in all |
|---|---|---|
| 3, as now | 1, 37, 8, 56 | 1,070 |
| 6 | 0, 24, 9, 28 | 1,093 |
| 63, within the same 30 s | 0, 29, 9, 28 | 1,093 |

So six would answer two in five of those requests, and no number answers all. With six or more, the judge also objected on two seeds. On the one that was read, five Proved round trips lacked their true routes in the lab's record. That was not traced.
