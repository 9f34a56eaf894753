# The manual, by reader

**The problem.** The users' part of the manual had 41,000 words in 23 pages, one for each feature. A reporter needed six of them, and an editor five.
Each mended bug had added its sentence, so the page on items had 4,300 words, and the command that posts stood beside the rules for renewing a certificate.

**The choice.** Each reader has one guide, in the order of her tasks: reporter, editor, operator and volunteer. The tutorial and the page on installing come before them.
Twelve references have the exact rules, each on one subject. That is about 21,000 words in 18 pages, of which the six guides have under 7,000.

A sentence stayed if a user or a program acts on it: a command, a limit, an exit code, a format, an upgrade step, a way to recover, or a risk to a reporter.
It went if `--help` or the error itself says the same, or if another page does. Mechanism and rare cases went to [the details](details-below-the-manual.md).

| Option | Why it lost |
|---|---|
| Shorten each page where it stood | A reader would still need five or six pages, and `send`, `send-file` and the proxy would still stand level with `post`. They now share one reference, for programs. |
| Put the runbook in the operator's guide | It is twice as long as that guide, and is searched by a symptom, not read in order. Only its routine tasks moved. |
| Drop the steps from old releases | A network of any release must still open, so they stay, on one page. |

Neither of the first two was written out.

**Checking.** The guides' commands for reporters and editors, and the operator's for people, backups, retention and keys, were run on the tutorial's network. The waiver's example was run on the demo's.
The steps that need systemd, several hosts or an old release were not run again. They are the earlier pages' steps, in fewer words.

- The old forecast's example, from São Paulo while avoiding Russia, was a policy that `alibi explain` says cannot be proved at Paris without a landmark near her. The new one proves.
- A first draft offered `--anyway` for a bureau that is in a forbidden country. Running it showed that the item then waits, since no waiver allows such a bureau.
- No test had checked links. `every_link_leads_to_a_file_and_a_heading` now does, for all Markdown.

**The last steps.** An independent reader then ran the web exit, a prune that deletes, a stranded cosigner, `restore --without-archive`, and a forgotten shard whose hosts were gone. Those held, but for an unsaid stop of the replicas before a second restore.
Shutting out a former operator failed as one sequence, although each step worked alone. It replaces every node that anyone's files name, and the steps did not say whom to tell.

| Once all were replaced | What happened | What mends it |
|---|---|---|
| The directory's replicas | A running endpoint refused the new ones, so no desk could fetch and `status` called it down. Editors found no log, and a volunteer's relay was unlisted after its next restart. | The new `network.toml`, in every home |
| The endpoint and the landmark | A reporter who had not connected while old and new both ran could not send, even with `--via-landmark` and the new `network.toml`. | A new invitation |
