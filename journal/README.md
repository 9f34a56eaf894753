# The journal

Each entry records one decision: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
An entry describes the code as it was then, and later entries replace some earlier designs. [The manual](../README.md#manual) describes today's.
[bugs/](bugs) has one entry for each bug that was found, named by its symptom. In entries from before 0.7.0, a "witness" may also be an anchor that times another.

## The proof

- [How the bound is computed](geometry.md)
- [How much sea a region takes in](borders.md)
- [Timing every payload cell without adding packets](timing-round-trips.md)
- [Stages](stages.md)
- [A proof with no position](no-position.md)
- [Timing the first stage by echo](echo.md)
- [Which cell was the copy](copies.md)
- [A client with no position, and a prover of its own](client-without-a-position.md)
- [A host that stops all of a client's clocks](stopped-clocks.md)
- [A reporter who moves unseen](moving-reporters.md)
- [A key for each piece](a-key-for-each-piece.md)
- [Waivers](waivers.md)

## Anchors and their places

- [Who times whom, and who may drop a relay](survey.md)
- [An anchor that restarts somewhere else](moved-anchors.md)
- [A survey names one boot](surveys-name-a-boot.md)
- [Which machine a survey names](surveys-name-an-address.md)
- [Telling an offline check of a disowning](disowning-offline.md)
- [Faults that no node can mend](what-no-node-can-mend.md)
- [Faults that were seen once](faults-seen-once.md)
- [Four leads from reading the code against the kernel and its libraries](leads-in-clocks-and-keys.md)
- [A survey names a stretch that other clocks vouch for](a-vouched-stretch.md)
- [The counter under the clock](the-counter-under-the-clock.md)

## The directory

- [Two roots in a snapshot](snapshots.md)
- [Reading on an old roster](stale-rosters.md)
- [Credentials in place of the roster](credentials.md)
- [The directory on witnesses](directory-on-witnesses.md)
- [Following the directory's key](following-the-directorys-key.md)

## Replicas, witnesses and restores

- [A replica's storage](replica-storage.md)
- [Recovering a replica whose disk may be old](replica-recovery.md)
- [Replacing a leader within 2 s](replica-failover.md)
- [A leader that only some can reach](cut-links.md)
- [Two of five down, and a third restarts](two-of-five-down.md)
- [What a restore may not take back](restores.md)
- [Witnesses in place of guesses about old disks](witnesses.md)
- [The witnesses under test](witnesses-under-test.md)
- [When the witnesses forget too](memories-that-went-back.md)
- [A former lone witness on its old disk](a-former-lone-witness.md)
- [A lone witness hands on its gaps](a-lone-witness-hands-on-its-gaps.md)
- [What the witnesses cannot do](limits-of-the-witnesses.md)
- [What is left of restores, backups and the archive](restores-and-archive-limits.md)
- [A slow leader cost more than a dead one](a-slow-leader.md)
- [Telling an idle group from a dead one, and what a shard owns up to](an-idle-groups-pulse.md)
- [One set at the witnesses, in place of lists in heads](the-witnesses-set.md)
- [Backups in age](sealed-backups.md)
- [What restores and prunes still leave](what-restores-and-prunes-leave.md)

## The log, the archive and audits

- [How the log stores a receipt](log-storage.md)
- [The log's CPU, latency and memory](log-speed.md)
- [The log on witnesses](log-on-witnesses.md)
- [Any shard saves any run](stand-in-shards.md)
- [A large log](large-log.md)
- [The archive](archive.md)
- [What an independent test of the archive found](archive-under-faults.md)
- [Knowing how old a copy is](age-of-copies.md)
- [Alarms that stay](alarms-that-stay.md)
- [Breaking stored files](breaking-stored-files.md)
- [What an audit may call passed](audits.md)
- [Outside cosigners](cosigners.md)
- [Known issues of audits and alerts that have no fix, or are no bug](what-receipts-cannot-tell.md)
- [One ledger decides what is pruned, and a restore decides nothing](one-ledger.md)
- [Alerts by default, and the all-clear](all-clear.md)

## Files and the inbox

- [Streams made of round trips](streams.md)
- [An inbox's stores, and how a loss shows](stores.md)
- [Reporting the loss of a whole bureau's disks](marks-off-the-site.md)
- [Knowing that a list of lost items is whole](sums-of-marks.md)
- [An outside test of the rules for lost memories](stores-and-restores-under-test.md)
- [Counting a file's attempts from the log](attempts-from-the-log.md)
- [The witnesses name a file's attempts](attempts-at-the-witnesses.md)
- [A silent bureau, under never-twice](a-silent-bureau.md)
- [An opening that came after the next attempt](an-opening-that-came-late.md)
- [Removals, and stores that cannot be read](removals-and-unread-stores.md)
- [What is left open at a bureau](left-open-at-a-bureau.md)
- [Keys leave after saving](keys-after-saving.md)
- [A slow store, bucket or bureau costs no more than a dead one](slow-parts.md)
- [Believing a store only on proof](believing-a-store.md)

## The newsroom

- [Sealed items: two seals, and two signatures on an editor's key](sealed-items.md)
- [What posting costs beside a plain file](the-cost-of-posting.md)
- [Sending items side by side](items-side-by-side.md)
- [An editor's calls on a link that loses packets](an-editors-calls.md)
- [How an editor reaches a bureau, and when an item leaves the outbox](desk-and-outbox.md)
- [A certificate for each item](certificates-for-items.md)
- [A page on loopback](a-page-on-loopback.md)
- [Lending a session to a command](lent-sessions.md)
- [Counts that outlive a kill](counts-that-outlive-a-kill.md)
- [Telling a diversion from a stall](shifts.md)
- [Leads on items and replies](leads-on-items-and-replies.md)
- [Seeded runs of items and replies](seeded-items-and-replies.md)
- [An item outlives its editor's machine](two-keys.md)
- [Input and files, with no guessing](no-guessing.md)
- [Pages that act once](pages-that-act-once.md)
- [A desk for 200 items a day](a-desk-for-a-busy-day.md)
- [A reporter's record, and consent on her page](a-reporters-record.md)
- [One folding for names and searches](one-folding.md)
- [One verdict](one-verdict.md)
- [Two keys at all times](two-keys-at-all-times.md)

## Planning, and the share that proves

- [Planning without stored plans, and the gap to the ceiling](planning.md)
- [Planning with no position](planning-with-no-position.md)
- [Searching over stages](staged-search.md)
- [The graph of provable stages](stage-graph.md)
- [A planner's cost at ten times the network](planner-cost.md)
- [Where the ceiling's last tenth goes](share.md)
- [Choosing among bureaus](any-bureau.md)
- [The planner picks the bureau](the-planner-picks.md)
- [Before and after a refusal](before-and-after-a-refusal.md)
- [Herding](herding.md)
- [Where the rest of `provable_staged` goes](the-share-that-is-left.md)

## The client and its circuits

- [The client](client.md)
- [Keeping her address from the cooperative](entries.md)
- [A lasting sample of those who have seen her address](a-sample-of-entries.md)
- [One estimate, one budget and a standby](standby.md)
- [How long claims gather](claims.md)
- [Letting claims, notices and leases ride](riding.md)
- [A new command in three round trips](three-round-trips.md)
- [An idle client sends nothing](resting.md)
- [Sitting out a queue](lulls.md)
- [Naming the cause of silence](causes-of-silence.md)
- [Refusals that said more than was known](causes-that-say-too-much.md)
- [A client that outlasts its network](outlasting-her-network.md)
- [The client's listed failures, judged](clients-limits-judged.md)
- [A program for Windows and macOS](other-systems.md)
- [Following her home](following-her-home.md)

## Links and the wire

- [Six relays in a cell of 1,200 bytes](six-relays-in-a-cell.md)
- [A way in without UDP](a-way-in-without-udp.md)
- [Pacing bulk](pacing.md)
- [A spoiled piece is only a probe](spoiled-pieces.md)
- [The pace of pieces](the-pace-of-pieces.md)
- [One pace for narrow and wide links](congestion.md)
- [Queues that are not hers, and stops that the rule never made](queues-that-are-not-hers.md)
- [Enough circuits for a file](circuits-for-a-file.md)
- [Hosts behind NAT, and reporters with only IPv6](deployment.md)
- [Send only to an address that the directory has reached](only-listed-addresses.md)
- [A wire that later releases can extend](extensible-wire.md)
- [A pace by evidence](a-pace-by-evidence.md)
- [Slow uplinks](slow-uplinks.md)
- [Networks that pass only port 443](only-port-443.md)
- [A web exit](web-exit.md)

## Failures and overload

- [Why requests went unanswered](unanswered.md)
- [The slowest clients after a failure](dead-routes.md)
- [The slowest replies, and who is refused](slowest-replies.md)
- [Warning a dead instance's clients](warnings.md)
- [Leaving an instance that serves badly](ailing-instances.md)
- [Finding a moved bureau](finding-a-moved-bureau.md)
- [A network that kept itself slow](overload.md)
- [Storms](storms.md)
- [A crowd's packets](shedding.md)
- [What still holds a client after a death, and where an overload queues](holds-and-queues.md)
- [Refusing at the door](the-door.md)
- [What a client waits for after a death](holds-after-a-death.md)
- [A flood of set-ups](a-flood-of-set-ups.md)
- [A cold start](cold-start.md)
- [A crowd at the log](a-crowd-at-the-log.md)
- [One budget](one-budget.md)
- [The survey's budget](the-surveys-budget.md)
- [The endpoint sees the crowd](the-endpoint-sees-the-crowd.md)
- [After the crowd](after-the-crowd.md)
- [A limit that ends](a-limit-that-ends.md)
- [A start in one instant](a-start-in-one-instant.md)
- [What a repair costs](what-a-repair-costs.md)
- [Leads in the work on load](leads-in-the-work-on-load.md)

## Speed and scale

- [The baseline](baseline.md)
- [How far a round trip's CPU is from its floor](roofline.md)
- [Where the time goes](where-the-time-goes.md)
- [What a relay costs](relay-cost.md)
- [A relay's threads](relay-threads.md)
- [The cost of the two ends](ends-speed.md)
- [What the two ends spend on a round trip](ends-wake-ups.md)
- [What an endpoint's calls and idle hours cost](endpoints-calls.md)
- [One schedule for all that rides](one-schedule.md)
- [A cheaper `echo`, and its second of overhead](cheaper-echo.md)
- [Short turns at the client](short-turns.md)
- [A round trip has no largest cost](no-largest-cost.md)
- [Timing the commands](commands.md)
- [An hour's memory](memory.md)
- [Ten times the load](ten-times.md)
- [The uneven world at full size](uneven-world.md)
- [Two questions for real machines](power-and-hosts.md)
- [What earlier versions measured](earlier-figures.md)
- [What 0.4.0 measured](figures-of-stages.md)
- [What the mends after 0.7.0 cost](the-cost-of-the-mends.md)
- [What the cooperative spends on a round trip](a-cheaper-cooperative.md)
- [Fetching ahead makes neither a relay nor the Earth cheaper](fetching-ahead.md)
- [What a client's round trip costs](the-clients-cost.md)
- [The aims of 0.9.0](aims-of-0.9.0.md)
- [Three questions at scale, before 0.9.0](three-questions-at-scale.md)
- [The last of the field](the-last-of-the-field.md)
- [What the mends after 0.9.0 cost a calm day](a-calm-day-after-the-mends.md)
- [What a packet is for](what-a-packet-is-for.md)

## Running a network

- [The operator's tools write folders, and reach no host](operator-and-page.md)
- [What the operator can see](what-the-operator-can-see.md)
- [A tutorial that a test can run on a machine that stalls](the-tutorial.md)
- [Upgrades and versions](upgrades.md)
- [Installing and upgrading by the manual](upgrading-by-the-manual.md)
- [One checksummed file format, and where migrations live](file-format.md)
- [Replacing the operator's key](the-operators-key.md)
- [Relays at home](relays-at-home.md)
- [Details below the manual](details-below-the-manual.md)
- [The manual, by reader](the-manual-by-reader.md)
- [Upgrading a used network from 0.8.0](upgrading-a-used-network.md)
- [One history of the keys](one-history-of-keys.md)

## The lab

- [The lab: one wire, true routes, and hosts that share nothing but packets](lab-design.md)
- [The built-in worlds](worlds.md)
- [The judge](judge.md)
- [One simulator](simulator.md)
- [Making the lab keep up](lab-speed.md)
- [What real processes add to a timed round trip](lateness.md)
- [What a late wire costs, and how much of that is the product's](late-wire.md)
- [A common clock for a run on several hosts](common-clock.md)
- [Lanes that poll beside their relays](polling-lanes.md)
- [Whether the Earth should sleep and lend its cores](lending-cores.md)
- [How much of the machine the Earth gets](earth-share.md)

## Tests and searches

- [The independent promise check](promise-check.md)
- [Fuzzing](fuzzing.md)
- [Searching clocks and places](search-clocks-and-places.md)
- [A seeded search of the real nodes](search-of-real-nodes.md)
- [Leads that were ruled out](leads-ruled-out.md)
- [Do the tests of 0.3.0's faults fail on 0.3.0?](tests-that-can-fail.md)
- [Tests that had never been run without their fix](undone-fixes.md)
- [Cases of 0.5.0's bugs that the fixes outdated](replaced-cases.md)
- [Limits of time on a busy machine](steady-tests.md)
- [The demo and the worlds' tests on a busy machine](tests-on-a-busy-machine.md)
- [Tests that fail at random](tests-that-fail-at-random.md)
- [A test excuses a late message only on evidence](excuses-need-evidence.md)
- [Trying to get a false certificate](breaking-the-answers.md)
- [Trying to break rests, a silent bureau's verdict, and a change of keys](breaking-rests-and-keys.md)
- [One row for each open bug](the-list-of-known-issues.md)
- [Power cuts on one machine](power-cuts-on-one-machine.md)
