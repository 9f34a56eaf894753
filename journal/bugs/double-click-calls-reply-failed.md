# The desk called stored replies failed, and doubled or lost others

Case: `input/double-click-calls-reply-failed`.

**Found by** the independent test of 0.7.0's input, and of its pages.

**It showed** as "The reply failed" after a double click or a lost answer, two copies after a second try, no trace after a reload, and "Failed to fetch" for an edited attachment.

**Cause.** Each try sealed a new reply, which was kept only once it was confirmed. The work ended with the page's request.

**Fix.** A reply is kept before it leaves, with a keyed hash of its words. Until she is told that it is stored, the same words go as the same reply. The sending outlives the request, and the item lists a reply that no bureau has confirmed. An empty form sends nothing.

**Tests.** `a_reply_arrives_once_despite_a_lost_answer_a_second_click_or_a_reload`.

**Cost.** A reply that failed stays on her disk for 90 days.
