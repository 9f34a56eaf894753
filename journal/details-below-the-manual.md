# Details below the manual

These rules and limits held at 0.9.0. They left the manual when it was [rewritten by reader](the-manual-by-reader.md), since no user needs them to act.
They keep the manual's words, in which "you" is the reader of the page that each came from.

## Reporters

- An invitation names up to 12 volunteers' addresses, two landmarks and three bureaus, and you learn the rest as you join. Use it within a few days, before those volunteers leave.
- Everything is kept in `~/.alibi`, or in the folder that `--home` or `ALIBI_HOME` names. It holds your key, your town, your policy, any receipts that are not yet saved, and your outbox, record and replies. It keeps nothing that you give to `send` or `send-file`. Several commands may use it at once. They share one newest snapshot, and each checks it before any payload leaves. Nothing is sent from a home that cannot be written.
- `confirm` is never required. It drops your kept plans, and has every running command drop its pings, plans and waits too. Use it if you have moved and a running command is still refused.
- It waives only when distances and times rule a proof out, and never for full relays or an outage. Whoever can slow your connection can so make it waive more. On a slow link, finding that out can take half a minute. A proxy that has been proving waives only after three refusals in a row. It tries your whole policy again after two idle minutes, a change of network, or `alibi confirm`. `replies` waives only toward the bureaus at which you expect a reply, or that you name.
- If nothing is left: Each receipt is Unproved, as `sent_anyway`, and the content counts as exposed. Only a `--max-unproved` or `--stop-after` that you gave stops such a circuit.
- Every command and page refuses a message or file that holds your secret key, as a copy of your home does. It cannot see into a compressed or encrypted file.
- No packet goes to a relay that claims to be in a region that you forbid, since it would see your address. Give `alibi join` your policy, so that this holds from the start. A narrow `--only` may forbid every relay that you know. You are then refused, unless you give `alibi join` or `alibi settings` the option `--start-anywhere`. Such a relay may then see your address, but only if you know no other, and it carries no payload. If the others have all left, give `--via-landmark` once, or give `alibi join` a new invitation and `--forget-relays`. `--no-start-anywhere` takes your consent back.
- Nor does any command call a bureau in a region that you forbid, since it would see your key. If you forbid all that you know, volunteers are asked for another for about three seconds, and you are then refused.
- If no volunteer is left, only a landmark can name new ones, each with the directory's signed word for it. It is the cooperative's own host, so no command turns to it without your yes. A network that blocks the relays is just as silent, so you are asked only if you have not connected for over a day. At any other time, and away from a terminal, `--via-landmark` is your yes. Asking a landmark needs UDP. The landmark sees your address. It is not shown your key, but you come back through a volunteer a moment later, and the cooperative could match the two by their times. To avoid that, connect from another network this once, or ask the operator for a new invitation.
- An unsaved receipt in the damaged part is lost, so its story's audit can fail. Tell your editor, and have your disk checked. A file that has only lost its end looks like a crash in the middle of a write, so no command reports that.
- The damaged part may also have held the number of the newest snapshot that you have used. Your client still gets none that is older, since its first lease after any start comes from a new read of the directory. The exception is a directory that has gone back together with its witnesses.
- The page shows how many files it found in a folder. This page and the editor's are tested only in Chromium. Chromium leaves out links. It cannot read a file whose name is not UTF-8, so the page refuses a folder that has one. A folder must be dropped, since a browser's chooser would leave such a file out unseen. Chromium calls the second `a.jpg` of one drop `a (1).jpg`. So the page takes two such names only in separate drops, or by **Choose files**. Chromium shows a folder that you may not enter as empty. So the page names any part that seems empty, and takes the rest only if you drop it again.
- The app asks for replies 5 s after a delivery, and then more rarely, down to once in five minutes. **Check now** asks at once. Once an asking has reached your `--stop-after`, the app waits for that button. An earlier press does not count. While you have chosen no country, replies come under the policy of your latest item, and the page names it. Each reply names the item that it answers, unless the editor has written first. A file in a reply is saved unsealed by your browser, and is never shown in the page.
- Locking replaces `identity.key` with an age file, under scrypt with 256 MiB. After a crash, that file is wholly old or wholly new. The old key file is overwritten, but backups keep it, and so may an SSD. Encrypt the whole disk too if you can.
- No proof rests on these systems' clocks or on their TCP, since neither has been tested on a real machine.
- On Windows, each folder and file that Alibi makes for her keys, items or replies has only her user on its access list. FAT and exFAT keep no such lists. A desk renames a file that Windows would take for a device or a hidden stream, such as `nul` or `14:05.jpg`. Use a home, or a folder of items, from only one machine at a time. A command that has a pipe on its standard input needs `-` or `--no-input`.

## Policies

`--never-area` reads `Polygon` and `MultiPolygon` geometries, alone or in features and collections. Coordinates are
`[longitude, latitude]` in WGS84, edges are straight in those, and holes stay open. Each command shows back where
the area lies, with its largest towns: check them.

| In the file | Is |
|---|---|
| Longitudes past 180° | read as crossing the antimeridian |
| An edge from 180° to −180°, between two meridians | read as the side of a band around the Earth |
| Several such edges, each of which would otherwise cut through the ring or run along it | read as jumps across the antimeridian |
| One such edge in any other polygon without holes, on one side of the equator | read as the cap around that pole, out to that edge at least |
| A feature with no geometry or an empty one, or a point inside a polygon, such as its centre | passed over |
| Any other edge over 180° long, any other point, a line or an open ring | an error |
| A further ring of a `Polygon` that is not wholly inside the first, or is inside a hole | an error: write a `MultiPolygon` |
| A `crs` other than WGS84 degrees | an error |

The policy holds up to 256 discs that cover all the polygons, and they are written into receipts. They reach a little
beyond your outline, but no 30 km is added: draw any allowance yourself.

- `--only` forbids every country that is neither listed nor a territory of one that is. The open sea stays allowed. The other countries' regions still reach into the allowed ones, so `--only EU` cannot be met from within 30 km of Switzerland, San Marino or the Vatican; list those too if you trust them. `Hong Kong, China` may be one place or two, so here it is an error, as is any territory's name before its country's. So is a code that may be a word of a phrase, with only a space after it: `in eu` could allow India, and `EU NO HU` Norway. Write `IN, EU`.
- A name means the city that is 50 times the size of its namesakes, as `Berlin` does. Any other name that fits two places is an error, which lists the choices. A country's name is an error too, unless its own town has it, as Singapore does. So is a province's name that a town elsewhere has.

## Items, files and replies

- Only files' names and bytes are sent: no times, permissions or empty folders. What a file says about itself, such as where a photo was taken, is sent with it. `post` refuses a link inside a folder, an empty pipe, and what she may not mean to send. In a name, a backslash or a control character becomes `_`, and a byte that is not UTF-8 becomes its code, such as `%E9`. The second folder of one name gets ` (2)`. The second file keeps its name in such a folder, as `a.jpg (2)/a.jpg`.
- Its signed statement, its sessions and its certificate all name the waiver. Its content is `waived` at best, which means Proved for the rest of the policy, and `verify` exits 1. If some of it had left under an earlier tag, its count says "at least", and any disowning fails its certificate. Under never-twice, or if a release before 0.9.0 sealed it, its content is then NOT KNOWN.
- `outbox` exits 0 if every item is stored, and it has had an answer about each. `post` and `replies` also send what waits, after their own work. They give a bureau three seconds to answer for older items, or more on a slow link, and then leave it alone for two minutes. `alibi app` sends it by itself. Nothing is sent while none of these is running.
- Items go side by side, the smallest first, and each in a session of its own. Up to 48 short ones go at once, and fewer while their round trips come late. An item starts beside one that is eight times as large, so a note does not wait for a video. One that stands still for five seconds holds up no other, unless two do that go the same way. An item under never-twice or `--stop-after` goes beside no other of its size. An editor may get items in another order than they were posted in, and her desk sorts them by the sender's time.
- Each item goes under the policy that it was posted with, also by relays in a country that she has forbidden since. Asking after a stored item avoids such a country too, and if its bureau is there or is down, another bureau can still tell her that an editor has it.
- If the app or another command is sending an item that one of these changes, that program stops first. An upload to the same bureau then resumes. Her home keeps the anchors that timed each item, also once an editor has it. `outbox`, `replies` and the app fetch the operator's signed list of disowned anchors, and compare. That names no item, and needs no shard. A stored item that rests on such an anchor has all its round trips counted as Unproved. A fetched one is named as fallen, under `fallen` in `--json`, until `--remove` ends that. It changes no exit code. If the list cannot be had, `unjudged` says why, and `outbox` exits 1. A `disowned.toml` from an editor serves as well, if she puts it in her home.
- If the log was down when an item was stored, or an earlier release sent it, its anchors are asked of the log later. While they are not all known, any disowning puts its proofs in doubt (`is_certain` is false).
- Marks and removals are her own, and no other editor sees them. Of a removed item her folder keeps the sender, story, time and size, so that her replies still arrive. The bureau keeps its sealed copy, which her key opens, until it is removed there.
- A spare can do nothing else: no bureau gives it an item's content. It keeps a story that its editor loses, and stays enrolled when she is revoked, although nothing more is sealed to it. If it had not left her folder, it also loses its stories. Once it has handed over, the operator can end that with `alibi admin revoke "edna's spare"`. A spare whose `network.toml` is too old needs the present one.
- A list of more than about 200 files does not fit. `--file` then needs the item's `files.json` beside the certificate. If the circuits do not all fit, those with the most time to spare are left out, and the certificate counts their round trips.
- An item that a release up to 0.8.0 sealed has no first day, so every loss that the log has ever recorded counts against it. A certificate of format 1, which those releases wrote, keeps its verdict. It covers the attempts that were on record then.
- A sender who was cut off may bring her last receipts later, so each `fetch` renews such a certificate for 30 days. It keeps the one that it has if the log shows less, as after a prune or a loss. It also renews one whose key the operator has retired, which `verify` fails until then. One that is NOT KNOWN only because a bureau does not answer is renewed until that is heard. A certificate counts the attempts up to the day that it names. If the sender tries again, the next `fetch` sets it aside as `outdated-certificate-*.json`, gets a new one, and prints the item's line again. An item whose sessions the log has lost or pruned gets no certificate, and `fetch` says `NO certificate`. If the operator disowns an anchor that an item's proofs rest on, each `fetch` says `The certificate FAILS` in place of the item's facts.
- `alibi desk reply ITEM TEXT [PATH...]` answers an item that she has fetched. `ITEM` is its folder, or at least 6 digits of its id. A reply has the same limits as an item. It exits 0 once a majority of the bureau's stores have the reply, or of every other bureau's if the item's has left or has no inbox. If it says that the reply may have arrived, she can give the same reply again within a day, and the reporter gets it once. If the last fetch showed that she has moved the item, the bureau to which it went must have the reply too. It refuses to answer a key that has been revoked.
- `alibi replies` asks every bureau outside the reporter's forbidden regions, or those that she names. It uses her saved policy, or else that of the item that she posted last, at every bureau, and takes the options of `send`. It names the bureaus that it asked, and exits 1 if any is down, since a home that was put back does not know where she has posted. A bureau to which she can prove no way is named as passed over, unless she has posted there. So is one that has no inbox, or that she has posted to and now forbids. Replies of up to 1 MB come first. Every 30 s, a long download gives way to any that have come since at her own bureaus. Asking a bureau that she has not posted to names no story, and its Unproved round trips fail nothing unless it has a reply for her. `replies` prints all her replies, or with `--new` those that have just come. They stay sealed in her home: `--out DIR` writes them out, with their files. Bytes that come by an Unproved round trip are dropped and fetched again. They were sealed, but may have crossed a forbidden country, so the command then exits 1 unless she gives `--accept-proved-content`. That option does not help under never-twice, or if the log has overruled a verdict of Proved.
- Each time that an item is about to leave, and again just before the last part that lets editors open it, the client asks the directory who edits the story now. It seals the item only to keys that the operator has signed. If a key has left meanwhile, it seals the item afresh, and the upload starts over. A new key does not restart it. So no bureau can add a key or bring back a revoked one, and an editor who was revoked while an item waited cannot open it. An editor who is revoked, or loses the story, can no longer fetch or reply, even in a command that is under way.
- Each round trip carries one piece of the file, encrypted under a fresh key of its own. That key leaves, on a later piece, only once the log has saved the round trip as Proved. With `--anyway` that proves only what is not waived, and if all is, the key leaves with no proof. Such an upload resumes only with that option. It begins again if it must waive more, or without the option, and its count then says "at least". Without the option, or under never-twice, its content is then NOT KNOWN. Otherwise the key is destroyed, and those bytes go again as a new piece. The file's name and hash travel in the same way. An upload therefore waits while the log is down. So a forbidden country that records a detour, and later breaks the circuit's encryption, still reads none of the file. It does learn that there was traffic. Unproved pieces therefore only rest a circuit. A detour of under a fifth of them can go on, and shows how much you send, unless you give `--max-unproved 3`.
- An upload has a *tag*, which is a hash of a random number, its story, its policy, and its *first day* by your date. Each attempt's session names the tag, and the log opens none before that day. If your date is ahead of the log's, the command makes a tag with an earlier day.
- The log is the only memory of attempts. Once the file is stored, every shard is checked as in an audit, and says what became of each. The command that made the tag has no other attempt to ask about, and needs no answer.

A file goes at the client's one pace, which finds the rate of your link within about ten round trips. It takes at most
three quarters of what a circuit's smallest relay can carry, and then a second circuit too. Before any of the file has left, the forecast gives the times at one circuit's ceiling and
at the starting pace. After 2 s, `send-file` says how long the rest will take at the pace that it has found.

One lost cell leaves its whole round trip Unproved. So a round trip holds many cells on a clean link, and fewer as the measured loss
grows, down to two. That takes more receipts, and loss alone does not slow the pace. Under never-twice or a count that you give, loss and stalls also use up circuits, since a
stopped one is never rebuilt. A small network can then run out of them. Run the command again to resume with new circuits.

**A large file is seldom Proved in full.** Every link loses some cells, and a stall on any machine of
the circuit spoils all that is in flight, if it is longer than the delay on the forecast's `Risk` line. A bureau or a
policy that leaves more time cures the stalls. Never-twice between nearby countries leaves very little, so bulk is then
slow and partly Unproved.

## The proxy

- An HTTP `CONNECT` gets a tunnel, as SOCKS does. A plain request for an `http://` URL gets a connection of its own, and both the service and the program are told that it closes after the answer. A program that closes before the proxy has accepted its connection is refused, since the kernel then no longer says whose it was. A request to `Upgrade`, as for a WebSocket, becomes a tunnel if the service agrees. One for another version of HTTP is served as a plain request. The proxy removes the headers that are meant for it, and adds none that names you. A request's headers may have 64 KiB.
- The exit takes only names that have a dot, and never an IP address. It looks the name up once, and connects only to those of its addresses that are global and not the endpoint's own. That leaves out private, loopback, link-local and all other special blocks, and every standard IPv6 form of an IPv4 address. It cannot tell which other public addresses are the newsroom's, and only guesses at a NAT64 prefix of its network's own. So firewall whatever trusts the endpoint's address. Its host must leave `ip_nonlocal_bind` off.
- A look-up may take 10 s. The exit makes 16 at once for each reporter, and 256 in all.
- Their instance of the bureau falls silent: Wait for it in the same way, while new ones go to another. While both have some, they take turns of about 3 s.

Opening and closing a connection take a round trip each, and its bytes are cut up and paced like a
file's. An idle one takes a round trip every few minutes.

When a service speaks late or unasked, the endpoint rings a *bell* and the client fetches the
bytes. A bell has no payload, no receipt and no proved path, so whoever sees it learns that the circuit was active then.

An endpoint keeps at most 512 connections for each client and 8,192 in all (fewer if its hard limit of open files is under 32,768), and forgets one after 10 silent minutes.
It resets one whose service's host has answered no TCP keep-alive for 2 minutes. A connection that its program has closed keeps its place
only until the service's host has acknowledged all that the program sent. One that is only half closed waits for the service.

## The desk and audits

- After one, the reporter's client probes that circuit for up to three seconds, and a command waits for that. If a probe or a later round trip is in time, the client signs an *all-clear* into the log. Only that circuit's own answers count, and a piece of a file takes as many cells as it had. The round trip stays Unproved, and is counted and shown.
- One reporter's story makes one alert a minute. The page shows three or more that come within 10 s as one event. A desk that was stopped or asleep raises one for each shift or outage that it missed, and otherwise one for each unbroken run of round trips that a circuit left uncleared. A new desk begins with that day's. Receipts from clients of 0.8.0 or earlier raise none.
- A dead relay, an overload or an outage of her own link raises one too. So does a circuit over TCP that stops while her kernel holds payload, since it is reset at once.
- After a reload or a failure she can send a reply again, and the reporter gets it once. For a day, the same words and files are a new reply only in a tab that has said that the last is stored. If the command stops, the tab keeps every draft for her to copy.
- With 20,000 items on her disk, the list appears within two seconds of the start, and a search takes 0.1 to 0.8 s.
- The program runs for one alert at a time, and gets 30 s. If it fails three times, the page and standard error say so, and the desk goes on to the next alert. A new alert goes before any second try, so it waits only for the try in hand and for earlier new ones. Neither the page nor standard output waits for the program.
- An audit first asks a quorum of the witnesses how far each shard has come, and which hosts run it now. It then reads every shard that they or the directory name, and checks that each starts with all that any witness saw. So old disks, and hosts that a restore has replaced, cannot pass for the log. If her `network.toml` names no witnesses, or ones that are gone, the log gives her the operator's signed list.
- The operator may disown an anchor after the file was made. So each audit leaves `disowned.toml` in your folder: the directory's signed and dated list of disowned anchors. `verify` reads the one beside `network.toml`, or the one that you give to `--disowned`. It fails the receipts that rest on those anchors, and prints the time as of which its answer holds. A bundle that was sealed with disowned receipts keeps that fault, unless the list is later than its own. For a bundle of 0.7.0, it must be of a later day. A bundle cannot vouch for later keys. So after two changes of keys, a list needs the present `network.toml` beside `--fingerprint`. Hand that file on with a bundle. With no list, `verify` says that it has not checked for later disownings.
- `--page harbour.html` writes one file that opens in a browser and loads nothing from outside. It opens on the lasting shifts, and on what failed. It lists the shifts' receipts first, the largest shift at the top, and then the others from the worst on, at most 50,000 of each kind. Each has a map, and the inequality of each stage in numbers. The page is for reading, and is no evidence itself: keep the bundle for that.
- A cosigner learns the network's name, the log replicas' addresses, how many records each shard has, and when editors audit or fetch new items. It learns nothing of any receipt. With few reporters, the growth of a shard shows when someone is sending, and many cosigners publish what they sign. So a network has no cosigner until its operator names one.
- Each shard's leader offers its checkpoint every 20 s. When an editor audits, the replica that she reads offers her checkpoint too. Her export or bundle then carries each cosigner's signature in every receipt's `checkpoint`.
- A shard first commits the hashes that lead on from each checkpoint that it offers. So no prune and no lost answer leaves a cosigner behind. One that has not answered gets the same offer again, until it does.
- An item's certificate carries a cosigned checkpoint. It also carries the proof that this checkpoint's tree has a record which the sender signed for that item, story and policy.
- The item is then in the one history that the cosigner has seen, where an audit of its story finds its receipts. The certificate's counts and times stay the log's own word, which that audit can check. If no cosigner answered when the item was fetched, a later `desk fetch` adds the checkpoint. To get a further cosigner's signature, delete `certificate.json` and fetch again.

## The log

| Term | What it is |
|---|---|
| Session | A client's key, a random nonce, a shard, an optional story, any waiver, and for a file a keyed hash of it. Its id is a hash of these. |
| Context | One circuit of a session: policy (without what is waived), border set, timing, endpoint and relays. Only the endpoint and landmarks have positions. |
| Claim | One round trip: its number in the session, the snapshot's number and the start of its hash, the lease's age, and the times or why there are none. |
| Run | The session's opening, 1 to 64 claims of one context, an all-clear, outage or lasting shift, or the session's closing count, under one Ed25519 signature. The count 2^64 - 1 closes nothing. |
| Record | A run with the log's verdicts and the UTC day. It is one leaf of the log. |
| Receipt | One claim of a record. Its id is `SESSION-NUMBER`. |

No payload leaves until the log has saved its session's opening, which goes out while the first circuit is probed. So a
client that is killed or seized leaves a session with no closing count. An opening lasts a day, and a longer session
renews it ahead of time.

A session is at rest before its first payload, and while a file waits for its verdict. Its client then keeps the signed count, encrypted, in `/dev/shm`,
and destroys it before any more payload leaves. After a kill, the next client of that home sends it. A restart of the machine loses it: a copy on a disk could be an old one, and hide later round trips.

The endpoint passes a run to its shard's leader. The leader checks that endpoint and client are enrolled, and the
signature. It then judges each claim: the snapshot must list the endpoint and every landmark with the same disc and
circuit key, the lease must be fresh, and the inequality must hold. Unproved claims are logged too, with
their reason. The client hears "saved" once a majority of replicas has the record on disk.

**An opening also waits for the witnesses.** The client hears "saved" only after a round of them that began after her
call, so a shard that lacks the opening later cannot go on without a restore. A claim never waits for them: if it is lost, its session shows
a gap or lacks its closing count. The leader tells the witnesses of claims in the background. With no quorum of witnesses, sessions that are open
go on saving for 30 s, and no other opens. Later claims wait in their clients' homes.

If the log cannot tell, it gives no verdict and the run stays in the client's home. That happens when it has not yet
seen the snapshot or the client's enrolment, lacks the border set, is overloaded, or has a full disk.

**A shard holds the snapshots that its receipts name**, so they can be read and rechecked whatever becomes of the directory. A claim
whose snapshot the directory has lost before it was saved is Unproved, as `snapshot_lost`, and its export has no listing.
If an answer was lost, a claim can be saved both before that loss and after it. It then counts once, as Unproved.

Saving does not wait for the directory's majority. A snapshot never changes, so the leader takes one that it lacks from any
directory replica that has it. It judges enrolment by her credential and the newest revocations that it has heard of, and so does the endpoint, which
passes on no run of a client whom it knows to be revoked. Reading is stricter.

Sending a run again is safe. Its shard remembers recent runs, and answers one without storing it again. A much later
retry is stored twice, and readers count each id once.

**A busy shard gets fewer calls, and larger ones.** An endpoint has three calls of claims under way to it at most, and three of openings, unless a call is full.
The leader skips calls whose endpoint has given up, and answers `busy` to those that have waited 2 s for a core.
It works out a policy's own areas and alliances in a lane of their own, for which other runs of the same call wait 20 ms at most.

Each shard is one replica group and one tree. A session names a shard that is not full, picked from the client's key when it starts.
So a shard that the operator adds takes its share of new sessions, and nothing moves.
The same part of her key picks among a bureau's instances, so each instance has a few shards of its own. It sends those the runs
of any client who has come from another instance, too. In a network with eight instances or more for each open shard, an instance sends all its runs to one shard.

Runs share a call for up to 250 ms, if their clients can wait. One that cannot waits 5 ms for each other that is under way, and 100 ms at most.
A repeat of a run that is under way, or was saved in the last 8 s, is answered by the endpoint's thread that has it.

While that shard is full, or once it has answered nothing for a second, the endpoint takes the session's runs to another that answers promptly. Each
endpoint has two such stand-ins, so that a log which is slow everywhere gets little more to do. The client
is not told, and her session goes on. So a session's records may lie in any shard, and one that was under way may lie in two.
Nothing is missed or counted twice, since every read covers all shards, fails if one is down, and counts each id once.
A receipt's checkpoint says which shard holds it.

A replica's memory does not grow with the receipts: it holds the recent runs' hashes, one segment's contexts, and on the leader the
circuits in use. Each segment adds about a kilobyte.

A replica runs as `alibi log --home DIR`. It learns its shard, address and peers from the directory, so it starts serving
only once it has reached that.

Each shard's register has a *head*, which says nothing of any reporter or story.

| In the head | Used by |
|---|---|
| The tree's size and root, as in a checkpoint | Each replica, which stops if its log has parted from that. Each audit, which fails unless the shard extends it, and the witnesses come to hold the checkpoint that it reads. |
| The same for the tree's whole tiles of 64 leaves | Both, once the leaves after those are pruned |
| The tree's size and root at the end of each day with records. Past the last 64 such days, several may share one, and the witnesses' notes then tell them apart. | A restore. Audits fail on each day that its copy lacks, even one under which a wrong date filed receipts. |

The log is cut into segments of one day, or 256 MiB if that comes first. A prune ends one too, and so does each replica before it first saves as leader. `N` is a segment's first leaf.

| File in `data/files/` | Holds |
|---|---|
| `N.runs` | Records, each naming its context by number |
| `N.parts` | The contexts. Each session, policy, endpoint and relay in them is stored once. |
| `N.heads`, `N.anchors` | The signed head of each snapshot that its claims name, and each distinct set of anchors |
| `N.tiles` | Where every 64th record starts |
| `N.index` | Which stretches of 64 records hold each session, by story, reporter and id |
| `items` | For each session that carried a file: its id, its segment, and a hash that only the sender can connect with the file. It is never pruned, so that her count misses no attempt. |
| `tree` | The hash of every 64 leaves, and those above. It is never pruned. |
| `N.tree`, `crown` | Once the shard has an archive: those hashes over each four million leaves, which can be archived, and the few above them |

The leader indexes a segment in the background once it is cut. Until then a read scans it. The index
keeps labels as they were typed, and a read's own filter picks among them, so it finds exactly what a scan would.

Every replica has the same bytes. Blocks are checksummed, and a damaged one is fetched from another replica before
anything in it is served. A leader whose disk is nearly full hands over. With no majority that can write, the shard refuses new runs, which wait at their clients.
Reads go on, even with no leader. Pruning works while most disks have any room.

- With `--from` or `--to`: Also those of the day before, and the rest of those sessions in any shard. If a shard has lost some of those days, or cannot read them, the prune keeps the hold's stories and reporters on every day, and says so.

The *ledger* is the set of holds, releases and prunes that the operator has signed. It only grows. The directory keeps it, and an entry is an order, which counts once the witnesses have heard of it.
The operator's folder and every shard have a copy, and each of these commands first merges them all. A salvage merges the copy in its source too. So a restore decides nothing about what is pruned.

| Term | Is |
|---|---|
| Stamp | When a segment began, by its replicas' time, but never before the shard's last cut. It also notes the latest day that the shard had filed under. |
| Cut | A time above all of a shard's stamps, which it gives for a prune |
| Keeps | The holds that stood at a prune |

A prune *covers* a segment whose stamp is below its cut, and whose day is before the first day that it keeps. A receipt is *pruned* if a prune covers its segment and does not keep it.
The cut stops a prune under a fast date from taking what is saved later. The noted day counts instead of the segment's own if it is later and had come by the prune's date, so a slow date makes no receipt look old.

| Name | Counts |
|---|---|
| `alibi_receipts_total{verdict,reason}` | The shard's receipts, with any that another shard holds too. Every replica reports the same. |
| `alibi_log_runs_total`, `alibi_log_closed_sessions_total` | Its records, and those that close a session |
| `alibi_log_retries_total` | Runs that came again |
| `alibi_log_not_saved_total{cause}` | Runs that this replica turned away since it started |
| `alibi_log_cut_off_reads_total` | Reads that it refused because it could not reach the directory |
| `alibi_log_stored_bytes` | All its files, with those in the archive |

## The archive

1. The shard's leader copies each sealed segment to every store. It seals a segment at an eighth of `disk_gb`.
2. When the shard nears `disk_gb`, the leader has the witnesses record its tree. It then reads its oldest segment back from each store.
3. The leader writes a random value to each store. A store counts only if a majority of the replicas can read that value there. This exposes two names for one store, and a folder that only some hosts have.
4. Every replica drops the segment, once two stores that count have it whole and neither copy was written in the last `settle_s`.

Two folders on one file system count as one store, unless most of the replicas are on it too. So do two buckets on one server, which the leader finds by asking for each at the other's `endpoint`.
`alibi status` names such a pair. The log cannot tell that two file systems, or two S3 servers, share a disk or machine, so keep those apart yourself.

The tree's lower hashes leave in the same way, once they take over a quarter of `disk_gb`.

A replica still keeps about a kilobyte for each segment, 40 bytes for each session that carried a file, and the hashes from before the archive began.
Reading dropped segments takes up to a few hundred megabytes more of its memory. Leave its disk room to outgrow `disk_gb` while the archive is down.

Saving goes on in every case. Reads go to the first store that works, folders first.

| Fault | The log |
|---|---|
| A store is down or hangs | Reads from another, and refills the store when it returns |
| Fewer than two stores work | Drops nothing |
| A store gets an empty or older disk | Refills it. `alibi status` fails from that moment until it is whole. |
| A copy is missing or cut short | Writes it again. Finding it takes seconds in a small archive, and up to an hour in a large one. |
| A copy has changed | Writes it again, once a reader meets it or within `check_days` |
| No store that works has a sound copy | Refuses to read that segment, and keeps looking for it |

While a segment cannot be read:

| This | Then |
|---|---|
| An audit that needs the segment | Stops, and names the segment's day |
| An audit whose days, and the day before, are still on the replicas | Goes on, unless one of its sessions began on or before the segment's day |
| An audit by an editor whose last audit ended in that segment | Checks the last 63 records of that checkpoint once the archive is back. If their hashes were dropped too, the audit waits. |
| A certificate for an item in the segment | Is not given |
| A prune under a hold | Hides that segment's pruned receipts, and deletes it once it can be read. A hold whose dates cover its day keeps its stories and reporters on every day. |

The leader *adopts* every object in its stores that has an unpruned receipt which the shard lacks. It reads the object through, appends its hashes to the tree, and leaves it where it is.
So whatever a restore lost comes back by itself if it was archived, even from a store that returns months later. Readers count each receipt once.

A restored shard first adopts, in order, the objects that continue its copy towards the tree that the witnesses last saw. It serves nobody until then, and waits while more than one store is down, or all are empty.

| It then | And |
|---|---|
| Has the whole witnessed tree | Records no loss. Audits and certificates pass. |
| Lacks some of it, or the witnesses have none | Records a loss. Audits fail from its last day through the restore, even once the rest has been adopted or salvaged. |

**Rehearse a restore only with copies of the stores**, since a prune in the rehearsal would delete from the real ones.

A prune treats an object as any other segment. Once all its receipts are pruned, the leader deletes it from every store within seconds, or when the store returns. `alibi status` names a store that refuses.

A store first gets a *tombstone*, which names the objects and their prunes, and is sealed under the shard's key. The leader copies tombstones to every store, and a backup has them too.
An object that is missing counts as deleted only by its tombstone, or by a prune that kept nothing. Otherwise it is `archive_lost`.

An *object* is one segment, or one piece of the tree. It lies in chunks of 4 MiB, as `alibi-NETWORK/log-SHARD/DAY/FIRST-END-HASH/CHUNK`.
`FIRST` and `END` bound its leaves. `HASH` is the SHA-256 of the shard's key and the chunks' hashes. Several networks may share a store. The tombstones lie beside the days, in `tombstones/`.

Each block of 16 KiB is encrypted alone with AES-256-GCM, under the object's own key, so an audit fetches only the blocks that it needs.
A store learns how many records each shard saved on each day, and which blocks are read when. It can withhold receipts, but can neither read nor change one.

Every replica and every backup has the shard's key, so there is no further key to keep. It comes from the log's signing key, so later objects get a new one after a `change-keys`.

## The inbox

- Uploads gather in the inbox's own folder. If that is dead, full or slow, and there are three stores, they start again in the next store that is a folder. If there is none, they gather more slowly in a bucket that has `syncs = true`.
- A store is *slow* if three trial writes in a row each take it a quarter of a second more than four times the others' time, or two seconds. `status` names it. The inbox times its stores for `status`, and whenever an upload waits. An upload stays in a slow store for one second for each megabyte that it would have to send again. A reader gets another store's copy after a quarter of a second.
- Some S3 servers answer before they sync. So a message also needs a folder, or a bucket that has `syncs = true`. The inbox reads a bucket's copy again after two minutes.
- A store gets the file `format` once it has caught up, which takes an answer from every store, unless the inbox is new. Until then, editors' listings and backups do not count it towards their majority. `status` fails meanwhile, and names a store that holds it up. Mend that store, or take it off the list. A new inbox looks like one that has lost most of its stores. So until every store has answered once, its backup copies what it can and exits 1. An empty store that cannot be written counts as unread, since its disk may not be mounted. So do not let the inbox's user write to a bare mount point: the inbox would take that for a new disk.
- Each check gives the roll or the witnesses whatever only the other has. A revoked endpoint's marks pass to the other instances of its bureau. An item that two of an endpoint's inboxes have had is reported if either loses it. An inbox that is listed under another name than `inbox` may have items already, so the first check puts all of those on the roll. Every instance also reports a lost item that its roll lacks, if a store still has the item's record.
- Witnesses that were founded anew, or went back with the directory, may lack marks. `status` then fails with `items_unknown`. Release 0.8 kept only a sum of older marks. If it said `items_unknown`, that stands until the roll has that sum. `lost --accept` first puts all that the stores still have on the roll, so it gives up only what is gone. An item that it has named goes on the roll again at the first check after it is restored, so run `alibi status` after a restore.
- A backup that exits 0 has every item that was stored before it began, and is still in a store. It needs a majority of the stores, and has no unfinished uploads. If that majority has itself lost an item, the backup cannot know that a store which is down has it. `alibi status` then reports the item as lost. It exits 1 for an item whose every copy is damaged, until that loss is accepted. A restore also brings back the items that were removed since the backup.
- `kept/`: A record of each item that has reached this store. It also says if the item's loss was accepted.
- `flaws/`: An empty file for each copy that an inbox, a backup or a restore has found damaged. Every inbox reads such a copy again before it counts it.
- `taken/`, `spent/`, `adopted/`: Notes of items that were removed on purpose, and of items that older releases stored
- `incoming/`: Copies on their way from other stores
- `checked/ID/`: A file on its way to `files/`, in the inbox's own folder
- `spare-…/`: The same two folders, for uploads that an inbox's own folder could not take

## Anchors, relays and the operator

- Steadiness outlasts a reboot, if the anchor comes back on the same machine. That takes the same address and port, the same `/etc/machine-id`, and the same make of hardware or hypervisor. A machine with no such id is another at each boot. Within one boot, the address may change.
- On any other machine the anchor is not steady, and `resurvey` refuses it until you name that machine with `--at IP:PORT`. That gives it the place alone, unless you add `--steady true`. After a restore of the directory, no machine is steady until you have surveyed it again. If nothing is on record to compare it with, as when the backup is older than the anchor, `resurvey` asks you to state it steady again too.
- Its clocks stand still for over 5 s, as in a hibernation with a dead clock battery: Ends likewise. Before it is listed again, an anchor compares its clock with how long the directory's replicas have run, and two that disagree with it count as a suspend.
- The command refuses an anchor that answers only at another address, since that may be a copy. If the address has truly changed, give it with `--at IP:PORT`.
- If the anchor is not running, a changed survey names no boot. Repeat the command once the anchor runs.
- A timer's own disc may be a proved one, so each reboot widens the discs further. The chain leads back to one survey, its *root*, through at most eight other anchors. `alibi status` shows each proved disc and its root. It fails while a disc is over 150 km wider than its survey, since that is too wide for some policies. A narrower one takes up to 1.5 ms from the limit of each stage that ends there.
- If an anchor has a proved disc, the survey at its root takes the blame. A stopped anchor can still get others stopped, but none that was surveyed after its own stop.
- With `--ask-router` the relay asks by UPnP every two minutes, each time for twenty. So the port closes by itself after the relay stops. `relay status` shows the router's answer. A router that has only PCP or NAT-PMP, or lends ports only for ever, must be set up by hand. No setting helps if your provider puts you behind NAT of its own.
- At its monthly cap, the relay drops its circuits and sends nothing until the month ends. Its TCP ports are silent too. It counts only while a cap is set, and includes IP, UDP and TCP headers. A crash never lowers the count, and a restart adds at most a thousandth of the cap, or 0.1 GB if you have just lowered it.
- A month ends by a date on which two clocks agree, of your machine's and the directory's replicas'. Until two do, the relay stays in the month that it has, and what it carries meanwhile counts in the next too. One that starts with its cap spent asks only once your machine's date has left that month. To clear the count, stop the relay and delete `data/month.toml` in its home.
- 20,000 circuits: A new circuit replaces one that never carried a cell, or an idle one of a source that holds more. Each source keeps 16 circuits that have carried a cell.
- 400 new TCP connections a second, and 40 from one source: It takes no more in that second.
- **It does not open your own network.** It forwards only to a public address and port at which the directory lists a node. So after a start it forwards nothing until the directory has answered. A test network whose directory has private addresses makes no such check.
- A plain service must answer at least one byte once it has the message. Otherwise the sender is told that her message `may have arrived`, since a forwarder whose server is down also closes in silence. The endpoint replaces a framed connection once two messages in turn have waited 20 s each for any byte.
- A node logs to standard error, and never waits for it. Past 1 MiB of unwritten lines, the node drops the oldest and says how many.
- An inbox confirms an item only once a folder, or a bucket that `syncs`, has it. The archive's S3 servers must sync it within `settle_s`, and must keep an object's old bytes until then. By default SeaweedFS leaves syncing to the kernel, which takes half a minute on most hosts, and ten minutes on some.
- A host may be behind 1:1 NAT, as in most clouds. Its nodes then listen on every interface, and log a warning that they may be on the wrong host. They send each packet alone, which takes more CPU. Nodes on one such host call each other by the public address, so the NAT must turn those packets around.
- That backup has no signing keys. It is sealed with age to your key and to the log's `signing.key` of its time, and a restore refuses one that anybody else has changed. After a change of keys, the next run fetches all of it again, so it needs room for two copies. Its `archive` has the stores' own objects, under the shard's key. A backup of a release before 0.9.0 still restores, but nothing shows that it is unchanged. It is refused at a place where you have made a sealed one, and anywhere if 0.9.0 or later founded the network. Once you have changed the keys and backed up again, an older backup needs `--trust-retired`, unless it is still where you made it. The command refuses a folder that has what the network has lost. It also refuses a folder whose last day has since grown and been pruned. In both cases, keep that folder and back up into a new one.
- Publish `disowned.toml` beside `network.toml`, and tell your editors to audit those days again. To correct the day, repeat the command. A future day is refused. Only a correction may be up to two days ahead, which lets every receipt pass again. To disown an anchor that you have already revoked, give its whole key. Its receipts have that key, and so has its home in your folder's `retired/`. Since another may have had the same name, `disown` takes only keys while any anchor is revoked and not disowned.
- Flood: Is asked for over 500 circuits a second that come to nothing. It serves open circuits first, and then listed relays. Senders who forge the addresses of relays can keep its cores busy, and have new circuits refused.: Block the senders at its firewall, or add an instance.
- Yours: It is replaced, and the new one signs the editors and their spares again. The directory and the log refuse the old one at once, and a witness once it has the new `network.toml`.
- The directory's: It is replaced, and the running replicas take up the new one at once. A reporter's next command writes it into her `network.toml`, and she then believes no snapshot or list of disowned anchors by an earlier key. The nodes take no credential by one.
