//! The state machine on seeded commands, with segments and generations small enough to turn over often.

mod archiving;
mod converting;
mod items;
mod keeping;
mod known_issues;
mod losing;
mod restoring;
mod resuming;
mod stores;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;

use alibi_base::{Hash, Identity, Signature, codec};
use alibi_proof::{Borders, Disc, Policy, Timing, Timings, Verdict};
use alibi_records::receipts::tree::Nodes;
use alibi_records::receipts::{
    Anchor, Basis, Body, Circuits, Claim, Context, Hop, Link, Record, Run, RunId, Session, check_signatures,
};
use alibi_records::snapshot::{Anchors, CircuitKey, Entry, Head, Kind, SnapshotId};
use alibi_replica::{GroupName, Options, Replica, Witnesses};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::state::FORMAT;
use super::*;
use crate::calls::{Cursor, Page, Read, Submit};
use crate::keeping::holding::{foreign_to, older};
use crate::store::{ReadError, Snapshot};
use crate::{Filter, TILE_LEAVES};

const SMALL: Limits = Limits { runs_bytes: 30_000, parts_bytes: 4_000, recent_leaves: 150 };

/// A machine that only hands over its files, which a replica alone can make.
struct Lender;

impl Machine for Lender {
    type Config = mpsc::Sender<Files>;
    type Command = ();
    type Outcome = ();

    fn open(to: &Self::Config, _: Option<&[u8]>, files: Files) -> io::Result<Self> {
        to.send(files).map(|()| Self).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn apply(&mut self, (): ()) -> io::Result<()> {
        Ok(())
    }

    fn head(&self) -> Vec<u8> {
        Vec::new()
    }

    fn descends_from(&self, _: &[u8]) -> io::Result<bool> {
        Ok(true)
    }

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }
}

async fn new_log(limits: Limits) -> Log {
    let (folder, (lend, lent)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let key = Identity::generate();
    let node = alibi_rpc::Node::bind(&key, ([127, 0, 0, 1], 0).into()).unwrap();
    let (_witness, network) = alibi_witness::trial(&folder.path().join("witness"), &key).await.unwrap();
    let options = Options {
        data: folder.path().join("data"),
        members: vec![node.peer()],
        operator: key.public(),
        group: GroupName::Shard(0),
        witnesses: Witnesses::new(&node, &network).unwrap(),
        signer: key,
    };
    alibi_replica::create(&options.data, &options.members).unwrap();
    Replica::<Lender>::start(&node, options, lend).await.unwrap().stop().await;
    Log::open(&limits, None, lent.recv().unwrap()).unwrap()
}

pub(crate) fn context(client: u8, exit: u8) -> Context {
    let disc = |text: &str| Disc::new(text.parse().unwrap(), 1000);
    let story = Some(format!("story-{}", client % 5));
    Context {
        session: Session {
            client: PublicKey([client; 32]),
            nonce: [client; 16],
            shard: 0,
            story,
            item: None,
            first_day: None,
            waived: Default::default(),
        },
        policy: Policy::new(["RU".parse().unwrap()], client.is_multiple_of(4)),
        borders: Borders::current().hash(),
        endpoint_name: "paris".into(),
        endpoint: Anchor { key: PublicKey([0; 32]), circuit_key: CircuitKey([0; 32]), disc: disc("48.9,2.4") },
        hops: [client, 255, exit].map(|key| Hop::Volunteer(PublicKey([key; 32]))).into(),
        // A segment may hold contexts of both rules.
        basis: match client % 3 {
            0 => Basis::Position(disc("52.5,13.4").into()),
            _ => Basis::Stages { timing: Timing::Own, link: Link::Udp },
        },
    }
}

/// A run of one claim, which followers take on the leader's word.
fn run(context: &Context, rng: &mut StdRng) -> Run {
    let measured = Ok(Timings::summed(&[60_000]).into());
    let snapshot = SnapshotId { number: rng.random_range(1_000_000..1_000_005), hash: Some([1; 8]) };
    let claim = Claim { seq: rng.random_range(0..100_000), snapshot, lease_age_ms: 20_000, measured };
    Run { context: context.hash(), body: Body::Claims(vec![claim].into()), signature: Signature(rng.random()) }
}

fn append(log: &Log, day: Day, runs: &[(Context, Run)]) -> Command {
    let lacking = runs.iter().filter(|(_, run)| !log.has_context(day, &run.context));
    let contexts = lacking.map(|(context, _)| context.clone()).collect();
    let mut snapshots = Snapshots::default();
    let named: BTreeSet<_> = runs.iter().map(|(_, run)| run.claims()[0].snapshot).collect();
    named.into_iter().filter(|id| !log.has_snapshot(day, id)).for_each(|id| _ = snapshots.push(id, snapshot(id)));
    let runs = runs.iter().map(|(_, run)| (run.clone(), [Verdict::FORGED][..].into())).collect();
    Command::Append(Append { day, contexts, runs }, snapshots, 1)
}

/// Each has another of ten landmarks in a new run.
fn snapshot(SnapshotId { number, .. }: SnapshotId) -> Snapshot {
    let landmark = |byte: u8| {
        let (key, address) = (PublicKey([byte; 32]), ([192, 0, 2, byte], 7500).into());
        let kind = Kind::Landmark { surveyed: Disc::new("48.9,2.4".parse().unwrap(), 1000), steady: true, root: None };
        let circuit_key = CircuitKey([(number % 10 == u64::from(byte)).into(); 32]);
        Entry { key, address, circuit_key, operator: key, capacity: 1, kind }
    };
    let (anchors, none) = (Anchors::from(Vec::from_iter((0..10).map(landmark))), Hash::ZERO);
    let head = Head { number, previous: none, anchors_root: anchors.root(), anchor_count: 10, relays_root: none };
    (alibi_records::snapshot::SignedHead { head, signature: Signature([0; 64]) }, anchors.into())
}

/// Reads as an editor does, checking each page's proof, and stepping over pruned segments.
fn read(log: &Log, filter: &Filter, tree: TreeHead) -> Vec<(u64, Context, Record)> {
    read_in(log.view(Arc::default()), filter, tree)
}

fn read_in(mut view: View, filter: &Filter, tree: TreeHead) -> Vec<(u64, Context, Record)> {
    let (mut cursor, mut contexts, mut found) = (Cursor::default(), BTreeMap::new(), Vec::new());
    while cursor.leaf < tree.size {
        let (page, _) = view.page(filter, tree.size, cursor).unwrap();
        contexts.extend(page.contexts);
        let mut leaves = Vec::new();
        for (leaf, stored) in page.records {
            let context: &Context = &contexts[&stored.context];
            let record = stored.into_record(page.day, context.hash());
            let head = page.snapshots.heads.iter().find(|(id, _)| *id == record.run.claims()[0].snapshot);
            assert!(page.snapshots.anchors_of(&head.unwrap().1).is_some());
            leaves.push((leaf, record.leaf()));
            found.push((leaf, context.clone(), record));
        }
        assert!(leaves.is_empty() || tree.includes(&leaves, &page.proof));
        assert!(page.next.leaf > cursor.leaf);
        cursor = page.next;
    }
    found
}

/// Whether a reader would be told of no prune.
fn is_whole(mut view: View, filter: &Filter, tree: TreeHead) -> bool {
    let mut cursor = Cursor::default();
    while cursor.leaf < tree.size {
        let (page, None) = view.page(filter, tree.size, cursor).unwrap() else { return false };
        cursor = page.next;
    }
    true
}

fn files(log: &Log) -> Vec<(Vec<u8>, String)> {
    let whole = |name: String| (log.files.read(&name, 0, log.files.len(&name) as usize).unwrap(), name);
    log.files.names().into_iter().map(whole).collect()
}

fn story(number: u8) -> Filter {
    Filter { stories: Some([format!("story-{number}")].into()), ..Filter::default() }
}

/// A directory that has gone back with its witnesses can use a number again, until it closes.
#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_a_release_began_gets_only_the_anchors_that_change_whether_or_not_it_is_reopened() {
    let mut ends = Vec::new();
    for is_reopened in [false, true] {
        let (mut log, context, rng) = (new_log(Limits::FORMAT_1).await, context(1, 1), &mut StdRng::seed_from_u64(1));
        let mut lengths = Vec::new();
        for number in 1..=6 {
            let mut run = run(&context, rng);
            run.body.claims_mut()[0].snapshot.number = number;
            let command = match append(&log, Day(1), &[(context.clone(), run)]) {
                Command::Append(runs, snapshots, _) if number <= 2 => Command::SecondAppend(runs, snapshots),
                Command::Append(runs, snapshots, _) => Command::ThirdAppend(runs, snapshots),
                command => command,
            };
            log.apply(command).unwrap();
            lengths.push(log.segments()[0].anchors_bytes);
            if is_reopened {
                log = Log::open(&Limits::FORMAT_1, Some(&log.save()), log.files.clone()).unwrap();
            }
        }
        assert!(lengths[1] == 2 * lengths[0] && lengths[5] < 3 * lengths[0], "{lengths:?}");
        assert_eq!(read(&log, &Filter::default(), log.tree()).len(), 6);
        ends.push(files(&log));
    }
    assert!(ends[0] == ends[1]);
}

#[tokio::test]
async fn claims_under_two_snapshots_of_one_number_are_each_served_with_their_own() {
    let (mut log, context, rng) = (new_log(SMALL).await, context(1, 1), &mut StdRng::seed_from_u64(0));
    for byte in [2, 1] {
        let mut run = run(&context, rng);
        let snapshot = SnapshotId { number: 7, hash: Some([byte; 8]) };
        run.body = Body::Claims(vec![Claim { snapshot, ..run.claims()[0] }].into());
        log.apply(append(&log, Day(1), &[(context.clone(), run)])).unwrap();
    }
    let found = read(&log, &Filter::default(), log.tree());
    let hashes = Vec::from_iter(found.iter().map(|(.., record)| record.run.claims()[0].snapshot.hash));
    assert_eq!(hashes, [Some([2; 8]), Some([1; 8])]);
}

#[tokio::test]
async fn a_replica_that_restarts_at_any_moment_keeps_the_same_bytes_and_serves_all_that_was_saved() {
    for seed in 0..6 {
        let (mut steady, mut restarting) = (new_log(SMALL).await, new_log(SMALL).await);
        let (mut rng, mut day) = (StdRng::seed_from_u64(seed), Day(100));
        let (mut sent, mut heads) = (Vec::<(Context, Run)>::new(), Vec::new());
        let (mut saved, mut pruned_days) = (BTreeMap::new(), BTreeSet::new());
        for _ in 0..120 {
            day.0 += u16::from(rng.random_bool(0.08));
            let mut batch = Vec::new();
            for _ in 0..rng.random_range(1..40) {
                let context = context(rng.random_range(0..30), rng.random_range(0..3));
                let retry = sent[sent.len().saturating_sub(400)..].choose(&mut rng).filter(|_| rng.random_bool(0.2));
                batch.push(retry.cloned().unwrap_or_else(|| (context.clone(), run(&context, &mut rng))));
            }
            let prune = rng.random_bool(0.05).then(|| prunable(&steady, Day(day.0 + 1)).into_iter().next());
            let pruned_day = prune.iter().flatten().map(|doomed| doomed.day).next();
            let command = prune.flatten().map(order_to_prune).unwrap_or_else(|| append(&steady, day, &batch));
            restarting.apply(command.clone()).unwrap();
            match steady.apply(command).unwrap() {
                Outcome::Appended(answers) => {
                    assert!(answers.iter().all(Result::is_ok));
                    batch.iter().for_each(|(_, run)| _ = saved.entry(run.id()).or_insert(day));
                    sent.extend(batch);
                }
                Outcome::Done => pruned_days.extend(pruned_day),
                other => panic!("{other:?}"),
            }
            if rng.random_bool(0.3) {
                restarting = Log::open(&SMALL, Some(&restarting.save()), restarting.files.clone()).unwrap();
            }
            heads.push(steady.tree());
        }
        assert!((&steady.state, files(&steady)) == (&restarting.state, files(&restarting)), "seed {seed}");
        assert!(steady.totals().retries > 100 && steady.state.segments.len() > 10);

        let all = read(&steady, &Filter::default(), steady.tree());
        let found: BTreeSet<_> = all.iter().map(|(.., record)| record.run.id()).collect();
        assert!(saved.iter().all(|(run, day)| found.contains(run) || pruned_days.contains(day)));
        assert!(found.iter().all(|run| saved.contains_key(run)));
        for old in heads.into_iter().step_by(7) {
            let mut view = steady.view(Arc::default());
            // A checkpoint that ends inside a pruned tile can be proved up to that tile only.
            let Ok(proof) = view.consistency(old.size, steady.tree().size) else {
                assert!(view.consistency(old.size - old.size % TILE_LEAVES, steady.tree().size).is_ok());
                continue;
            };
            assert!(steady.tree().extends(&old, &proof));
            let filter = Filter { from: Some(Day(102)), ..story(rng.random_range(0..5)) };
            let taken = |(leaf, context, record): &&(u64, Context, Record)| {
                *leaf < old.size && filter.takes_day(record.day) && filter.matcher().takes_session(&context.session)
            };
            assert!(read(&steady, &filter, old).iter().eq(all.iter().filter(taken)));
        }
    }
}

/// Sends each index in pieces, some of them twice.
fn add_indexes(log: &mut Log, rng: &mut StdRng) {
    while let Some(segment) = log.unindexed().cloned() {
        let index = crate::store::index::build(&log.files, &segment).unwrap();
        let (offset, end) =
            (segment.index_bytes, index.len().min(segment.index_bytes as usize + rng.random_range(1..900)));
        let (bytes, last) = (index[offset as usize..end].to_vec().into(), end == index.len());
        let command = Command::AddIndex { segment: segment.leaves.start, offset, bytes, last };
        (0..rng.random_range(1..3)).for_each(|_| drop(log.apply(command.clone()).unwrap()));
    }
}

#[tokio::test]
async fn an_index_finds_exactly_what_a_scan_does() {
    let labels = [None, Some("Auditor\u{ed}a"), Some("Auditori\u{301}a"), Some("Auditoria"), Some("a b"), Some("a  b")];
    for seed in 0..4 {
        let (mut log, mut rng) = (new_log(Limits { parts_bytes: 9_000, ..SMALL }).await, StdRng::seed_from_u64(seed));
        let session = |number: u8| {
            // Some clients have several sessions, and some keys differ only past what the index keeps of them.
            let mut client = PublicKey([number / 4; 32]);
            client.0[31] = number % 2;
            Session {
                client,
                nonce: [number; 16],
                shard: 0,
                story: labels[usize::from(number) % 6].map(String::from),
                item: None,
                first_day: None,
                waived: Default::default(),
            }
        };
        for batch in 0..100 {
            // Most sessions have a record in few tiles.
            let draw = |_| {
                let number = (rng.random::<f64>().powi(4) * 60.0) as u8;
                let context = Context { session: session(number), ..context(0, rng.random_range(0..3)) };
                (context.clone(), run(&context, &mut rng))
            };
            let runs: Vec<_> = (0..30).map(draw).collect();
            log.apply(append(&log, Day(batch / 40), &runs)).unwrap();
        }
        let all = read(&log, &Filter::default(), log.tree());
        add_indexes(&mut log, &mut rng);
        assert!(log.state.segments.iter().filter(|segment| segment.indexed).count() > 5);
        assert!(read(&log, &Filter::default(), log.tree()) == all && all.len() == 3000);

        let mut found = 0;
        for _ in 0..60 {
            let some: Vec<_> = (0..rng.random_range(1..5)).map(|_| session(rng.random_range(0..64))).collect();
            let filter = Filter {
                stories: rng.random_bool(0.5).then(|| some.iter().filter_map(|it| it.story.clone()).collect()),
                clients: rng.random_bool(0.4).then(|| some.iter().map(|it| it.client).collect()),
                sessions: rng.random_bool(0.3).then(|| some.iter().map(Session::id).collect()),
                from: rng.random_bool(0.2).then_some(Day(1)),
                to: None,
            };
            let scanned = all
                .iter()
                .filter(|(_, it, record)| filter.takes_day(record.day) && filter.matcher().takes_session(&it.session));
            assert!(read(&log, &filter, log.tree()).iter().eq(scanned.clone()), "seed {seed}: {filter}");
            found += scanned.count();
        }
        assert!(found > 10_000);
    }
}

#[tokio::test]
async fn no_reader_of_a_growing_segment_waits_for_another() {
    let (mut log, mut rng) = (new_log(Limits::FORMAT_1).await, StdRng::seed_from_u64(0));
    let (dictionaries, mut held) = (Arc::<crate::store::Dictionaries>::default(), Vec::new());
    for exit in 0..20 {
        let runs: Vec<_> =
            (0..50).map(|client| context(client, exit)).map(|it| (it.clone(), run(&it, &mut rng))).collect();
        log.apply(append(&log, Day(1), &runs)).unwrap();
        let (done, pages) = mpsc::channel();
        for reader in 0..10 {
            let (mut view, size, done) = (log.view(dictionaries.clone()), log.tree().size, done.clone());
            std::thread::spawn(move || {
                done.send(view.page(&story(reader % 5), size, Cursor::default()).unwrap().0).ok()
            });
        }
        for _ in 0..10 {
            let page = pages.recv_timeout(std::time::Duration::from_secs(20)).expect("a reader is stuck");
            assert_eq!(page.records.len(), 10 * (usize::from(exit) + 1));
        }
        // As a reader does that is still at work when the segment grows.
        held.push(dictionaries.get(&log.files, &log.state.segments[0]).unwrap());
    }
}

#[tokio::test]
async fn an_old_releases_segment_is_served_once_it_has_its_snapshots() {
    let (mut log, mut rng, context) = (new_log(SMALL).await, StdRng::seed_from_u64(0), context(1, 1));
    let mut old_run = || {
        let mut run = run(&context, &mut rng);
        run.body.claims_mut()[0].snapshot.hash = None;
        (context.clone(), run)
    };
    let Command::Append(old, snapshots, _) = append(&log, Day(1), &Vec::from_iter((0..100).map(|_| old_run()))) else {
        panic!()
    };
    log.apply(Command::FirstAppend(old)).unwrap();
    log.apply(append(&log, Day(1), &[old_run()])).unwrap();
    let refused = log.view(Arc::default()).page(&Filter::default(), 100, Cursor::default());
    assert!(matches!(refused, Err(ReadError::LacksSnapshots)));

    // None of these lists the endpoint, so none can be what a Proved claim named.
    let fetched = snapshots.heads.iter().map(|&(id, _)| (id, snapshot(id))).collect();
    assert!(crate::upkeep::drop_impostors(&log.files, &log.state.segments[0], fetched).unwrap().is_empty());

    // A second leader starts again from the first.
    let some = Snapshots { heads: snapshots.heads[..2].into(), ..snapshots.clone() };
    log.apply(Command::AddSnapshots { segment: 0, snapshots: some, last: false }).unwrap();
    log.apply(Command::AddSnapshots { segment: 0, snapshots, last: true }).unwrap();
    let scanned = read(&log, &story(1), log.tree());
    add_indexes(&mut log, &mut rng);
    assert!(log.state.segments[0].indexed && scanned.len() == 101 && read(&log, &story(1), log.tree()) == scanned);
}

/// What release 0.8 would have ordered deleted, under holds with no dates.
fn prunable(log: &Log, before: Day) -> Vec<Doomed> {
    let (segments, holds) = (log.segments(), Vec::from_iter(log.state.holds.values().cloned()));
    let is_unheld =
        |it: &&Segment| holds.is_empty() || foreign_to(&log.source(), it, None, holds.clone()).unwrap() == holds;
    older(segments, before, Day(200))
        .filter(is_unheld)
        .map(|it| Doomed { leaves: it.leaves.clone(), day: it.day, holds: log.holds_mark() })
        .collect()
}

fn order_to_prune(doomed: Doomed) -> Command {
    Command::Prune { doomed, operator: PublicKey([7; 32]), today: Day(200) }
}

/// A log with one segment for each of these clients and days. Each client has one session.
async fn log_of_days(days: &[(u8, u16)]) -> Log {
    let (mut log, mut rng) = (new_log(SMALL).await, StdRng::seed_from_u64(0));
    for &(client, day) in days {
        let context = context(client, 0);
        log.apply(append(&log, Day(day), &[(context.clone(), run(&context, &mut rng))])).unwrap();
    }
    log
}

fn hold(log: &mut Log, name: &str, version: u64, filter: Option<Filter>) {
    log.apply(Command::Hold { name: name.into(), hold: Hold { version, filter } }).unwrap();
}

fn days_left(log: &Log) -> Vec<u16> {
    read(log, &Filter::default(), log.tree()).iter().map(|(.., record)| record.day.0).collect()
}

#[tokio::test]
async fn a_prune_of_the_trees_end_never_makes_a_reader_skip_what_is_kept() {
    let mut log = log_of_days(&[(1, 1), (2, 3)]).await;
    let fixed = log.tree();
    hold(&mut log, "case", 1, Some(story(1)));
    prunable(&log, Day(9)).into_iter().for_each(|doomed| drop(log.apply(order_to_prune(doomed)).unwrap()));
    let first_day = Filter { to: Some(Day(1)), ..story(1) };
    let page = log.view(Arc::default()).page(&first_day, fixed.size, Cursor::default());
    assert!(matches!(page, Err(ReadError::OutOfRange)), "she is told to begin again");
    assert_eq!(read(&log, &first_day, log.tree()).len(), 1);
}

#[tokio::test]
async fn an_old_releases_orders_do_what_they_did() {
    let mut log = log_of_days(&[(0, 5000), (1, 1), (2, 2), (3, 3), (4, 4), (5, 0)]).await;
    let holds = [("case", story(2)), ("later", Filter { from: Some(Day(2)), ..story(1) })];
    let holds = holds.map(|(name, filter)| FirstRetain::Hold { name: name.into(), filter });
    for order in holds.into_iter().chain([11, 4, 4, 4].map(|day| FirstRetain::PruneOne { before: Day(day) })) {
        log.apply(Command::FirstRetain { order, operator: PublicKey([7; 32]), today: Day(9) }).unwrap();
    }
    assert_eq!(days_left(&log), [5000, 2, 4, 0]);
}

#[tokio::test]
async fn a_read_passes_over_a_pruned_segment_only_if_all_that_it_seeks_was_held() {
    let by = |clients: &[u8]| Filter {
        clients: Some(clients.iter().map(|it| PublicKey([*it; 32])).collect()),
        ..Filter::default()
    };
    let of = |labels: &[&str]| Filter {
        stories: Some(labels.iter().map(|it| it.to_string()).collect()),
        ..Filter::default()
    };
    let mut log = log_of_days(&[(4, 1), (1, 2), (9, 9)]).await;
    let both = Filter { clients: by(&[9]).clients, ..story(0) };
    let holds =
        [of(&["STORY-1"]), story(2), by(&[7]), by(&[8]), both.clone(), Filter { from: Some(Day(3)), ..story(3) }];
    holds.into_iter().enumerate().for_each(|(number, filter)| hold(&mut log, &number.to_string(), 1, Some(filter)));
    prunable(&log, Day(5)).into_iter().for_each(|doomed| drop(log.apply(order_to_prune(doomed)).unwrap()));
    assert_eq!(days_left(&log), [2, 9], "a hold keeps a label in another case");
    let is_whole = |filter| is_whole(log.view(Arc::default()), &filter, log.tree());
    assert_eq!([of(&["story-1", "story-2"]), by(&[7, 8]), both].map(is_whole), [true; 3]);
    let open = [Filter::default(), of(&["story-1", "story-4"]), by(&[7, 9]), story(0), story(3)];
    assert_eq!(open.map(is_whole), [false; 5]);
}

/// A cosigner that holds such a checkpoint would otherwise sign no later one.
#[tokio::test]
async fn a_proof_leads_on_from_a_checkpoint_whose_last_records_were_pruned() {
    let mut log = log_of_days(&[(1, 1); 3]).await;
    let (held, mut rng, context) = (log.tree(), StdRng::seed_from_u64(1), context(2, 0));
    log.apply(Command::Offer(vec![(alibi_base::Hash::ZERO, 0)])).unwrap();
    for day in [1, 2] {
        let runs = Vec::from_iter((0..TILE_LEAVES).map(|_| (context.clone(), run(&context, &mut rng))));
        log.apply(append(&log, Day(day), &runs)).unwrap();
    }
    let proof = log.view(Arc::default()).consistency(held.size, log.tree().size).unwrap();
    for doomed in prunable(&log, Day(2)) {
        log.apply(order_to_prune(doomed)).unwrap();
    }
    let log = Log::open(&SMALL, Some(&log.save()), log.files.clone()).unwrap();
    let kept = |start, level| log.offers().node(start, level);
    assert_eq!(log.view(Arc::default()).consistency_with(held.size, log.tree().size, kept).unwrap(), proof);
}

#[tokio::test]
async fn a_late_order_neither_takes_a_hold_back_nor_prunes_what_is_held_since() {
    let mut log = log_of_days(&[(1, 1), (2, 2)]).await;
    let late = prunable(&log, Day(9));
    for (version, filter) in [(1, Some(story(1))), (2, None), (3, Some(story(2))), (1, Some(story(1))), (2, None)] {
        hold(&mut log, "case", version, filter);
    }
    assert_eq!(log.legacy(0).orders.holds["case"], Hold { version: 3, filter: Some(story(2)) });
    for doomed in late {
        log.apply(order_to_prune(doomed)).unwrap();
    }
    let first = prunable(&log, Day(9)).remove(0);
    for _ in 0..2 {
        assert!(matches!(log.apply(order_to_prune(first.clone())).unwrap(), Outcome::Done));
    }
    assert_eq!(days_left(&log), [2]);
}

#[tokio::test]
async fn a_run_whose_context_missed_a_new_segment_is_not_called_saved() {
    let (mut log, mut rng, context) = (new_log(SMALL).await, StdRng::seed_from_u64(0), context(1, 1));
    log.apply(append(&log, Day(1), &[(context.clone(), run(&context, &mut rng))])).unwrap();
    let late = append(&log, Day(1), &[(context.clone(), run(&context, &mut rng))]);
    log.apply(append(&log, Day(2), &[(context.clone(), run(&context, &mut rng))])).unwrap();
    assert!(matches!(log.apply(late).unwrap(), Outcome::Appended(answers) if answers == [Err(NotSaved::NeedContext)]));
    assert_eq!(log.totals().runs, 2);
}

#[tokio::test]
async fn runs_of_one_claim_take_under_96_bytes_and_come_back_over_many_pages() {
    let (mut log, mut rng) = (new_log(Limits::FORMAT_1).await, StdRng::seed_from_u64(0));
    for batch in 0..220 {
        let contexts = (0..1000).map(|number| context((number % 250) as u8, batch / 4));
        let runs: Vec<_> = contexts.map(|context| (context.clone(), run(&context, &mut rng))).collect();
        log.apply(append(&log, Day(1), &runs)).unwrap();
    }
    log.seal();
    let (segment, bytes) = (0, crate::store::index::build(&log.files, &log.state.segments[0]).unwrap().into());
    log.apply(Command::AddIndex { segment, offset: 0, bytes, last: true }).unwrap();
    assert!(log.stored_bytes() <= 96 * 220_000, "{} bytes", log.stored_bytes());
    assert_eq!(log.stored_bytes(), files(&log).iter().map(|(bytes, _)| bytes.len() as u64).sum::<u64>());
    assert_eq!(read(&log, &Filter::default(), log.tree()).len(), 220_000);
}

#[tokio::test]
async fn no_damaged_message_or_state_causes_a_panic() {
    let (mut log, mut rng) = (new_log(SMALL).await, StdRng::seed_from_u64(0));
    let runs: Vec<_> = (0..200).map(|n| (context(n % 4, 0), run(&context(n % 4, 0), &mut rng))).collect();
    log.apply(append(&log, Day(1), &runs)).unwrap();
    let (circuits, mut view, head) = (Circuits::default(), log.view(Arc::default()), log.tree());
    let submit =
        Submit { contexts: vec![runs[0].0.clone().into()], runs: vec![runs[0].1.clone()], ..Submit::default() };
    let request = Read { filter: story(1).into(), size: head.size, cursor: Cursor::default() };
    let (page, _) = view.page(&story(1), head.size, Cursor::default()).unwrap();
    let mut damage = |mut bytes: Vec<u8>| {
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..bytes.len());
            match rng.random_range(0..4) {
                0 => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([1]).skip(rng.random_range(0..9)))),
                _ => bytes[at] = rng.random(),
            }
        }
        bytes
    };
    let mut decoded = 0;
    for _ in 0..4000 {
        if let Ok(Submit { contexts, runs, .. }) = codec::decode(&damage(codec::encode(&submit))) {
            for circuit in contexts.iter().flat_map(|context| circuits.add(context)) {
                let mut claims = runs.iter().flat_map(Run::claims);
                assert!(!claims.any(|claim| circuit.judge(claim, |_| None).is_proved()));
                assert!(!check_signatures(runs.iter().map(|run| circuit.signature(run))).contains(&true));
                decoded += 1;
            }
        }
        if let Ok(Read { filter, size, cursor }) = codec::decode(&damage(codec::encode(&request))) {
            let _ = view.page(&filter, size.min(head.size), cursor);
        }
        if let Ok(Page { records, proof, day, .. }) = codec::decode(&damage(codec::encode(&page))) {
            let genuine = records == page.records && proof == page.proof && day == page.day;
            let hash = |number| if number == page.contexts[0].0 { page.contexts[0].1.hash() } else { Hash::ZERO };
            let leaf = |(leaf, stored): (u64, crate::calls::Stored)| {
                let context = hash(stored.context);
                (leaf, stored.into_record(day, context).leaf())
            };
            assert_eq!(head.includes(&records.into_iter().map(leaf).collect::<Vec<_>>(), &proof), genuine);
        }
        let _ = State::decode(&damage(log.save()));
    }
    assert!(decoded > 500);
    assert!(State::decode(&codec::encode(&(FORMAT + 1, &log.state))).unwrap_err().to_string().contains("format"));
}

#[test]
fn only_idle_circuits_are_forgotten() {
    let circuits = Circuits::default();
    let [busy, idle] = [1, 4].map(|client| circuits.add(&context(client, 0)).unwrap().hash());
    let forgotten = Arc::downgrade(&circuits.get(&idle).unwrap());
    for period in 1..=2 {
        assert!(forgotten.upgrade().is_some());
        circuits.enter_period(period);
        assert!(circuits.get(&busy).is_some());
    }
    assert!(forgotten.upgrade().is_none() && circuits.get(&idle).is_none());
    assert_eq!(circuits.add(&context(4, 0)).unwrap().hash(), idle);
}
