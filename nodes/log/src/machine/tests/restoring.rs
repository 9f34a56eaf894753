//! Restores from folders of release 0.8, whose logs end with orders that may never have been committed.

use alibi_base::Peer;
use alibi_records::witness::{EntryId, Epoch, Held, Register};

use super::world::{World, operator};
use super::*;
use crate::Restoring;
use crate::released::{Branch, Orders, Pruning};

/// The term of a survivor's commands, and the index before the first.
const START: u64 = 1 << 30;

/// Restores from a survivor that has logged these commands. The witnesses last heard of that entry.
async fn restored(logged: &[Command], witnessed: EntryId, orders: &Orders) -> Log {
    let folder = tempfile::tempdir().unwrap();
    let [empty, source, data] = ["empty", "source", "data"].map(|name| folder.path().join(name));
    let (replicas, epoch) = ([Peer { key: PublicKey([1; 32]), address: ([192, 0, 2, 1], 1).into() }], Epoch::default());
    alibi_replica::create(&empty, &replicas).unwrap();
    let empty = alibi_replica::Source::read(&empty).unwrap();
    alibi_replica::restore(&empty, &source, &replicas, epoch, START, logged).await.unwrap();
    let head = new_log(SMALL).await.head();
    let last = Register { epoch, voters: replicas.into(), next: Vec::new(), committed: Some(witnessed), head };
    let moved = &Held { epoch: Epoch::after(epoch), before: vec![last], ..Held::default() };
    let (log_keys, operator_keys, snapshot_keys, directory) = Default::default();
    let (format, name, witnesses) = (1, "test".into(), None);
    let restoring = Restoring {
        source: alibi_replica::Source::read(&source).unwrap(),
        shard: 0,
        absent_on: None,
        moved,
        awaits_archive: Some(false),
        network: &alibi_records::Network {
            format,
            name,
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses,
            retired: Vec::new(),
        },
        log_keys: &[],
        operator: &operator(),
        ledger: &Default::default(),
        released: (orders, &[]),
    };
    let plan = restoring.plan().unwrap();
    plan.fill(&data, &replicas, 2 * START).await.unwrap();
    let mut world = World::upgraded(alibi_replica::replay(&data, &Limits::FORMAT_1).unwrap(), Default::default());
    (world.ledger, world.sees_stores) = (plan.ledger, false.into());
    crate::keeping::resume(&world).unwrap();
    world.tend();
    world.log.into_inner()
}

/// As release 0.8 logged it.
fn append(log: &Log, day: Day, runs: &[(Context, Run)]) -> Command {
    let Command::Append(runs, snapshots, _) = super::append(log, day, runs) else { unreachable!() };
    Command::ThirdAppend(runs, snapshots)
}

fn standing(log: &Log) -> BTreeMap<String, Filter> {
    log.ledger().holds().map(|(_, name, filter)| (name.into(), filter.clone())).collect()
}

/// The commands that save a receipt on each of two days, and the log that they give.
async fn two_days() -> (Vec<Command>, Log) {
    let (mut log, mut rng, context) = (new_log(Limits::FORMAT_1).await, StdRng::seed_from_u64(0), context(1, 0));
    let saves = [1, 2].map(|day| {
        let save = append(&log, Day(day), &[(context.clone(), run(&context, &mut rng))]);
        log.apply(save.clone()).unwrap();
        save
    });
    (saves.into(), log)
}

fn held() -> Orders {
    Orders { holds: [("case".into(), Hold { version: 1, filter: Some(story(1)) })].into(), pruned: Vec::new() }
}

/// Where the witnesses may stand when a log has so many commands, and whether that shows the last to be committed.
fn endings(commands: usize) -> [(EntryId, bool); 4] {
    let at = |term, index| EntryId { term: START + term, index: START + index as u64 };
    [(at(0, commands), true), (at(0, commands - 1), false), (at(1, commands), false), (at(1, commands + 9), false)]
}

#[tokio::test]
async fn a_prune_that_the_folder_lacks_is_carried_out_only_if_it_was_witnessed() {
    let (mut logged, log) = two_days().await;
    logged.push(order_to_prune(prunable(&log, Day(2)).remove(0)));
    for (witnessed, is_committed) in endings(logged.len()) {
        let log = restored(&logged, witnessed, &held()).await;
        assert_eq!(days_left(&log), [1, 2][usize::from(is_committed)..], "{witnessed:?}");
    }
}

#[tokio::test]
async fn a_later_hold_brings_back_nothing_that_was_deleted_from_the_copys_own_history_on_a_day_with_a_loss() {
    let (logged, mut log) = two_days().await;
    log.apply(order_to_prune(prunable(&log, Day(2)).remove(0))).unwrap();
    let (deleted, (witnessed, _)) = (log.legacy(0).orders.pruned.remove(0), endings(logged.len())[0]);
    for (name, left) in [(0, &[2][..]), (7, &[1, 2])] {
        let pruning = Pruning { forked: true, branches: [Branch { name, leaves: 64 }].into(), ..deleted.clone() };
        let log = restored(&logged, witnessed, &Orders { pruned: vec![pruning], ..held() }).await;
        assert_eq!(days_left(&log), left, "pruned in history {name}");
    }
}

#[tokio::test]
async fn a_release_that_the_folder_lacks_is_carried_out_only_if_it_was_witnessed_and_ends_no_hold_of_the_folders() {
    let change = |version, filter| Command::Hold { name: "case".into(), hold: Hold { version, filter } };
    let logged = [change(1, Some(story(1))), change(2, None)];
    for (witnessed, is_committed) in endings(logged.len()) {
        assert_eq!(standing(&restored(&logged, witnessed, &Orders::default()).await).is_empty(), is_committed);
        assert!(standing(&restored(&logged, witnessed, &held()).await).contains_key("case"));
    }
}

#[tokio::test]
async fn a_survivor_of_any_moment_is_restored_to_the_live_shards_holds_and_all_its_receipts_of_that_moment() {
    for seed in 0..std::env::var("SEEDS").map_or(3, |seeds| seeds.parse().unwrap()) {
        let (mut live, mut rng) = (new_log(Limits::FORMAT_1).await, StdRng::seed_from_u64(seed));
        let (mut logged, mut survivors, mut day) = (Vec::new(), Vec::new(), Day(2));
        for _ in 0..40 {
            day.0 += u16::from(rng.random_bool(0.4));
            let (name, context) = (rng.random_range(0..2).to_string(), context(rng.random_range(0..4), 0));
            let old = live.legacy(0).orders.holds.remove(&name).unwrap_or(Hold { version: 0, filter: None });
            let filter = old.filter.is_none().then(|| story(rng.random_range(0..4)));
            let is_placed = filter.is_some();
            let (command, may_fail) = match (rng.random_range(0..4), prunable(&live, day).pop()) {
                (0, _) => (Command::Hold { name, hold: Hold { version: old.version + 1, filter } }, !is_placed),
                (1, Some(doomed)) => (order_to_prune(doomed), true),
                _ => (append(&live, day, &[(context.clone(), run(&context, &mut rng))]), false),
            };
            // Its leader dies, and the next one drops it.
            if may_fail && rng.random_bool(0.3) {
                survivors.push(([&logged[..], &[command]].concat(), live.tree().size));
                continue;
            }
            live.apply(command.clone()).unwrap();
            logged.push(command);
            survivors.extend(rng.random_bool(0.1).then(|| (logged.clone(), live.tree().size)));
        }
        let (orders, witnessed) = (live.legacy(0).orders, EntryId { term: START + 1, index: START + 99 });
        for (logged, leaves) in survivors {
            let (log, mut kept) =
                (restored(&logged, witnessed, &orders).await, read(&live, &Filter::default(), live.tree()));
            kept.retain(|(leaf, ..)| *leaf < leaves);
            assert!(
                standing(&log) == live.state.holds && read(&log, &Filter::default(), log.tree()) == kept,
                "seed {seed}"
            );
        }
    }
}
