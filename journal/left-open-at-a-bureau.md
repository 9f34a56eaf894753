# What is left open at a bureau

| Limit | Verdict |
|---|---|
| `status` exits 0 after a lone landmark has rebooted and come back with a wide disc | [Open](bugs/status-passes-with-wide-disc.md) |
| Open connections and uploads stay at an instance that loses packets | No bug. A connection lives at its instance, so moving would end it. `status` names the instance. |
| `items_unknown` for a sound inbox, once the directory is restored and the roll is lost | Open beyond [two items that no instance names](bugs/unconfirmed-item-leaves-gap.md) |
| The proxy cannot reach a service that only another instance has, while it has a connection | Open, and not tried. A client has one circuit for payload, so the proxy would need a client for each instance. |
| An inbox whose only folder is dead takes no file for its buckets | [Mended](bugs/dead-folder-takes-no-file.md) if one of them syncs |
| While every folder fails, buckets that answer before they sync can lose a message in a power cut | [Mended](bugs/unsynced-buckets-confirm-alone.md) |
| A backup passes when most stores were wiped, and the one that has the items is down | [Mended](bugs/backup-passes-with-wiped-stores.md) |
| A flood of set-ups under the addresses of listed relays | Open. See [the mend for other addresses](bugs/flood-from-strangers.md). |
