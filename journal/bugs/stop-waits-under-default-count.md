# Replies left on a stopped circuit for a round trip and 200 ms

**Found by** the check of the promises.

**How it showed.** Under the default count of a never-once session, a slow service's reply still took the detour that had stopped its circuit. A reply is payload, so that broke P6. `--stop-after` never waited.

**Cause.** The word to the endpoint was held back on purpose, since [downloads had slowed](tcp-sends-past-the-count.md) without the wait.

**Fix.** It goes at once under every count. A download through stalls then fell to 27% of its link, because the pace took the replies that the stop had kept back for losses. It now leaves those out.

**Test.** `under_the_default_count_too_no_reply_leaves_once_word_of_the_stop_could_have_come`.

**Cost.** Those replies are Unproved, and are sent again. See [the simulator's figures](../clients-limits-judged.md#what-the-mends-cost).
