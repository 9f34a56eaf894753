# The outbox took any parcel with an item's label for the item

An item is sealed again when all of its editors have left, so a bureau can hold two parcels with one label. The outbox asked only whether the label was there.

On real processes: post, back the stores up, revoke the editor, add another, run `outbox`, and put the stores back. `outbox` said "stored" and exited 0.
`desk fetch` counted one item as sealed to others, and exited 0. Nothing would ever have sent it again.

The entry now keeps the upload's id, which covers the parcel's hash, and the outbox looks for that. Comparing sizes would not do: two covers for one editor each can have the same size.

## Found beside it

- `desk fetch` waited 3 s for each new item whose sender was cut off, eight at a time. Every item was stored before the bureaus listed it, so all now share one wait.
- Under kills and wiped stores, 2 of 113 fetched items had no certificate. `desk fetch` certified only the items that a bureau still listed. It now takes those in her folder too.
- `replies --json` printed an editor's U+009B as it was. JSON allows that, and a terminal may obey it.
- With `own_inbox`, a reporter stays at an instance whose inbox is dead: `post` waited all of 70 s beside a working instance. With the endpoint dead too, 30 MB were stored in 3.4 s. An instance now says that it is ailing once a request has failed, and `replies` tries again in a new session.
- A home that was put back does not ask a bureau that she has used since. Asking every bureau would fail at each that her policy cannot prove, and would show her key to bureaus that she never chose. This is open.

The guess that sealing would now make `post` much slower than `send-file` was wrong. For 1 GB on loopback, on four shared cores with a development build, one run each:
`send-file` 28.5 s, `post` 26.6 s, and `post` of 10,000 files 25.2 s. Other work shared the cores during the first. Sealing alone takes 2.8 s, so the true ratio is nearer 1.12.
