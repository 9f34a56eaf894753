//! Finding a reporter's attempts at an item.

use alibi_records::receipts::{Attempts, Doubt, ItemMark, ItemTag};

use super::*;
use crate::attempts::Trace;
use crate::store::{Dictionaries, Search, items};

const ITEM: ItemTag = ItemTag([9; 16]);

/// Saves a session of one claim, on one day, and its count on the next.
fn attempt(log: &mut Log, client: u8, item: ItemTag, day: u16) {
    let (mut context, mut rng) = (context(client, 0), StdRng::seed_from_u64(day.into()));
    (context.session.item, context.session.nonce) = (Some(item), rng.random());
    let mut claim = run(&context, &mut rng);
    claim.body.claims_mut()[0].seq = 0;
    let count = Run { body: Body::Close { count: 1 }, ..claim.clone() };
    log.apply(append(log, Day(day), &[(context.clone(), claim)])).unwrap();
    let append = Append { day: Day(day + 1), contexts: vec![context], runs: vec![(count, Default::default())] };
    log.apply(Command::Append(append, Snapshots::default(), 1)).unwrap();
}

fn attempts(log: &Log, client: u8, item: ItemTag) -> Attempts {
    let (mark, mut trace) = (ItemMark::new(&PublicKey([client; 32]), item), Trace::default());
    for (segment, session) in items::find(&log.files, mark, 0).unwrap() {
        trace.follow(&log.view(Arc::default()), segment, [session].into()).unwrap();
    }
    trace.total()
}

#[tokio::test]
async fn only_her_own_attempts_at_the_item_count_with_or_without_an_index() {
    let mut log = new_log(SMALL).await;
    for (client, item, day) in [(1, ITEM, 1), (2, ITEM, 2), (1, ItemTag([8; 16]), 3), (1, ITEM, 4)] {
        attempt(&mut log, client, item, day);
    }
    for _ in 0..2 {
        let doubt = |sessions| (sessions == 0).then_some(Doubt::NoProof);
        let whole = |sessions| Attempts { sessions, proved: sessions, doubt: doubt(sessions), ..Attempts::default() };
        assert_eq!([1, 2, 3].map(|client| attempts(&log, client, ITEM)), [2, 1, 0].map(whole));
        add_indexes(&mut log, &mut StdRng::seed_from_u64(0));
    }
}

#[tokio::test]
async fn a_pruned_attempt_is_not_taken_for_none_and_casts_no_doubt_on_another_item() {
    let (mut log, other) = (new_log(SMALL).await, ItemTag([8; 16]));
    attempt(&mut log, 1, ITEM, 1);
    attempt(&mut log, 1, other, 10);
    prunable(&log, Day(5)).into_iter().for_each(|doomed| drop(log.apply(order_to_prune(doomed)).unwrap()));
    assert_eq!([ITEM, other].map(|item| attempts(&log, 1, item).is_partial), [true, false]);
}

#[tokio::test]
async fn a_question_about_a_growing_segment_reads_only_its_sessions_tiles_and_misses_no_record() {
    let (mut log, mut rng) = (new_log(Limits::FORMAT_1).await, StdRng::seed_from_u64(0));
    let (dictionaries, mut saved, mut views) = (Arc::<Dictionaries>::default(), Vec::new(), Vec::new());
    for _ in 0..40 {
        let clients = Vec::from_iter((0..rng.random_range(1..150)).map(|_| rng.random_range(0..250)));
        let runs = clients.iter().map(|client| context(*client, rng.random_range(0..3))).collect::<Vec<_>>();
        let runs = Vec::from_iter(runs.into_iter().map(|it| (it.clone(), run(&it, &mut rng))));
        log.apply(append(&log, Day(1), &runs)).unwrap();
        saved.extend(clients);
        views.push((log.view(dictionaries.clone()), saved.len()));
        // A reader may be behind those before it.
        for (view, count) in views.choose_multiple(&mut rng, 5) {
            let client = rng.random_range(0..250);
            let sessions = BTreeSet::from([context(client, 0).session.id()]);
            let leaves = Vec::from_iter((0..).zip(&saved[..*count]).filter(|(_, it)| **it == client).map(|it| it.0));
            let mut found = 0;
            view.follow(0, sessions.clone(), |_, _, _| found += 1).unwrap();
            assert_eq!(found, leaves.len());

            let search = Search::new(view.source(), &view.segments()[0], &dictionaries).unwrap();
            let tiles = search.taken(&Filter { sessions: Some(sessions), ..Filter::default() }).unwrap().tiles;
            let (known, hers) =
                (*count as u64 / TILE_LEAVES * TILE_LEAVES, leaves.iter().map(|it| it - it % TILE_LEAVES));
            let whole = |first: &u64| *first < known;
            assert_eq!(BTreeSet::from_iter(tiles.into_iter().filter(whole)), hers.filter(whole).collect());
        }
    }
}
