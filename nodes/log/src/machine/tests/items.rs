//! Finding a reporter's attempts at an item.

use alibi_records::receipts::{Attempts, Doubt, ItemMark, ItemTag};

use super::*;
use crate::attempts::Trace;
use crate::store::items;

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
