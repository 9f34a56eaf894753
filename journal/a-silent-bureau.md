# A silent bureau, under never-twice

## The problem

Under never-twice, an attempt that the log has lost can have exposed an item. If the log went back with every witness, the endpoint that carried that attempt may be the only node that knows.
While it was silent, a certificate said "all content Proved" with a warning, `verify` and `send-file` exited 0, and the sender never asked again ([how it was found](breaking-the-answers.md)).

## The options

| Option | Verdict |
|---|---|
| Say Proved with a warning, and renew it | It was in use. The exit code and the verdict were still false, and a certificate that has been passed on is never renewed. |
| **NOT KNOWN while an endpoint that has served since the item's first day is unheard** | Chosen. It is one more doubt in the one function that gives the verdict, so the word's count of silent bureaus and the desk's rule for overturning a proof went. |
| Excuse an endpoint that the directory has not listed since the first day | Not built. A directory that went back has forgotten the listing too. |
| Excuse all silence if a quorum of witnesses has run since before the first day | Not built. It would keep proofs through most outages. But it needs a new answer from the witnesses, and it compares an uptime with the log's date. |

The doubt applies only if a lost attempt could have exposed content: under never-twice, or to a session that does not keep its keys until the log has answered. An audit's count of items with their content Proved follows the same rule.

## What it costs

While an instance is down, such an item gets no proof from the log. The sender's first attempt, by the process that made the tag, asks nothing and keeps its verdict. So does a certificate that is final.
The outbox and the desk ask again until the instance is heard. If it is lost for good, the operator revokes it: items of later days are then Proved, and those that waited stay NOT KNOWN.

Questions share one check of the log, which begins at the earliest of their days. An endpoint that left between that day and an item's own must not count, so such an item gets a check of its own.

## The test

It was thought that a network on one machine cannot prove never-twice, since all of its nodes are in one country. At sea they are in none. `cli/tests/restore/twice.rs` puts them in the South Pacific, with two landmarks.
Both of its tests got "proved" from the earlier program.
