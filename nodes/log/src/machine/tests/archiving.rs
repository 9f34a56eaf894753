//! The state machine with an archive of two folders. The tests play the leader's part.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_stores::Store;
use tokio::time::{Instant, advance};

use super::world::World;
use super::*;
use crate::archiving::settling::Settling;
use crate::store::{Archive, Contents, Custody, Key, Keyed, Object, Packer, SEALED_BYTES};

const BOTH: [usize; 2] = [0, 1];

pub struct Stores(tempfile::TempDir);

impl Default for Stores {
    fn default() -> Self {
        Self(tempfile::tempdir().unwrap())
    }
}

impl Stores {
    /// The log's tree is cut into pieces of four tiles from here on.
    fn given_to(log: &mut Log) -> Self {
        log.apply(begin()).unwrap();
        Self(tempfile::tempdir().unwrap())
    }

    pub fn folder(&self, store: usize) -> PathBuf {
        self.0.path().join(store.to_string())
    }

    /// With nothing in its cache.
    pub fn open(&self) -> Arc<Archive> {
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
    pub fn take_all(&self, log: &mut Log) -> Vec<Object> {
        add_indexes(log, &mut StdRng::seed_from_u64(0));
        self.copy(log).into_iter().for_each(|command| drop(log.apply(command).unwrap()));
        let surplus = log.surplus(0);
        surplus.iter().for_each(|object| drop(log.apply(Command::Archive(Archival::Drop(object.clone()))).unwrap()));
        surplus
    }

    pub fn view(&self, log: &Log) -> View {
        log.view(Arc::default()).with_archive(Some(self.open()), Arc::default())
    }

    fn chunk(&self, store: usize, log: &Log, object: &Object) -> PathBuf {
        self.folder(store).join(log.catalogue().unwrap().keyed(object).chunk_path(0))
    }

    pub fn copied(&self) -> Self {
        let copy = Self::default();
        let copied =
            std::process::Command::new("cp").arg("-r").args([&self.0.path().join("."), copy.0.path()]).status();
        assert!(copied.unwrap().success());
        copy
    }
}

pub fn begin() -> Command {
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
            assert_eq!(page(&log).unwrap().0.proof, page(&plain).unwrap().0.proof);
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
        log.apply(order_to_prune(prunable(&log, Day(2)).remove(0))).unwrap();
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

#[test]
fn what_is_pruned_leaves_the_stores_with_its_drafts_and_what_is_held_stays() {
    let mut world = World::new();
    [(4, 1), (1, 2), (2, 6)].iter().for_each(|(client, day)| _ = world.save(*day, &[*client]));
    world.archive_all();
    let first = world.log.get_mut().catalogue().unwrap().dropped().next().unwrap().clone();
    let draft = world.stores.chunk(0, world.log.get_mut(), &first).with_file_name("0#1");
    fs::write(&draft, "left by a crash").unwrap();
    world.hold(story(1));
    world.tend();
    assert_eq!(world.stored(), [1, 2, 6]);
    world.prune(9, 5);
    assert!(world.stored() == [2, 6] && !draft.exists() && world.left() == [(2, 1), (6, 2)]);
}

#[test]
fn a_lost_segment_stays_while_a_hold_stands_and_holds_up_the_pruning_of_no_other() {
    let mut world = World::new();
    [(4, 1), (2, 2)].iter().for_each(|(client, day)| _ = world.save(*day, &[*client]));
    world.archive_all();
    let log = world.log.get_mut();
    let first = log.catalogue().unwrap().dropped().next().unwrap().clone();
    BOTH.iter().for_each(|&store| fs::write(world.stores.chunk(store, log, &first), "rot").unwrap());
    log.apply(Command::Archive(Archival::Checked(first.contents.id(), false))).unwrap();
    let hold = world.hold(story(1));
    world.prune(9, 5);
    assert_eq!(world.stored(), [1]);
    world.release(hold);
    world.prune(9, 5);
    assert!(world.stored().is_empty());
}
