# What an audit may call passed

Outside checks of 0.3.0 found five ways to get "Audit passed" with a failing round trip hidden. Each had one cause: the
audit took absence for innocence.

## A client that never runs again

0.3.0 wrote a closing with no count to the client's own disk, for its next start to send. A seized machine has no next
start. Now the log saves an opening first. It goes out when an offer first waits on a circuit, beside the probes, and the
test that bounds a lone message at eight round trips to its first payload passed unchanged. Opening at start-up instead
would make every `doctor` leave a session, and every idle client that is killed fail an audit.

The cost: with its shard down, a new session sends nothing, where it used to send and save later.

**A wrong guess** was that one opening is enough. A proxy opens on Monday, sends once on Wednesday and is killed: an audit
from Wednesday reads nothing of it. Counting every earlier unclosed session would let one dead client fail a story's
audits for ever. So an opening lasts a day, is renewed after half of one, and a dated audit also reads the day before.

## Stories

Normalising a label when it is typed would miss those already stored, and change text. They are compared by a key
instead. NFC alone leaves ligatures, no-break spaces and zero-width characters, which hide a receipt as well as an accent
does. Case is left alone: it can be seen, and folding it would widen what existing editors may read.

## Who sealed a bundle

| Option | Why not, or why |
|---|---|
| Editors' keys in `network.toml` | The roster is private, and the file would change with each editor. |
| A certificate from the operator | Existing editors have none, and it outlives a revocation. |
| **The log signs at each audit** | It already asks the directory's majority for her role. It can sign the scope that it really gave her, which also ends silent narrowing, and the checkpoints, so the signature is useless for later receipts. |

Old bundles must still open, so a forger could write the old format. That is refused if it holds any record of a kind
that 0.3.0 did not have. One made only of old receipts cannot be told from a real one. At first it passed with a warning,
which a script never reads. Now it needs a permit from a later bundle of the same key, for the same stories.

| Other ways to pass an honest one | Why not |
|---|---|
| Its own exact fingerprint | A forger hands out a fingerprint too, and an honest bundle may claim stories that the log silently left out. |
| The editor seals it again | It changes a file that may be published, and a permit names checkpoints that old receipts do not have. |

## Superseded borders

Refusing a superseded set would strand the outboxes of clients that are not yet upgraded. The log judges under both sets
instead. A recheck accepts the verdict of the named set, since the log went by the newest of its own day, and the audit
then applies today's.

## Unproved round trips on real links

A first idea was to report how deep into a country a late packet could have gone, as half its excess length. That is no
bound: a path that runs along a border goes much deeper for the same excess. The report gives the longest detour that the
time allows, and runs the inequality for each forbidden country to name those in reach.

The 5 ms between a narrow miss and a long detour is a judgement, a little above the jitter that the lab assumes of a
mobile link. It decides only which tolerance applies. A tolerance names its kind, so that one for lost cells never
excuses a long detour.
