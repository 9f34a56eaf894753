# A forwarder's answer counted as delivery to an inbox that was listed as plain

**Found by** the review of the known issues. It is what [`protocol = "inbox"`](all-is-well-with-inbox-down.md) left.

**It showed** under every `node.toml` of 0.5.0, and any layout that named no protocol. A forwarder's "503" was delivery, and `status` said that all was well
while the inbox hung behind it or on another host. Even with that protocol, an answer of over 65,000 bytes was "delivered, but no reply can be shown".

**Cause.** The safe reading was the one that the operator had to ask for. And the size of an answer was judged before whose it was.

**Fix.** A plain service named `inbox` is `alibi inbox`. `protocol = "custom"` says that it is not. For an inbox, every answer but its own means `may have arrived`.

**Tests.** `a_service_named_inbox_is_held_to_the_inboxs_answer_unless_it_is_listed_as_custom`, `an_inbox_that_is_listed_as_plain_is_seen_to_hang_behind_a_forwarder`.

**Cost.** A bureau whose `inbox` is a program of its own must list it as custom. Until then that program still gets each message, and an empty one from each `status`.
But senders hear `may have arrived` with the remedy, and `status` calls it down.

**Passed over.** Changing only what a missing `protocol` means: 0.5.0's `init` wrote `plain` into each `node.toml`. Remembering which services once answered as an inbox:
that fails for one that is down from the start.

**What remains.** Any answer of a custom service, or of a plain one under another name, counts. The endpoint cannot know what such a program would say.
