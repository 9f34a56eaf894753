# Upgrading a used network from 0.8.0

## The problem

The stored networks of `cli/tests/upgrade` each show a few things. None had been restored, pruned, rekeyed and cosigned, and then upgraded by the manual's steps.

## The trial

One script used 0.8.0 over a shifted month, on loopback:

| Part | It had |
|---|---|
| Nodes | Three directory replicas, two shards of three, four witnesses, two landmarks, two bureaus and seven relays, one banned and one capped |
| Stores | An archive in two folders and a SeaweedFS bucket. An inbox in two folders and a versioned bucket, with a removed item and a backup. |
| History | A restore of the directory and a shard, a change of keys, two holds, a prune, a release, and `aics-witness` as cosigner |
| People | Two desks and five reporters, one locked, one revoked and one with the file from before the change of keys. An unused invitation. |
| Items | Fetched, stored, half sent and waiting ones, a half-sent file, replies read and unread, certificates, exports and bundles |

A second took the manual's steps and compared everything. From there a third restored from 0.8.0's last backup, salvaged, pruned, changed the keys and handed a story over. A fourth went back to 0.8.0.
All of about 1,000 receipts came back the same, and so did every item, reply, listing and file of the inbox. Every earlier certificate, export and bundle verified, with the cosigner's signature where it had one.

## What it found

**Every item that was not yet certified became NOT KNOWN.** The log had been restored 27 days before those items were sealed. But an item of 0.8.0 has no first day, so any recorded loss counts against it.
Five of nine items were hit, and an audit that had counted six items as Proved counted none. A new editor gets NOT KNOWN for all nine, and `desk without-name` refuses them. The manual had the rule, and the upgrade's steps did not.

| Option | Why not, or why |
|---|---|
| Take the first day from the time that the sender signed | Her date may be ahead, and a lost attempt would then fall before it. A new item's tag is bound to a day that the log checks. An old one's is not. |
| Give a waiting item a new tag | An attempt that was lost could have exposed it, since 0.8.0 let keys leave before saving. |
| **Have reporters send, and editors fetch, before the upgrade** | Chosen. The certificates of 0.8.0 keep their verdicts. After a later `change-keys` they need `--trust-retired`, since a renewal would show less. |

**Volunteers need not upgrade with the rest.** The changelog said that everyone must. All of the reading back, with two uploads of 16 MB, went through relays of 0.8.0.
`tools/upgrade mix` fails against 0.8.0 at its first old reporter, as it must.

**Going back lacked steps.** 0.8.0 cannot open what 0.9.0 sealed, and does not know the setting `echo`. Deleting such a reply from her home does not help, since it is fetched again.

**A first fetch called an answered item unanswered.** Another editor's sign counts only for an item that she has, and the signs were read before the items. They are now read after.
This showed while writing the check of what 0.9.0 stores, which now guards it.

## What 0.9.0 stores for later releases

`tools/upgrade store` knew only the formats of 0.8.0. It now also stores an archive, the ledger, a spare, a hand-over, a desk's marks and words, a reporter's record, waived items, a certificate without a name and a packed bundle.
The file grew from 0.4 MB to 1.5. The packed bundle comes from a second network, since its thousand receipts would add 1 MB to the first.

A first version expected the half-sent file to resume. With the date 400 days on, it starts again, so that test would have failed some time after the release. It passes at 2 and at 400 days on.
