# A limit never ended under slight delays

**Found by** full-size runs of 0.9.0 on a host that took cores.

**How it showed.** A fifth of a calm day's offers were refused as `Busy`, with six cores to spare.

**Cause.** The limit ended only when few cells were later than their senders' jitter, which no cut in load could bring about. Each client's usual rate also fell with the cut, which deepened it.

**Fix.** [A floor](../a-limit-that-ends.md), and a usual rate that does not fall in a crowd.

**Tests.** `a_limit_ends_under_delays_that_less_load_does_not_shorten`, `a_cut_does_not_feed_itself` and `delays_that_no_load_causes_bring_no_limit`.

**Cost.** Heavy senders give way to light ones more slowly. A storm that builds up slowly may raise the floor, and so meet a weaker limit. Under long stalls the limit still refuses too much.
