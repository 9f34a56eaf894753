//! The state machine with an archive of two folders. The tests play the leader's part.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_records::witness::Epoch;
use alibi_stores::Store;
use tokio::time::{Instant, advance};

use super::*;
use crate::archiving::settling::Settling;
use crate::archiving::sweeping::sweep;
use crate::restoring::taking_back::TakingBack;
use crate::store::{Archive, Contents, Custody, Key, Keyed, Object, Packer, SEALED_BYTES, Source};
use crate::{Prune, Prunes};

const BOTH: [usize; 2] = [0, 1];

struct Stores(tempfile::TempDir);

impl Stores {
    /// The log's tree is cut into pieces of four tiles from here on.
    fn given_to(log: &mut Log) -> Self {
        log.apply(begin()).unwrap();
        Self(tempfile::tempdir().unwrap())
    }

    fn folder(&self, store: usize) -> PathBuf {
        self.0.path().join(store.to_string())
    }

    /// With nothing in its cache.
    fn open(&self) -> Arc<Archive> {
        Archive::new(BOTH.map(|store| Store::in_folder(&self.folder(store)).unwrap()).into()).into()
    }

    /// Copies all that is ready, and returns the commands that say so.
    fn copy(&self, log: &Log) -> Vec<Command> {
        let archive = self.open();
        let copy = |contents| {
            let packer = Packer::new(&log.files, contents, &log.catalogue().unwrap().key).unwrap();
            assert!(archive.mend(&packer.keyed, &BOTH, |chunk| packer.chunk(chunk)).failed.is_empty());
            Command::Archive(Archival::Copied(packer.keyed.object))
        };
        log.uncopied().map(copy).collect()
    }

    /// Drops every sealed segment.
    fn take_all(&self, log: &mut Log) -> Vec<Object> {
        add_indexes(log, &mut StdRng::seed_from_u64(0));
        self.copy(log).into_iter().for_each(|command| drop(log.apply(command).unwrap()));
        let surplus = log.surplus(0);
        surplus.iter().for_each(|object| drop(log.apply(Command::Archive(Archival::Drop(object.clone()))).unwrap()));
        surplus
    }

    fn view(&self, log: &Log) -> View {
        log.view(Arc::default()).with_archive(Some(self.open()), Arc::default())
    }

    /// Those of the records that can be read.
    fn days_in(&self, log: &Log) -> Vec<u16> {
        read_in(self.view(log), &Filter::default(), log.tree()).iter().map(|(.., record)| record.day.0).collect()
    }

    fn source(&self, log: &Log) -> Source {
        Source { archive: Some(self.open()), ..log.source() }
    }

    fn chunk(&self, store: usize, log: &Log, object: &Object) -> PathBuf {
        self.folder(store).join(log.catalogue().unwrap().keyed(object).chunk_path(0))
    }

    fn prune(&self, log: &mut Log, before: Day) {
        let (segments, holds) = (log.segments().to_vec(), Vec::from_iter(log.state.holds.values().cloned()));
        for it in unheld(&self.source(log), &segments, &holds, older(&segments, before, Day(200))).unwrap() {
            log.apply(order_to_prune(Doomed { leaves: it.leaves.clone(), day: it.day, holds: log.holds_mark() }))
                .unwrap();
        }
        log.apply(Command::Archive(Archival::PruneStrays(before))).unwrap();
    }

    /// The same in that epoch. Returns what the operator's folder keeps of it.
    fn prune_in(&self, epoch: u64, log: &mut Log, before: Day) -> Prunes {
        self.prune(log, before);
        let (holds, kept, mut prunes) = (log.standing_holds(), log.kept_before(before), Prunes::default());
        let (epoch, ordered_by, ordered_on) = (Epoch(epoch), PublicKey([0; 32]), Day(200));
        let last_met = log.last_day_before(before);
        prunes.note(Prune { shard: 0, epoch, before, last_met, holds, kept, ordered_by, ordered_on });
        prunes
    }

    /// Sweeps the first store, and returns the day of each segment that is left there.
    fn swept(&self, log: &Log) -> Vec<u16> {
        let (archive, inventory) = (self.open(), log.inventory().unwrap());
        let stock = || archive.stock(0, inventory.catalogue.key.folder).unwrap();
        sweep(&archive, 0, stock().keys(), &inventory, &log.files).unwrap();
        stock().keys().filter_map(|path| path.split('/').next()?.parse().ok()).map(|Day(day)| day).collect()
    }
}

fn begin() -> Command {
    Command::Archive(Archival::Begin { key: Key::new(None, &Identity::from_seed([1; 32]), 0), level: 8 })
}

fn flip(path: &Path, offset: u64) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset as usize] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_log_that_drops_segments_and_restarts_serves_and_proves_what_one_without_an_archive_does() {
    const DISK_BYTES: u64 = 2_000;
    for seed in 0..4 {
        let limits = Limits { recent_leaves: 2_000, parts_bytes: 9_000, ..SMALL };
        let (mut plain, mut log) = (new_log(limits).await, new_log(limits).await);
        let test = move || {
            let (mut rng, mut day, mut heads) = (StdRng::seed_from_u64(seed), Day(100), Vec::new());
            let stores = Stores(tempfile::tempdir().unwrap());
            for step in 0..150 {
                day.0 += u16::from(rng.random_bool(0.05));
                let mut new = |_| {
                    Some(context(rng.random_range(0..30), rng.random_range(0..3)))
                        .map(|it| (it.clone(), run(&it, &mut rng)))
                };
                let batch = Vec::from_iter((0..step % 70 + 1).filter_map(&mut new));
                for log in [&mut plain, &mut log] {
                    log.apply(append(log, day, &batch)).unwrap();
                    add_indexes(log, &mut rng);
                }
                heads.push(plain.tree());
                let mut commands = if step == 10 * seed { vec![begin()] } else { stores.copy(&log) };
                commands.extend(log.surplus(DISK_BYTES).into_iter().map(Archival::Drop).map(Command::Archive));
                commands.iter().chain(&commands).for_each(|command| drop(log.apply(command.clone()).unwrap()));
                if rng.random_bool(0.2) {
                    log = Log::open(&limits, Some(&log.save()), log.files.clone()).unwrap();
                }
                assert_eq!(log.disk_bytes(), files(&log).iter().map(|(bytes, _)| bytes.len() as u64).sum::<u64>());
            }
            let pieces = log.catalogue().unwrap().dropped().filter(|it| matches!(it.contents, Contents::Tree(_)));
            assert!(pieces.count() > 5 && log.disk_bytes() < plain.disk_bytes() / 4, "seed {seed}");
            let client = Filter { clients: Some([PublicKey([7; 32])].into()), ..Filter::default() };
            for (filter, tree) in [(Filter::default(), log.tree()), (story(2), heads[70]), (client, log.tree())] {
                assert!(read_in(stores.view(&log), &filter, tree) == read(&plain, &filter, tree), "seed {seed}");
            }
            let mut view = stores.view(&log);
            assert!(
                heads.iter().all(|old| log.tree().extends(old, &view.consistency(old.size, log.tree().size).unwrap()))
            );
            let session = context(7, 0).session.id();
            for start in plain.segments().iter().map(|segment| segment.leaves.start) {
                let follow = |view: &View| {
                    let mut records = Vec::new();
                    view.follow(start, [session].into(), |_, _, stored| records.push(stored.clone())).unwrap();
                    records
                };
                assert!(follow(&view) == follow(&plain.view(Arc::default())));
            }
            // The open segment is served and proved with no archive at all.
            let (open, size) = (log.open_segment().unwrap().leaves.start, log.tree().size);
            let page =
                |log: &Log| log.view(Arc::default()).page(&story(1), size, Cursor { leaf: open, contexts_from: 0 });
            assert_eq!(page(&log).unwrap().proof, page(&plain).unwrap().proof);
        };
        tokio::task::spawn_blocking(test).await.unwrap();
    }
}

/// Runs a test on [`log_of_days`], all of whose sealed segments are dropped.
async fn with_archived_days(days: &[(u8, u16)], test: impl FnOnce(Log, Stores, Vec<Object>) + Send + 'static) {
    let mut log = log_of_days(days).await;
    let test = move || {
        let stores = Stores::given_to(&mut log);
        let dropped = stores.take_all(&mut log);
        test(log, stores, dropped)
    };
    tokio::task::spawn_blocking(test).await.unwrap();
}

#[tokio::test]
async fn damaged_copies_are_read_around_and_mended_and_never_served() {
    with_archived_days(&[(1, 1), (2, 2), (3, 3)], |log, stores, dropped| {
        let ([first, second], keyed) =
            (BOTH.map(|it| stores.chunk(it, &log, &dropped[0])), log.catalogue().unwrap().keyed(&dropped[0]));
        let (sound, other) = (fs::read(&first).unwrap(), fs::read(stores.chunk(0, &log, &dropped[1])).unwrap());
        assert!(!sound.windows(5).any(|bytes| bytes == b"story" || bytes == b"paris"));
        let swapped = [&sound[SEALED_BYTES as usize..], &sound[..SEALED_BYTES as usize]].concat();
        let mend = || stores.open().mend(&keyed, &BOTH, |_| None);
        let is_mended =
            || mend().failed.is_empty() && [&first, &second].iter().all(|it| fs::read(it).unwrap() == sound);
        for damaged in [Vec::new(), sound[..20_000].to_vec(), [&sound[..], b"more"].concat(), swapped, other] {
            fs::write(&first, damaged).unwrap();
            assert_eq!(read_in(stores.view(&log), &Filter::default(), log.tree()).len(), 3);
            assert!(is_mended());
        }
        flip(&first, SEALED_BYTES);
        flip(&second, 3 * SEALED_BYTES);
        assert_eq!(read_in(stores.view(&log), &story(1), log.tree()).len(), 1);
        assert!(is_mended());

        [&first, &second].into_iter().for_each(|copy| flip(copy, SEALED_BYTES));
        assert!(mend().is_lost && mend().failed.len() == 2);
        let refused = stores.view(&log).page(&story(1), log.tree().size, Cursor::default()).unwrap_err();
        assert!(refused.to_string().contains(&format!("receipts of {} are in the archive", Day(1))), "{refused}");
        let later = Filter { from: Some(Day(2)), ..Filter::default() };
        assert_eq!(read_in(stores.view(&log), &later, log.tree()).len(), 2);
    })
    .await;
}

#[tokio::test]
async fn a_late_or_foreign_command_drops_nothing() {
    with_archived_days(&[(1, 1), (2, 2), (3, 3)], |mut log, stores, dropped| {
        stores.prune(&mut log, Day(2));
        let open = Object { contents: Contents::Segment(log.open_segment().unwrap().clone()), hash: Hash::ZERO };
        for late in [dropped[0].clone(), open.clone()]
            .into_iter()
            .flat_map(|it| [Archival::Copied(it.clone()), Archival::Drop(it)])
        {
            log.apply(Command::Archive(late)).unwrap();
        }
        assert!(log.catalogue().unwrap().entries.values().map(|entry| &entry.object).eq([&dropped[1]]));
        log.seal();
        add_indexes(&mut log, &mut StdRng::seed_from_u64(0));
        stores.copy(&log).into_iter().for_each(|command| drop(log.apply(command).unwrap()));
        let copied = log.catalogue().unwrap().in_custody(Custody::Copied).next().unwrap().clone();
        log.apply(Command::Archive(Archival::Drop(Object { hash: Hash::ZERO, ..copied }))).unwrap();
        assert_eq!(log.on_disk().count(), 1);
    })
    .await;
}

#[tokio::test]
async fn what_is_pruned_leaves_the_stores_with_its_drafts_and_what_is_held_stays() {
    with_archived_days(&[(4, 1), (1, 2), (2, 6), (9, 9)], |mut log, stores, dropped| {
        let draft = stores.chunk(0, &log, &dropped[0]).with_file_name("0#1");
        fs::write(&draft, "left by a crash").unwrap();
        hold(&mut log, "case", 1, Some(story(1)));
        assert_eq!(stores.swept(&log), [1, 2, 6]);
        stores.prune(&mut log, Day(5));
        assert!(stores.swept(&log) == [2, 6] && !draft.exists());
        assert_eq!(read_in(stores.view(&log), &story(1), log.tree()).len(), 1);
    })
    .await;
}

#[tokio::test]
async fn what_a_restore_lost_stays_in_the_stores_until_its_day_is_pruned_and_no_hold_needs_it() {
    let mut restored = log_of_days(&[(4, 1), (3, 4), (9, 9)]).await;
    with_archived_days(&[(4, 1), (1, 2), (2, 3), (2, 6), (9, 9)], move |_, stores, _| {
        restored.apply(begin()).unwrap();
        hold(&mut restored, "case", 1, Some(story(1)));
        assert_eq!(stores.swept(&restored), [1, 2, 3, 6]);
        stores.prune(&mut restored, Day(5));
        assert_eq!(stores.swept(&restored), [2, 6]);
        hold(&mut restored, "case", 2, None);
        assert_eq!(stores.swept(&restored), [6]);
    })
    .await;
}

#[tokio::test]
async fn a_restore_that_sees_no_store_has_them_swept_of_what_was_pruned_and_of_nothing_that_a_released_hold_kept() {
    let days = [(4, 1), (1, 2), (2, 3), (2, 6), (9, 9)];
    let mut copy = log_of_days(&days[..1]).await;
    with_archived_days(&days, move |mut log, stores, _| {
        hold(&mut log, "case", 1, Some(story(1)));
        stores.prune(&mut log, Day(5));
        hold(&mut log, "case", 2, None);
        let mut orders = Orders::default();
        orders.learn(&[Retained { holds: log.holds(), pruned: log.prunings(0), ..Retained::default() }]);
        copy.apply(begin()).unwrap();
        carry_out(&mut copy, None, &orders, 0, log.spans()).unwrap();
        assert_eq!(stores.swept(&copy), [2, 6]);
    })
    .await;
}

/// As a restore that sees no store does, with the orders that this log has had.
fn restore_blind(copy: &mut Log, log: &Log) {
    let mut orders = Orders::default();
    orders.learn(&[Retained { holds: log.holds(), pruned: log.prunings(0), ..Retained::default() }]);
    copy.apply(begin()).unwrap();
    carry_out(copy, None, &orders, 0, log.spans()).unwrap();
}

#[tokio::test]
async fn a_pruned_segment_of_a_restored_copy_takes_no_other_of_its_day_out_of_the_stores() {
    let days = [(4, 2), (4, 1), (1, 2), (9, 9)];
    let mut copy = log_of_days(&days[..1]).await;
    with_archived_days(&days, move |mut log, stores, _| {
        hold(&mut log, "case", 1, Some(story(1)));
        stores.prune(&mut log, Day(5));
        hold(&mut log, "case", 2, None);
        restore_blind(&mut copy, &log);
        assert_eq!(stores.swept(&copy), [2]);
    })
    .await;
}

#[tokio::test]
async fn a_prune_from_before_the_copy_takes_nothing_that_was_archived_later_out_of_the_stores() {
    let mut copy = log_of_days(&[(4, 2)]).await;
    with_archived_days(&[(4, 2), (1, 1), (9, 9)], move |log, stores, _| {
        copy.apply(begin()).unwrap();
        stores.prune(&mut copy, Day(5));
        restore_blind(&mut copy, &log);
        assert_eq!(stores.swept(&copy), [1]);
    })
    .await;
}

#[tokio::test]
async fn a_prune_of_days_that_only_the_stores_have_outlasts_a_restart_and_a_shorter_prune() {
    let mut copy = log_of_days(&[]).await;
    with_archived_days(&[(4, 1), (1, 2), (2, 3), (2, 4), (9, 9)], move |log, stores, _| {
        restore_blind(&mut copy, &log);
        hold(&mut copy, "case", 1, Some(story(1)));
        [4, 2].into_iter().for_each(|before| stores.prune(&mut copy, Day(before)));
        let restarted = Log::open(&copy.limits, Some(&copy.save()), copy.files.clone()).unwrap();
        assert_eq!(stores.swept(&restarted), [2, 4]);
    })
    .await;
}

/// As a restore does, with the orders that this log has had and the witnesses' `spans`. Returns the days that are left.
///
/// The replicas have room for about one segment.
fn restore_beside(copy: &mut Log, log: &Log, stores: &Stores, spans: Vec<Span>) -> Vec<Day> {
    restore_after(&Prunes::default(), copy, log, stores, spans)
}

/// The same, with a folder that has these prunes. The copy is of the first epoch.
fn restore_after(prunes: &Prunes, copy: &mut Log, log: &Log, stores: &Stores, mut spans: Vec<Span>) -> Vec<Day> {
    let (copied, holds) = ((Epoch(0), copy.tree().size), &log.standing_holds());
    let (key, mut orders) = (log.catalogue().unwrap().key, Orders::default());
    orders.learn(&[Retained { holds: log.holds(), pruned: log.prunings(0), ..Retained::default() }]);
    let (archive, prunings) = (&stores.open(), &Vec::from_iter(&orders.pruned));
    let brought_bytes = log.segments().iter().map(Segment::bytes).max().unwrap_or(0);
    let taking =
        TakingBack { archive, live: 2, keys: &[key], prunings, prunes, holds, filed: &spans.clone(), brought_bytes };
    let mut taken = taking.give_to(copy).unwrap();
    spans.extend(taken.doubt(&spans));
    carry_out(copy, Some(stores.open()), &orders, 0, spans).unwrap();
    prunes.repeat(copy, &stores.source(copy), copied, &mut Vec::new()).unwrap();
    taking.save_again(copy, &mut taken).unwrap();
    *copy = Log::open(&copy.limits, Some(&copy.save()), copy.files.clone()).unwrap();
    assert_eq!(copy.disk_bytes(), files(copy).iter().map(|(bytes, _)| bytes.len() as u64).sum::<u64>());
    taken.left
}

#[tokio::test]
async fn a_restore_takes_back_what_the_archive_has_and_fails_only_the_days_after_that() {
    let days = [(1, 1), (2, 1), (3, 2), (1, 3), (4, 4), (9, 9)];
    for (had, pruned_before) in [(0, 0), (1, 0), (2, 0), (3, 2)] {
        let mut copy = log_of_days(&days[..had]).await;
        with_archived_days(&days, move |mut log, stores, _| {
            stores.prune(&mut log, Day(pruned_before));
            assert_eq!(restore_beside(&mut copy, &log, &stores, log.spans()), []);
            let saved = read_in(stores.view(&log), &Filter::default(), log.tree());
            assert!(read_in(stores.view(&copy), &Filter::default(), copy.tree()) == saved[..saved.len() - 1], "{had}");
            assert_eq!(copy.losses().map(|loss| loss.from).min(), Some(Some(Day(4))));
        })
        .await;
    }
}

#[tokio::test]
async fn a_restore_takes_back_what_was_held_or_archived_after_a_pruned_day_and_nothing_that_was_pruned() {
    let days = [(2, 1), (3, 1), (1, 2), (2, 3), (4, 4), (9, 9)];
    for had in 0..4 {
        let mut copy = log_of_days(&days[..had]).await;
        with_archived_days(&days, move |mut log, stores, _| {
            hold(&mut log, "case", 1, Some(story(1)));
            stores.prune(&mut log, Day(4));
            assert_eq!(restore_beside(&mut copy, &log, &stores, log.spans()), []);
            assert_eq!([stores.days_in(&copy), stores.swept(&copy)], [[2, 4]; 2]);
            let saved = read_in(stores.view(&log), &Filter::default(), log.tree());
            assert!(read_in(stores.view(&copy), &Filter::default(), copy.tree()) == saved[..2], "{had}");
        })
        .await;
    }
}

#[tokio::test]
async fn a_restore_goes_on_past_a_segment_that_is_missing_or_damaged_and_fails_its_day_whatever_the_witnesses_saw() {
    let days = [(1, 1), (2, 2), (3, 3), (4, 4), (9, 9)];
    for (is_damaged, witnessed) in [(true, 5), (false, 5), (false, 1), (false, 0)] {
        let (mut copy, spans) = (log_of_days(&days[..1]).await, log_of_days(&days[..witnessed]).await.spans());
        with_archived_days(&days, move |log, stores, dropped| {
            let spoil =
                |chunk: PathBuf| if is_damaged { flip(&chunk, SEALED_BYTES) } else { fs::remove_file(chunk).unwrap() };
            BOTH.into_iter().map(|store| stores.chunk(store, &log, &dropped[1])).for_each(spoil);
            assert_eq!(restore_beside(&mut copy, &log, &stores, spans), Vec::from_iter(is_damaged.then_some(Day(2))));
            assert_eq!(stores.days_in(&copy), [1, 3, 4]);
            let lost = Filter { from: Some(Day(2)), to: Some(Day(2)), ..Filter::default() };
            assert!(copy.losses().any(|loss| loss.touches(&lost)));
            let mut view = stores.view(&copy);
            for size in (1..copy.tree().size).step_by(7) {
                let old = TreeHead { size, root: view.root(0..size).unwrap() };
                assert!(copy.tree().extends(&old, &view.consistency(size, copy.tree().size).unwrap()));
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_restore_takes_back_the_history_that_the_witnesses_saw_and_saves_the_rest_of_another_again() {
    let own = [(1, 1), (2, 4), (3, 5), (9, 9)];
    for abandoned in
        [&[(1, 1), (4, 1), (4, 2), (4, 2), (4, 3), (4, 2), (9, 9)][..], &[(1, 1), (4, 4), (4, 4), (4, 7), (9, 9)]]
    {
        let (mut copy, mut other) = (log_of_days(&own[..1]).await, log_of_days(abandoned).await);
        with_archived_days(&own, move |log, stores, _| {
            other.apply(begin()).unwrap();
            stores.take_all(&mut other);
            assert_eq!(restore_beside(&mut copy, &log, &stores, log.spans()), []);
            let leaves = |log| {
                let all = read_in(stores.view(log), &Filter { to: Some(Day(8)), ..Filter::default() }, log.tree());
                Vec::from_iter(all.iter().map(|(.., record)| record.leaf()))
            };
            let (had, both) = (leaves(&copy), BTreeSet::from_iter([leaves(&log), leaves(&other)].concat()));
            assert!(had.len() == both.len() && BTreeSet::from_iter(had) == both);
            let all = |log| read_in(stores.view(log), &Filter::default(), log.tree());
            assert!(all(&copy)[..3] == all(&log)[..3]);
            assert_eq!(copy.losses().map(|loss| loss.from).min(), Some(Some(Day(5))));
        })
        .await;
    }
}

#[tokio::test]
async fn a_restore_gives_the_replicas_a_segment_that_only_one_store_has() {
    let mut copy = log_of_days(&[]).await;
    with_archived_days(&[(1, 1), (1, 2), (9, 9)], move |log, stores, dropped| {
        fs::remove_file(stores.chunk(1, &log, &dropped[0])).unwrap();
        restore_beside(&mut copy, &log, &stores, log.spans());
        fs::remove_file(stores.chunk(0, &log, &dropped[0])).unwrap();
        assert_eq!(stores.days_in(&copy), [1, 2]);
        let (.., record) = read_in(stores.view(&copy), &story(1), copy.tree()).remove(0);
        assert_eq!(copy.recent.find(&record.run.id()), Some(0));
        assert_eq!(stores.take_all(&mut copy), dropped[..1]);
    })
    .await;
}

#[tokio::test]
async fn past_a_pruned_segment_a_restore_takes_the_later_of_two_histories() {
    let own = [(1, 1), (2, 4), (3, 5), (9, 9)];
    let abandoned = [&own[..1], &[(4, 2); 70], &own[3..]].concat();
    let (mut copy, mut other) = (log_of_days(&own[..1]).await, log_of_days(&abandoned).await);
    with_archived_days(&own, move |mut log, stores, _| {
        other.apply(begin()).unwrap();
        stores.take_all(&mut other);
        stores.prune(&mut log, Day(5));
        assert_eq!(restore_beside(&mut copy, &log, &stores, log.spans()), [Day(2)]);
        assert_eq!(stores.days_in(&copy), [5]);
    })
    .await;
}

/// So there is no limit to how much it takes.
#[tokio::test]
async fn a_restore_takes_segments_back_where_they_lie_with_their_tree_totals_and_attempts() {
    let limits = Limits { runs_bytes: 100_000, parts_bytes: 100_000, ..SMALL };
    let (mut log, mut copy, mut rng) = (new_log(limits).await, new_log(limits).await, StdRng::seed_from_u64(0));
    let stores = Stores::given_to(&mut log);
    for client in 0..30 {
        let mut context = context(client % 7, client);
        context.session.item = Some(alibi_records::receipts::ItemTag([client % 2; 16]));
        let runs = Vec::from_iter((0..100).map(|_| (context.clone(), run(&context, &mut rng))));
        log.apply(append(&log, Day(1), &runs)).unwrap();
    }
    log.seal();
    aside(|| {
        stores.take_all(&mut log);
        let (archive, keys) = (&stores.open(), &[log.catalogue().unwrap().key]);
        let taken = TakingBack {
            archive,
            live: 2,
            keys,
            prunings: &[],
            prunes: &Prunes::default(),
            holds: &[],
            filed: &[],
            brought_bytes: 0,
        }
        .give_to(&mut copy)
        .unwrap();
        assert!(50 * codec::encode(&taken.commands).len() < log.stored_bytes() as usize);
        let kept = |log: &Log| {
            let attempts = log.files.read("items", 0, log.files.len("items") as usize).unwrap();
            (log.own_head(), log.totals().clone(), log.segments().to_vec(), attempts, log.recent.start())
        };
        assert!(kept(&copy) == kept(&log) && log.files.len("items") > 0);
        assert!(
            read_in(stores.view(&copy), &story(1), copy.tree()) == read_in(stores.view(&log), &story(1), log.tree())
        );
    });
}

/// An earlier restore could not see the stores, and the shard then saved others under the same leaves.
#[tokio::test]
async fn a_restore_takes_back_a_segment_whose_leaves_another_history_has_taken() {
    let mut copy = log_of_days(&[(3, 3), (4, 4)]).await;
    with_archived_days(&[(1, 1), (9, 9)], move |log, stores, _| {
        restore_beside(&mut copy, &log, &stores, log.spans());
        assert!(stores.days_in(&copy).contains(&1));
    })
    .await;
}

#[tokio::test]
async fn what_a_restore_saved_again_comes_back_once_from_any_copy_is_pruned_by_its_day_and_then_stays_away() {
    let own = [(3, 3), (4, 4)];
    let (mut first, mut second, mut third) =
        (log_of_days(&own).await, log_of_days(&own).await, log_of_days(&own).await);
    with_archived_days(&[(1, 1), (9, 9)], move |log, stores, _| {
        for _ in 0..2 {
            assert_eq!(restore_beside(&mut first, &log, &stores, Vec::new()), []);
            first.apply(begin()).unwrap();
            // No replica now knows those runs for retries.
            stores.take_all(&mut first);
            assert_eq!(stores.days_in(&first), [3, 4, 1]);
        }
        assert_eq!(restore_beside(&mut second, &first, &stores, first.spans()), []);
        assert_eq!(stores.days_in(&second), [3, 4, 1]);
        stores.prune(&mut second, Day(2));
        restore_beside(&mut third, &second, &stores, second.spans());
        assert_eq!([stores.days_in(&second), stores.days_in(&third)], [[3, 4]; 2]);
    })
    .await;
}

#[tokio::test]
async fn a_restore_saves_again_only_what_two_histories_of_one_segment_do_not_share() {
    let limits = Limits { runs_bytes: 100_000, parts_bytes: 100_000, ..SMALL };
    let (mut lost, mut copy) = (new_log(limits).await, new_log(limits).await);
    let stores = Stores::given_to(&mut lost);
    aside(|| {
        for (log, clients) in [(&mut lost, [1, 2]), (&mut copy, [1, 3])] {
            log.apply(begin()).unwrap();
            for context in clients.map(|client| context(client, 0)) {
                let run = run(&context, &mut StdRng::seed_from_u64(0));
                log.apply(append(log, Day(1), &[(context, run)])).unwrap();
            }
            log.seal();
            stores.take_all(log);
        }
        assert_eq!(restore_beside(&mut copy, &lost, &stores, Vec::new()), []);
        let all = read_in(stores.view(&copy), &Filter::default(), copy.tree());
        assert_eq!(Vec::from_iter(all.iter().map(|(_, context, _)| context.session.client.0[0])), [1, 3, 2]);
    });
}

#[tokio::test]
async fn of_a_pruned_day_a_restore_saves_again_only_what_was_held_at_the_prune() {
    let mut copy = log_of_days(&[(3, 2), (4, 1), (4, 6), (4, 7)]).await;
    with_archived_days(&[(1, 1), (2, 2), (9, 9)], move |log, stores, _| {
        hold(&mut copy, "case", 1, Some(story(1)));
        stores.prune(&mut copy, Day(5));
        hold(&mut copy, "too late", 1, Some(story(2)));
        assert_eq!(restore_beside(&mut copy, &log, &stores, Vec::new()), [Day(2)]);
        assert_eq!(stores.days_in(&copy), [6, 7, 1]);
    })
    .await;
}

#[tokio::test]
async fn a_copy_from_before_a_prune_is_given_the_held_strays_of_its_days() {
    let (mut copy, mut pruned) = (log_of_days(&[]).await, log_of_days(&[(3, 1), (9, 9)]).await);
    with_archived_days(&[(1, 1), (9, 9)], move |_, stores, _| {
        pruned.apply(Command::Restored { orders: Default::default(), today: Day(1) }).unwrap();
        hold(&mut pruned, "case", 1, Some(story(1)));
        stores.prune(&mut pruned, Day(5));
        restore_in_place_of(&mut copy, &mut pruned, &stores);
        assert_eq!(stores.days_in(&copy), [1]);
    })
    .await;
}

/// The same as [`restore_beside`], for a shard that has yet to begin its archive.
fn restore_in_place_of(copy: &mut Log, shard: &mut Log, stores: &Stores) {
    shard.apply(begin()).unwrap();
    restore_beside(copy, shard, stores, shard.spans());
}

#[tokio::test]
async fn a_restore_leaves_the_strays_of_a_prune_that_found_none_of_the_shards_own_segments() {
    let mut copy = log_of_days(&[(4, 6), (4, 7)]).await;
    with_archived_days(&[(1, 1), (9, 9)], move |log, stores, _| {
        copy.apply(begin()).unwrap();
        stores.prune(&mut copy, Day(2));
        assert_eq!(restore_beside(&mut copy, &log, &stores, Vec::new()), [Day(1)]);
        assert_eq!(stores.days_in(&copy), [6, 7]);
    })
    .await;
}

#[tokio::test]
async fn another_historys_segments_are_pruned_by_their_days_unless_its_clock_was_set_back() {
    let mut copy = log_of_days(&[(5, 30)]).await;
    with_archived_days(&[(1, 1), (2, 2), (3, 25), (4, 3), (9, 29)], move |log, stores, _| {
        let spans = copy.spans();
        restore_beside(&mut copy, &log, &stores, spans);
        stores.prune(&mut copy, Day(20));
        assert_eq!(stores.days_in(&copy), [30, 25, 3]);
    })
    .await;
}

/// Whether a copy with the first leaves of some receipts keeps them, after they were saved again and pruned.
///
/// The pruning names only their second leaves.
async fn keeps_what_was_saved_again_and_pruned(folder_has_the_prune: bool) -> bool {
    let days = [(1, 1), (9, 9)];
    let (mut copy, mut lost, mut shard) =
        (log_of_days(&days).await, log_of_days(&days).await, log_of_days(&[(3, 3), (4, 4)]).await);
    let stores = Stores::given_to(&mut lost);
    let left = aside(|| {
        stores.take_all(&mut lost);
        restore_beside(&mut shard, &lost, &stores, Vec::new());
        assert_eq!(stores.days_in(&shard), [3, 4, 1]);
        let prunes = stores.prune_in(1, &mut shard, Day(2));
        let prunes = if folder_has_the_prune { prunes } else { Prunes::default() };
        shard.apply(begin()).unwrap();
        restore_after(&prunes, &mut copy, &shard, &stores, shard.spans());
        stores.days_in(&copy)
    });
    left.contains(&1)
}

#[tokio::test]
async fn receipts_that_were_saved_again_and_pruned_stay_away_from_a_copy_with_their_first_leaves() {
    assert!(!keeps_what_was_saved_again_and_pruned(true).await);
}

#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_receipts_that_were_saved_again_stay_away_after_a_prune_that_the_folder_lacks() {
    assert!(!keeps_what_was_saved_again_and_pruned(false).await, "a known issue");
}

/// A shard that has an archive, and has lost all that the stores have.
fn emptied(mut shard: Log) -> Log {
    shard.apply(begin()).unwrap();
    shard.apply(Command::Restored { orders: Default::default(), today: Day(9) }).unwrap();
    shard
}

#[tokio::test]
async fn a_copy_misses_no_dropped_segment_that_was_swept_as_a_stray_and_keeps_those_of_any_hold() {
    let mut shard = emptied(log_of_days(&[]).await);
    with_archived_days(&[(4, 1), (1, 2), (2, 3), (4, 4), (9, 9)], move |mut copy, stores, _| {
        hold(&mut shard, "then", 1, Some(story(1)));
        let prunes = stores.prune_in(1, &mut shard, Day(4));
        hold(&mut shard, "then", 2, None);
        hold(&mut shard, "since", 1, Some(story(2)));
        restore_after(&prunes, &mut copy, &shard, &stores, Vec::new());
        assert_eq!([stores.days_in(&copy), stores.swept(&copy)], [vec![2, 3, 4, 9], vec![2, 3, 4]]);
        assert!(stores.view(&copy).page(&story(2), copy.tree().size, Cursor::default()).is_ok());
    })
    .await;
}

#[tokio::test]
async fn strays_of_pruned_days_that_no_sweep_has_reached_stay_away_from_an_older_copy() {
    for (own, left) in [(&[][..], &[4, 2][..]), (&[(3, 6); 4], &[6, 6, 6, 6, 2, 4])] {
        let (mut copy, mut shard) = (log_of_days(own).await, emptied(log_of_days(&[]).await));
        with_archived_days(&[(4, 1), (1, 2), (4, 4), (9, 9)], move |_, stores, _| {
            hold(&mut shard, "case", 1, Some(story(1)));
            let prunes = stores.prune_in(1, &mut shard, Day(4));
            hold(&mut shard, "case", 2, None);
            assert_eq!(restore_after(&prunes, &mut copy, &shard, &stores, Vec::new()), [Day(1)]);
            assert_eq!(stores.days_in(&copy), left);
        })
        .await;
    }
}

#[tokio::test]
async fn a_segment_that_a_prune_kept_for_a_released_hold_is_saved_again_whole() {
    let mut copy = log_of_days(&[(3, 6); 3]).await;
    with_archived_days(&[(1, 1), (4, 2), (9, 9)], move |mut log, stores, _| {
        hold(&mut log, "case", 1, Some(story(1)));
        let prunes = stores.prune_in(0, &mut log, Day(4));
        hold(&mut log, "case", 2, None);
        restore_after(&prunes, &mut copy, &log, &stores, Vec::new());
        assert_eq!(stores.days_in(&copy), [6, 6, 6, 1]);
    })
    .await;
}

#[tokio::test]
async fn a_restore_deletes_nothing_that_was_misdated_or_saved_after_a_prune_or_has_the_leaves_of_what_it_kept() {
    for (epoch, own, days) in
        [(0, &[][..], &[(4, 1)][..]), (1, &[], &[(4, 8), (4, 1)]), (1, &[(1, 1), (9, 9)], &[(4, 1)])]
    {
        let (mut copy, mut shard) = (log_of_days(days).await, emptied(log_of_days(own).await));
        let stores = Stores::given_to(&mut copy);
        aside(|| {
            hold(&mut shard, "case", 1, Some(story(1)));
            let prunes = stores.prune_in(epoch, &mut shard, Day(4));
            hold(&mut shard, "case", 2, None);
            restore_after(&prunes, &mut copy, &shard, &stores, Vec::new());
            assert!(stores.days_in(&copy).contains(&1), "{days:?}");
        });
    }
}

#[tokio::test]
async fn a_prune_under_a_fast_date_keeps_no_later_stray_from_a_restore() {
    let (mut shard, mut copy) = (log_of_days(&[(1, 1), (9, 200)]).await, log_of_days(&[(3, 6); 4]).await);
    with_archived_days(&[(1, 1), (2, 2), (2, 3), (9, 9)], move |_, stores, _| {
        shard.apply(begin()).unwrap();
        let prunes = stores.prune_in(0, &mut shard, Day(170));
        restore_after(&prunes, &mut copy, &shard, &stores, Vec::new());
        assert_eq!(Vec::from_iter(stores.days_in(&copy).into_iter().filter(|day| *day != 6)), [2, 3]);
    })
    .await;
}

/// A shard that may have strays notes the prune's day itself.
#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_copy_that_had_strays_at_a_prune_under_a_fast_date_is_given_the_later_ones() {
    let (mut lost, mut copy) = (log_of_days(&[(2, 2), (9, 9)]).await, log_of_days(&[(1, 1); 4]).await);
    let stores = Stores::given_to(&mut lost);
    let days = aside(|| {
        copy.apply(begin()).unwrap();
        let prunes = stores.prune_in(0, &mut copy, Day(170));
        stores.take_all(&mut lost);
        restore_after(&prunes, &mut copy, &lost, &stores, Vec::new());
        stores.days_in(&copy)
    });
    assert_eq!(days, [2], "a known issue");
}

#[tokio::test]
async fn a_release_that_the_folder_knows_keeps_no_data_that_a_restore_sets_aside() {
    let (folder, mut shard, context) = (tempfile::tempdir().unwrap(), log_of_days(&[]).await, context(1, 0));
    let (empty, data) = (folder.path().join("empty"), folder.path().join("data"));
    let members = [alibi_base::Peer { key: PublicKey([1; 32]), address: ([127, 0, 0, 1], 1).into() }];
    let logged = [
        append(&shard, Day(1), &[(context.clone(), run(&context, &mut StdRng::seed_from_u64(0)))]),
        Command::Hold { name: "case".into(), hold: Hold { version: 2, filter: None } },
        Command::Lacking { spans: Vec::new(), hold_changes: 2, is_of_this_epoch: false },
    ];
    logged.iter().for_each(|command| drop(shard.apply(command.clone()).unwrap()));
    alibi_replica::create(&empty, &members).unwrap();
    let source = alibi_replica::Source::read(&empty).unwrap();
    alibi_replica::restore(&source, &data, &members, Epoch(1), 1000, &logged).await.unwrap();
    let (stores, mut orders) = (Stores::given_to(&mut shard), Orders::default());
    orders.learn(&[Retained { holds: shard.holds(), ..Retained::default() }]);
    aside(|| {
        let prunes = stores.prune_in(2, &mut shard, Day(4));
        let is_deleted = |orders| prunes.leave_nothing_of(&data, 0, orders).unwrap();
        assert_eq!([orders, Orders::default()].map(is_deleted), [true, false]);
    });
}

/// Nothing shows that it had no held receipt, and a store may yet give it back.
#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_under_a_hold_a_copy_misses_no_dropped_segment_that_was_swept_as_a_stray() {
    let (mut copy, mut shard) = (log_of_days(&[(4, 1), (9, 9)]).await, emptied(log_of_days(&[]).await));
    let stores = Stores::given_to(&mut copy);
    aside(|| {
        stores.take_all(&mut copy);
        hold(&mut shard, "case", 1, Some(story(1)));
        let prunes = stores.prune_in(1, &mut shard, Day(4));
        assert!(stores.swept(&shard).is_empty());
        BOTH.iter().for_each(|&store| fs::remove_dir_all(stores.folder(store)).unwrap());
        restore_after(&prunes, &mut copy, &shard, &stores, Vec::new());
    });
    assert_eq!(copy.oldest(), Some(Day(9)), "a known issue");
}

/// The days of a pruned story after a second restore, if a lost history had a held story in the same segment.
async fn pruned_days_beside(held: Filter, copy_has_it: bool) -> Vec<u16> {
    let days = [(2, 1), (1, 1), (9, 9)];
    let (mut lost, mut shard) = (log_of_days(&days).await, log_of_days(&[(3, 3), (4, 4), (4, 4)]).await);
    let (mut copy, stores) = (log_of_days(if copy_has_it { &days } else { &[] }).await, Stores::given_to(&mut lost));
    aside(|| {
        stores.take_all(&mut lost);
        restore_beside(&mut shard, &lost, &stores, Vec::new());
        assert_eq!(stores.days_in(&shard), [3, 4, 4, 1, 1]);
        let prunes = stores.prune_in(1, &mut shard, Day(2));
        assert_eq!(stores.days_in(&shard), [3, 4, 4]);
        hold(&mut shard, "case", 1, Some(held));
        shard.apply(begin()).unwrap();
        restore_after(&prunes, &mut copy, &shard, &stores, Vec::new());
        read_in(stores.view(&copy), &story(2), copy.tree()).iter().map(|(.., record)| record.day.0).collect()
    })
}

#[tokio::test]
async fn a_pruned_story_stays_away_from_a_second_restore_beside_one_that_is_not_held() {
    assert_eq!([pruned_days_beside(story(3), true).await, pruned_days_beside(story(3), false).await], [[0; 0]; 2]);
}

#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_pruned_story_stays_away_although_the_copy_has_it_beside_a_held_one() {
    assert!(pruned_days_beside(story(1), true).await.is_empty(), "a known issue");
}

#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_pruned_story_stays_away_although_the_archive_has_it_beside_a_held_one() {
    assert!(pruned_days_beside(Filter { from: Some(Day(1)), ..story(1) }, false).await.is_empty(), "a known issue");
}

/// It may have the rest of a session that the hold takes.
#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_pruned_day_stays_away_although_its_story_is_held_from_a_later_one() {
    let (mut copy, mut shard) = (log_of_days(&[(1, 1), (9, 9)]).await, emptied(log_of_days(&[]).await));
    let stores = Stores::given_to(&mut copy);
    aside(|| {
        hold(&mut shard, "case", 1, Some(Filter { from: Some(Day(8)), ..story(1) }));
        let prunes = stores.prune_in(1, &mut shard, Day(4));
        restore_after(&prunes, &mut copy, &shard, &stores, Vec::new());
    });
    assert_eq!(copy.oldest(), Some(Day(9)), "a known issue");
}

/// It looks as if the second history's clock had been set back.
#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_third_historys_days_are_pruned_although_they_were_taken_back_behind_the_seconds() {
    let (mut copy, mut first) = (log_of_days(&[(5, 40)]).await, log_of_days(&[(1, 1), (2, 2), (3, 3), (9, 9)]).await);
    let (mut second, stores) = (log_of_days(&[(1, 1), (4, 30), (9, 31)]).await, Stores::given_to(&mut first));
    let left = aside(|| {
        second.apply(begin()).unwrap();
        [&mut first, &mut second].into_iter().for_each(|log| drop(stores.take_all(log)));
        let spans = copy.spans();
        restore_beside(&mut copy, &second, &stores, spans);
        assert!(stores.days_in(&copy).contains(&3));
        stores.prune(&mut copy, Day(20));
        stores.days_in(&copy)
    });
    assert_eq!(left, [40, 30], "a known issue");
}

#[tokio::test]
async fn a_dropped_segment_that_a_restore_prunes_in_part_stays_in_the_stores_for_the_next_restore() {
    let (orders, mut copies) = (orders_after_pruning().await, [log_of(&[1, 6]).await, log_of(&[1, 6]).await]);
    let stores = Stores::given_to(&mut copies[0]);
    aside(|| {
        for copy in &mut copies {
            copy.apply(begin()).unwrap();
            copy.seal();
            stores.take_all(copy);
        }
        for copy in &mut copies {
            carry_out(copy, Some(stores.open()), &orders, 0, Vec::new()).unwrap();
            assert_eq!((clients_left(copy), stores.swept(copy)), (vec![6], vec![1]));
        }
    });
}

/// Such a copy reads back as any other does.
#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_copy_does_not_count_while_its_server_has_yet_to_sync_it() {
    const WAIT: Duration = Duration::from_secs(900);
    let mut log = log_of_days(&[(1, 1), (2, 2)]).await;
    let (stores, settling) = (Stores::given_to(&mut log), Settling::new(WAIT));
    add_indexes(&mut log, &mut StdRng::seed_from_u64(0));
    aside(|| stores.copy(&log)).into_iter().for_each(|command| drop(log.apply(command).unwrap()));
    let (archive, catalogue) = (stores.open(), log.catalogue().unwrap().clone());
    let keyed = catalogue.keyed(catalogue.in_custody(Custody::Copied).next().unwrap());
    tokio::time::pause();
    aside(|| settling.ask_about_new(&archive, &catalogue));
    advance(WAIT).await;
    if aside(|| BOTH.iter().all(|&store| settling.counts(&archive, &keyed, store, Instant::now()))) {
        log.apply(Command::Archive(Archival::Drop(keyed.object.clone()))).unwrap();
    }
    BOTH.iter().for_each(|&store| fs::remove_file(stores.chunk(store, &log, &keyed.object)).unwrap());
    assert!(aside(|| stores.view(&log).page(&story(1), log.tree().size, Cursor::default()).is_ok()), "a known issue");
}

#[tokio::test]
async fn a_restore_with_new_witnesses_takes_back_what_the_archive_has_and_calls_no_day_whole() {
    let (mut log, signing_key) = (log_of_days(&[(1, 1), (2, 2), (9, 9)]).await, Identity::from_seed([1; 32]));
    let (stores, moved) = (Stores(tempfile::tempdir().unwrap()), &Default::default());
    let (home, source) = (&alibi_base::Home::new(stores.0.path()), &stores.0.path().join("source"));
    let (_witness, network) = alibi_witness::trial(&stores.0.path().join("witness"), &signing_key).await.unwrap();
    let key = Key::new(network.log_keys.first(), &signing_key, 0);
    log.apply(Command::Archive(Archival::Begin { key, level: 8 })).unwrap();
    aside(|| stores.take_all(&mut log));
    // The keys have changed since.
    Identity::generate().write(&home.signing_key_path()).unwrap();
    alibi_base::files::write_toml(&home.network_path(), &network).unwrap();
    fs::write(home.path().join("archive.toml"), format!("folders = {:?}", BOTH.map(|it| stores.folder(it)))).unwrap();
    let replicas = [alibi_base::Peer { key: signing_key.public(), address: ([192, 0, 2, 1], 1).into() }];
    alibi_replica::create(source, &replicas).unwrap();
    let (orders, archive, absent_on, secret_keys) =
        (&Orders::default(), None, None, &[Identity::generate(), signing_key]);
    let restoring = crate::Restoring {
        source,
        archive,
        home,
        secret_keys,
        shard: 0,
        absent_on,
        orders,
        prunes: &Prunes::default(),
        has_lost_holds: false,
        moved,
    };
    restoring.plan().await.unwrap().fill(&home.data(), &replicas, 0).await.unwrap();
    let restored: Log = alibi_replica::replay(&home.data(), &Limits::FORMAT_1).unwrap();
    assert_eq!(aside(|| stores.days_in(&restored)), [1, 2]);
    assert!(restored.losses().any(|loss| loss.touches(&Filter { to: Some(Day(1)), ..Filter::default() })));
}

#[tokio::test]
async fn the_rest_of_a_held_session_stays_in_the_stores_after_a_restore_has_lost_it() {
    let mut restored = log_of_days(&[(3, 5), (9, 9)]).await;
    with_archived_days(&[(1, 2), (1, 3), (2, 4), (9, 9)], move |_, stores, _| {
        restored.apply(begin()).unwrap();
        hold(&mut restored, "case", 1, Some(Filter { from: Some(Day(2)), to: Some(Day(2)), ..story(1) }));
        stores.prune(&mut restored, Day(6));
        assert_eq!(stores.swept(&restored), [2, 3]);
    })
    .await;
}

#[tokio::test]
async fn a_restore_that_repeats_the_prune_of_a_dropped_segment_knows_which_held_stories_it_spared() {
    let days = [(4, 1), (1, 2), (9, 9)];
    let (mut pruned, mut orders) = (log_of_days(&days).await, Orders::default());
    hold(&mut pruned, "case", 1, Some(story(1)));
    prunable(&pruned, Day(5)).into_iter().for_each(|doomed| drop(pruned.apply(order_to_prune(doomed)).unwrap()));
    hold(&mut pruned, "too late", 1, Some(story(4)));
    orders.learn(&[Retained { holds: pruned.holds(), pruned: pruned.prunings(0), ..Retained::default() }]);
    with_archived_days(&days, move |mut copy, stores, _| {
        carry_out(&mut copy, Some(stores.open()), &orders, 0, Vec::new()).unwrap();
        let is_whole = |filter| stores.view(&copy).page(&filter, copy.tree().size, Cursor::default()).is_ok();
        assert_eq!([story(1), story(4), Filter::default()].map(is_whole), [true, false, false]);
        assert_eq!(stores.swept(&copy), [2]);
    })
    .await;
}

#[tokio::test]
async fn a_lost_segment_stays_while_a_hold_stands_and_holds_up_the_pruning_of_no_other() {
    with_archived_days(&[(4, 1), (2, 2), (9, 9)], |mut log, stores, dropped| {
        BOTH.iter().for_each(|&store| fs::write(stores.chunk(store, &log, &dropped[0]), "rot").unwrap());
        log.apply(Command::Archive(Archival::Checked(dropped[0].contents.id(), false))).unwrap();
        hold(&mut log, "case", 1, Some(story(1)));
        stores.prune(&mut log, Day(5));
        assert_eq!(stores.swept(&log), [1]);
        hold(&mut log, "case", 2, None);
        stores.prune(&mut log, Day(5));
        assert!(stores.swept(&log).is_empty());
    })
    .await;
}

#[tokio::test]
async fn a_lost_segment_of_a_holds_dates_keeps_only_that_holds_stories_from_being_pruned() {
    with_archived_days(&[(1, 1), (1, 3), (2, 4), (9, 9)], |mut log, stores, dropped| {
        BOTH.iter().for_each(|&store| fs::write(stores.chunk(store, &log, &dropped[0]), "rot").unwrap());
        log.apply(Command::Archive(Archival::Checked(dropped[0].contents.id(), false))).unwrap();
        hold(&mut log, "case", 1, Some(Filter { to: Some(Day(1)), ..story(1) }));
        stores.prune(&mut log, Day(5));
        assert_eq!(stores.swept(&log), [1, 3]);
    })
    .await;
}

#[tokio::test]
async fn a_store_that_gives_an_error_is_not_taken_to_have_lost_its_copy() {
    with_archived_days(&[(1, 1), (9, 9)], |log, stores, dropped| {
        let [first, second] = BOTH.map(|store| stores.chunk(store, &log, &dropped[0]));
        let mend = || stores.open().mend(&log.catalogue().unwrap().keyed(&dropped[0]), &BOTH, |_| None);
        fs::write(first, "").and_then(|()| fs::remove_file(&second)).unwrap();
        assert!(mend().is_lost);
        std::os::unix::fs::symlink(&second, &second).unwrap();
        assert!(!mend().is_lost && mend().failed.len() == 2);
    })
    .await;
}

#[tokio::test]
async fn a_copy_settles_although_no_replica_runs_for_a_whole_wait() {
    const WAIT: Duration = Duration::from_secs(120);
    let mut log = log_of_days(&[(1, 1), (2, 2)]).await;
    let stores = Stores::given_to(&mut log);
    add_indexes(&mut log, &mut StdRng::seed_from_u64(0));
    aside(|| stores.copy(&log)).into_iter().for_each(|command| drop(log.apply(command).unwrap()));
    let (archive, catalogue, ages) = (stores.open(), log.catalogue().unwrap(), stores.0.path().join("ages"));
    let keyed = catalogue.keyed(catalogue.in_custody(Custody::Copied).next().unwrap());
    tokio::time::pause();
    for has_settled in [false, false, true] {
        let settling = Settling::new(WAIT);
        settling.recall(&archive, &ages);
        aside(|| settling.ask_about_new(&archive, catalogue));
        advance(WAIT / 3).await;
        assert_eq!(aside(|| settling.counts(&archive, &keyed, 0, Instant::now())), has_settled);
        settling.keep(&archive, &ages).unwrap();
        advance(WAIT).await;
    }
}

#[tokio::test]
async fn a_held_segment_that_a_restore_lost_stays_when_another_with_its_leaves_is_pruned() {
    let mut restored = log_of_days(&[(4, 1), (3, 2), (9, 9)]).await;
    with_archived_days(&[(4, 1), (1, 2), (9, 9)], move |log, stores, lost| {
        restored.apply(begin()).unwrap();
        stores.take_all(&mut restored);
        hold(&mut restored, "case", 1, Some(story(1)));
        assert_eq!(stores.swept(&restored), [1, 2, 2]);
        stores.prune(&mut restored, Day(5));
        hold(&mut restored, "too late", 1, Some(story(3)));
        assert!(stores.swept(&restored) == [2] && stores.chunk(0, &log, &lost[1]).exists());
    })
    .await;
}

#[tokio::test]
async fn a_restored_shard_that_begins_under_another_key_writes_over_no_object() {
    let days = [(1, 1), (2, 2), (3, 3)];
    let mut restored = log_of_days(&days).await;
    with_archived_days(&days, move |log, stores, _| {
        let key = Key::new(None, &Identity::from_seed([2; 32]), 0);
        restored.apply(Command::Archive(Archival::Begin { key, level: 8 })).unwrap();
        assert_eq!(stores.take_all(&mut restored).len(), 2);
        for log in [log, restored] {
            assert_eq!(read_in(stores.view(&log), &Filter::default(), log.tree()).len(), 3);
        }
    })
    .await;
}

/// A new leader may need that witness for its first quorum.
#[tokio::test]
async fn a_log_answers_for_the_head_of_a_witness_that_was_away_while_its_hashes_were_dropped() {
    let fork = log_of_days(&[(7, 1)]).await.head();
    with_archived_days(&[(1, 1)], move |mut log, stores, _| {
        let (mut rng, mut heads) = (StdRng::seed_from_u64(0), Vec::new());
        for day in 2..16 {
            let context = context(1, 1);
            log.apply(append(&log, Day(day), &[(context.clone(), run(&context, &mut rng))])).unwrap();
            heads.push(log.head());
        }
        let restarted = |log: &Log| Log::open(&log.limits, Some(&log.save()), log.files.clone()).unwrap();
        assert!(!restarted(&log).descends_from(&fork).unwrap());
        // A piece goes only after its segments.
        stores.take_all(&mut log);
        assert!(stores.take_all(&mut log).iter().any(|object| matches!(object.contents, Contents::Tree(_))));
        assert!(heads.iter().all(|head| restarted(&log).descends_from(head).unwrap()));
    })
    .await;
}

#[tokio::test]
async fn a_log_that_has_dropped_only_segments_still_tells_a_fork_by_its_whole_tiles() {
    let fork = log_of_days(&[(7, 1), (7, 2)]).await;
    let (head, fork) = (fork.own_head(), fork.head());
    assert!((1..head.tree.size).contains(&head.whole_tiles.size));
    with_archived_days(&[(1, 1)], move |mut log, stores, _| {
        let (mut rng, context) = (StdRng::seed_from_u64(0), context(1, 1));
        for day in 2..16 {
            log.apply(append(&log, Day(day), &[(context.clone(), run(&context, &mut rng))])).unwrap();
        }
        stores.take_all(&mut log);
        assert!(log.on_disk().all(|segment| segment.leaves.start > head.tree.size));
        assert!(!Log::open(&log.limits, Some(&log.save()), log.files.clone()).unwrap().descends_from(&fork).unwrap());
    })
    .await;
}

#[test]
fn no_name_in_a_store_causes_a_panic_or_passes_for_another() {
    let object = Object { contents: Contents::Segment(Segment::new(640, Day(9))), hash: Hash([0xab; 32]) };
    assert_eq!(Object::of_path(&object.path()), Some(object.clone()));
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..20_000 {
        let (mut path, odd) = (object.path(), ["", "/", "-", "+", "0", "A", "..", "é", "99999999999999999999"]);
        let at = rng.random_range(0..path.len());
        path.replace_range(at..at + rng.random_range(0..2), odd.choose(&mut rng).unwrap());
        assert!(Object::of_path(&path) != Some(object.clone()) || path == object.path(), "{path}");
    }
}

#[tokio::test]
async fn a_copy_counts_only_if_nobody_wrote_it_from_a_whole_wait_before_its_reading_until_after() {
    const WAIT: Duration = Duration::from_secs(120);
    let mut log = log_of_days(&[(1, 1), (2, 2)]).await;
    let (stores, settling) = (Stores::given_to(&mut log), Settling::new(WAIT));
    add_indexes(&mut log, &mut StdRng::seed_from_u64(0));
    aside(|| stores.copy(&log)).into_iter().for_each(|command| drop(log.apply(command).unwrap()));
    let (archive, catalogue) = (stores.open(), log.catalogue().unwrap());
    let keyed = catalogue.keyed(catalogue.in_custody(Custody::Copied).next().unwrap());
    let count = |read_from| aside(|| BOTH.map(|store| settling.counts(&archive, &keyed, store, read_from)));
    let write_again = |store: usize| {
        let same = fs::read(stores.chunk(store, &log, &keyed.object)).unwrap();
        aside(|| stores.open().stores[store].write(&keyed.chunk_path(0), same)).unwrap();
    };
    tokio::time::pause();
    aside(|| settling.ask_about_new(&archive, catalogue));
    advance(WAIT / 2).await;
    let too_soon = Instant::now();
    write_again(1);
    advance(WAIT / 2).await;
    assert_eq!([count(Instant::now()), count(too_soon)], [[true, false], [false; 2]]);

    advance(WAIT).await;
    let read_from = Instant::now();
    write_again(0);
    assert_eq!(count(read_from), [false, true]);
    advance(WAIT).await;
    read_back(&archive, &keyed, &settling);
    assert_eq!(count(Instant::now()), [true; 2]);
}

#[tokio::test]
async fn a_repair_that_a_power_cut_undoes_after_its_reading_does_not_count() {
    const WAIT: Duration = Duration::from_secs(120);
    let mut log = log_of_days(&[(1, 1), (2, 2)]).await;
    let (stores, settling) = (Stores::given_to(&mut log), Settling::new(WAIT));
    add_indexes(&mut log, &mut StdRng::seed_from_u64(0));
    aside(|| stores.copy(&log)).into_iter().for_each(|command| drop(log.apply(command).unwrap()));
    let (archive, catalogue) = (stores.open(), log.catalogue().unwrap());
    let keyed = catalogue.keyed(catalogue.in_custody(Custody::Copied).next().unwrap());
    let chunks = BOTH.map(|store| stores.chunk(store, &log, &keyed.object));
    let sound = fs::read(&chunks[0]).unwrap();
    let cut_power = || chunks.iter().for_each(|chunk| fs::remove_file(chunk).unwrap());
    tokio::time::pause();
    cut_power();
    aside(|| settling.ask_about_new(&archive, catalogue));
    advance(WAIT).await;

    // Another task or replica repairs the first copy, just before the reading begins or just after. The reading repairs
    // the second.
    for is_before in [true, false] {
        let repair = || fs::write(&chunks[0], &sound).unwrap();
        is_before.then(repair);
        let read_from = Instant::now();
        (!is_before).then(repair);
        read_back(&archive, &keyed, &settling);
        cut_power();
        assert_eq!(aside(|| BOTH.map(|store| settling.counts(&archive, &keyed, store, read_from))), [false; 2]);
        advance(WAIT).await;
    }
}

fn read_back(archive: &Archive, keyed: &Keyed, settling: &Settling) {
    let mended = aside(|| archive.mend(keyed, &BOTH, |_| None));
    assert!(mended.failed.is_empty());
    mended.versions.into_iter().for_each(|(store, versions)| settling.note(&keyed.object, store, versions));
}

/// Calls stores off the runtime's thread, but on its clock.
fn aside<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| scope.spawn(|| (runtime.enter(), work()).1).join().unwrap())
}
