use alibi_records::receipts::Day;
use alibi_records::roster::Role;
use alibi_records::witness::{EntryId, Register};
use alibi_replica::Machine;

use super::*;
use crate::Order;
use crate::joinings::Joinings;

#[test]
fn a_joining_that_no_longer_fits_in_the_head_is_owed_as_an_order_is() {
    let (folder, first) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
    let source = &folder.path().join("source");
    alibi_replica::create(source, &[Peer { key: first, address: ([192, 0, 2, 1], 1).into() }]).unwrap();
    let lacks = |joinings: &Joinings, joined: &[u64]| {
        let seen = &Seen { joinings: joined.into(), ..Seen::default() };
        let legacy = Legacy { joinings: joinings.clone(), ..Legacy::default() };
        Restoring { legacy, ..Restoring::new(source, &[], seen, &Held::default()).unwrap() }.lacks_orders()
    };
    let (mut joinings, other) = (Joinings::default(), PublicKey([2; 32]));
    joinings.note(&first, &first);
    (1..crate::joinings::MOST).for_each(|_| joinings.note(&other, &other));
    assert!(!lacks(&joinings, &[]));
    joinings.note(&other, &other);
    assert!(lacks(&joinings, &[]) && !lacks(&joinings, &[Ledger::id_of_joining(&first)]));
}

#[tokio::test]
async fn an_order_that_is_given_up_is_still_owed_from_the_first_entry_on() {
    let folder = tempfile::tempdir().unwrap();
    let (source, data) = (&folder.path().join("source"), folder.path().join("data"));
    let replicas = [Peer { key: PublicKey([1; 32]), address: ([192, 0, 2, 1], 1).into() }];
    alibi_replica::create(source, &replicas).unwrap();
    let legacy = Legacy { last_order: Some(7), ..Legacy::default() };
    let seen = Seen::default();
    let restoring = Restoring { legacy, ..Restoring::new(source, &[], &seen, &Held::default()).unwrap() };
    restoring.fill(&data, &replicas, Epoch::after(Epoch::default()), 1000).await.unwrap();
    assert_eq!(alibi_replica::replay::<State>(&data, &()).unwrap().last_order, Some(7));
}

/// The term of a survivor's commands, and the index before the first.
const START: u64 = 1 << 30;
const KEY: PublicKey = PublicKey([7; 32]);

/// Gives the one key this role, or revokes it.
fn order(id: u64, role: Option<Role>) -> Command {
    let removed = Vec::from_iter(role.is_none().then_some(KEY));
    let enrolled = Vec::from_iter(role.map(|role| Member { key: KEY, name: "it".into(), role }));
    Command::Order(Order { id, turn: None, enrolled, removed }, Vec::new())
}

fn landmark(steady: bool) -> Option<Role> {
    Some(Role::Landmark { surveyed: alibi_proof::Disc::new("48.9,2.4".parse().unwrap(), 1000), steady })
}

/// Restores from a copy that has `logged` some orders. The directory ended in that epoch, under a later leader, with
/// those that are `confirmed`, and the operator saw them.
async fn restored(logged: &[Command], epoch: u64, confirmed: Vec<Command>) -> State {
    let (mut live, folder) = crate::state::tests::blank();
    confirmed.into_iter().for_each(|command| drop(live.apply(command).unwrap()));
    let (source, data) = (folder.path().join("source"), folder.path().join("data"));
    let replicas = [Peer { key: PublicKey([1; 32]), address: ([192, 0, 2, 1], 1).into() }];
    let empty = Source::read(folder.path()).unwrap();
    alibi_replica::restore(&empty, &source, &replicas, Epoch(0), START, logged).await.unwrap();
    let committed = Some(EntryId { term: START + 1, index: START + 100 });
    let last =
        Register { epoch: Epoch(epoch), voters: replicas.into(), next: Vec::new(), committed, head: live.head() };
    let register = Held { epoch: Epoch(9), before: vec![last], ..Held::default() };
    let seen = Seen { former_nodes: live.listing.revoked().clone(), ..Seen::of(&live.view, live.ledger.done.clone()) };
    let seen = seen.with(live.reporters.table());
    Restoring::new(&source, &[], &seen, &register).unwrap().fill(&data, &replicas, Epoch(9), 2 * START).await.unwrap();
    alibi_replica::replay(&data, &()).unwrap()
}

#[tokio::test]
async fn an_order_that_a_later_leader_dropped_is_never_carried_out() {
    for dropped in [landmark(true), None] {
        for later in [None, Some(Role::Disowned { from: Day(1) })] {
            let confirmed = [order(1, landmark(false))].into_iter().chain(later.clone().map(|it| order(3, Some(it))));
            let state = restored(&[order(1, landmark(false)), order(2, dropped.clone())], 0, confirmed.collect()).await;
            assert_eq!(state.member(&KEY).map(|member| member.role), later.or(landmark(false)));
        }
    }
}

#[tokio::test]
async fn orders_that_were_given_up_undo_none_that_were_given_since() {
    let of_sport = Some(Role::auditor(Some(vec!["sport".into()])));
    for (first, lost, later) in [
        (landmark(true), landmark(true), Some(Role::Disowned { from: Day(1) })),
        (of_sport.clone(), Some(Role::auditor(None)), of_sport),
        (Some(Role::Banned), None, Some(Role::Banned)),
    ] {
        let logged = [order(1, first.clone()), order(2, lost)];
        let state = restored(&logged, 1, vec![order(1, first), order(3, later.clone())]).await;
        assert_eq!(state.member(&KEY).map(|member| member.role), later);
    }
}

#[tokio::test]
async fn a_node_that_came_and_went_since_the_copy_stays_revoked() {
    assert!(restored(&[], 0, vec![order(1, landmark(true)), order(2, None)]).await.listing.is_revoked(&KEY));
}

fn empty_order(id: u64) -> Command {
    Command::Order(Order { id, turn: None, enrolled: Vec::new(), removed: Vec::new() }, Vec::new())
}

#[tokio::test]
async fn an_invitation_that_either_side_of_a_fork_has_spent_stays_spent() {
    let logged = [order(1, Some(Role::Invitation)), Command::Join { invitation: KEY, client: PublicKey([8; 32]) }];
    let state = restored(&logged, 1, vec![order(1, Some(Role::Invitation)), empty_order(3)]).await;
    assert_eq!(state.member(&KEY), None);
}

#[tokio::test]
async fn a_replica_that_a_lost_order_added_is_listed_again_unless_she_has_removed_it() {
    let replica = Some(Role::Log { shard: 0, address: ([192, 0, 2, 1], 1).into(), full: false, started: true });
    let logged = [order(1, replica.clone())];
    assert!(restored(&logged, 1, vec![empty_order(2)]).await.member(&KEY).is_some());
    assert!(restored(&logged, 1, vec![order(2, replica), order(3, None)]).await.member(&KEY).is_none());
}

#[tokio::test]
async fn lost_orders_count_although_they_came_to_the_copy_through_a_restore() {
    let recalled = |first, role: Option<Role>| {
        let members = Vec::from_iter(role.map(|role| Member { key: KEY, name: "it".into(), role }));
        let part = RosterPart { position: 9, part: KEY.0[0] % PARTS, members, unlisted: Vec::new() };
        [order(1, first), Command::RecallOrders(vec![1, 2]), Command::Recall(part), Command::ReleasedLeap(100)]
    };
    for lost in [Some(Role::Disowned { from: Day(1) }), None] {
        let state =
            restored(&recalled(landmark(true), lost.clone()), 1, vec![order(1, landmark(true)), empty_order(3)]).await;
        assert_eq!((state.member(&KEY).map(|member| member.role), state.is_closed), (lost, false));
    }
    let editor = Some(Role::auditor(None));
    assert!(restored(&recalled(editor.clone(), None), 1, vec![order(1, editor), empty_order(3)]).await.is_closed);
}
