//! Exhaustive searches of a model of the recovery rule, and of weaker rules that the search must reject.
//!
//! The deep ones: `cargo test --release -p alibi-replica --test recovery_model -- --ignored --nocapture`

mod model;
mod witnessed;

use std::collections::BTreeSet;

use model::{COMES_BACK, Group, KEEPS_COMMITTED, ONE_LEADER, Rejoining, State, Step};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, StateRecorder, UniformChooser};

const THREE: Group = Group {
    size: 3,
    asks: 2,
    asks_again: true,
    asks_at_one_moment: true,
    rejoining: Rejoining::NewEntry,
    waits_for_sync: true,
    candidates: 3,
    terms: 2,
    entries: 1,
    restarts: 2,
    held_messages: 0,
    backups: false,
    unsynced: false,
    instant_surveys: false,
};
const FIVE: Group = Group { size: 5, asks: 4, candidates: 2, restarts: 1, ..THREE };

fn search(group: Group) -> CheckerBuilder<Group> {
    let threads = std::thread::available_parallelism().unwrap().get().min(4);
    group.checker().threads(threads).symmetry_fn(State::sorted)
}

fn assert_holds(group: Group) {
    let checker = search(group).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(group: Group, property: &'static str) {
    let checker = search(group).finish_when(HasDiscoveries::AnyOf(BTreeSet::from([property]))).spawn_dfs().join();
    println!("{:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn three_replicas_lose_nothing_and_come_back() {
    assert_holds(THREE);
}

#[test]
#[ignore = "takes minutes"]
fn deep_five_replicas() {
    assert_holds(FIVE);
}

/// With an entry before the one by which a replica rejoins, or after it.
#[test]
#[ignore = "takes minutes"]
fn deep_five_replicas_and_more_entries() {
    assert_holds(Group { entries: 3, instant_surveys: true, ..FIVE });
    assert_holds(Group { entries: 2, restarts: 2, instant_surveys: true, ..FIVE });
}

#[test]
#[ignore = "may take hours"]
fn deep_five_replicas_and_two_restarts() {
    assert_holds(Group { restarts: 2, ..FIVE });
}

#[test]
#[ignore = "takes minutes"]
fn deep_five_replicas_and_three_restarts() {
    assert_holds(Group { restarts: 3, instant_surveys: true, ..FIVE });
}

/// Sorting may skip only states that are renumberings of others.
#[test]
fn a_sorted_search_meets_every_kind_of_state() {
    let kinds_met = |builder: CheckerBuilder<Group>| {
        let (recorder, states) = StateRecorder::new_with_accessor();
        builder.visitor(recorder).spawn_dfs().join();
        states().iter().map(State::least_renumbering).collect::<BTreeSet<_>>()
    };
    for group in
        [Group { candidates: 2, restarts: 1, ..THREE }, Group { terms: 1, restarts: 1, backups: true, ..THREE }]
    {
        assert!(kinds_met(group.checker()) == kinds_met(search(group)));
    }
}

/// Two disks are lost in turn, and the first crashes between.
const UNSYNCED: Group = Group { unsynced: true, restarts: 3, candidates: 2, instant_surveys: true, ..THREE };

#[test]
fn entries_that_are_not_yet_synced_lose_nothing() {
    assert_holds(UNSYNCED);
}

#[test]
fn catching_up_in_memory_alone_is_unsafe() {
    use Step::*;
    let two_hold_it = [Stand(0), Stand(1), Send(0, 2), Win(0), Send(0, 2), Commit(0)];
    let both_lose_it = [Lose(2, 0), AskAll(2), Hear(0, 2), Lose(0, 0), Restart(2), AskAll(0), AskAll(2)];
    let steps = [&two_hold_it[..], &both_lose_it, &[Stand(1), Send(1, 2), Win(1), Send(1, 2), Commit(1)]].concat();
    assert!(Group { waits_for_sync: false, ..UNSYNCED }.loses_by(&steps));
    assert!(!UNSYNCED.loses_by(&steps));
    assert_breaks(Group { waits_for_sync: false, ..UNSYNCED }, KEEPS_COMMITTED);
}

#[test]
#[ignore = "takes minutes"]
fn deep_unsynced_entries() {
    assert_holds(Group { unsynced: true, restarts: 3, ..THREE });
}

#[test]
fn asking_nobody_is_unsafe() {
    assert_breaks(Group { asks: 0, ..THREE }, KEEPS_COMMITTED);
}

#[test]
fn asking_only_a_majority_is_unsafe() {
    assert_breaks(Group { asks: 1, ..THREE }, KEEPS_COMMITTED);
    assert_breaks(Group { asks: 1, ..THREE }, ONE_LEADER);
}

#[test]
#[ignore = "takes minutes"]
fn deep_asking_three_of_four_others_is_unsafe() {
    assert_breaks(Group { asks: 3, rejoining: Rejoining::Never, ..FIVE }, KEEPS_COMMITTED);
}

/// The search of five replicas and two restarts takes minutes to find such a schedule.
#[test]
fn answers_from_different_moments_are_unsafe() {
    use Step::*;
    let a_vote_is_forgotten = [Stand(0), Stand(0), Send(0, 2), Lose(2, 0)];
    let an_older_term_begins = [Stand(1), Send(1, 3), Send(1, 4), Win(1), Send(1, 3), Ask(2, 1), Ask(2, 3), Ask(2, 4)];
    let the_vote_is_used = [Send(0, 4), Win(0), Send(0, 3), Send(0, 4), Commit(0), Lose(0, 0)];
    let the_older_term_commits = [Ask(2, 0), Send(1, 2), Commit(1)];
    let steps = [&a_vote_is_forgotten[..], &an_older_term_begins, &the_vote_is_used, &the_older_term_commits].concat();
    assert!(Group { asks_at_one_moment: false, ..FIVE }.loses_by(&steps));
    assert!(!FIVE.loses_by(&steps));
}

/// Replica 0 leads term 1, and all hold its entry.
const SETTLED: &[Step] = {
    use Step::*;
    &[Stand(0), Send(0, 1), Send(0, 2), Win(0), Send(0, 1), Send(0, 2), Send(0, 3), Send(0, 4), Commit(0)]
};

#[test]
fn with_one_of_five_dead_two_more_lose_their_disks_in_turn_and_the_group_goes_on() {
    use Step::*;
    let in_turn =
        |at, other| [Lose(at, 0), Mark(at, 0), Send(0, other), Send(0, 3), Commit(0), Rejoin(at), Send(0, at)];
    let without_the_third = [Propose(0), Send(0, 1), Send(0, 2), Commit(0)];
    let steps = [SETTLED, &in_turn(1, 2), &in_turn(2, 1), &without_the_third].concat();
    assert_eq!(FIVE.commits_by(&steps), Some(4));
}

/// Replicas 0 and 1 never stop, and only the disk of 2 is lost. The two that seem down are merely cut off from them.
#[test]
fn with_two_of_five_silent_the_word_of_the_two_that_kept_running_is_not_enough() {
    use Step::*;
    let the_others_commit = [Stand(3), Send(3, 2), Send(3, 4), Win(3), Send(3, 2), Send(3, 4), Commit(3)];
    let the_old_leader_goes_on = [Lose(2, 1), Ask(2, 0), Ask(2, 1), Propose(0), Send(0, 1), Send(0, 2), Commit(0)];
    let steps = [SETTLED, &the_others_commit, &the_old_leader_goes_on].concat();
    assert!(Group { asks: 2, ..FIVE }.loses_by(&steps));
    assert!(!FIVE.loses_by(&steps));
}

#[test]
fn rejoining_before_the_entry_is_committed_is_unsafe() {
    assert_breaks(Group { rejoining: Rejoining::Uncommitted, ..THREE }, KEEPS_COMMITTED);
}

/// The replica that seems dead is a candidate, and holds the forgotten vote.
#[test]
fn rejoining_by_a_confirmed_read_is_unsafe() {
    assert_breaks(
        Group { rejoining: Rejoining::ConfirmedRead, entries: 2, instant_surveys: true, ..FIVE },
        KEEPS_COMMITTED,
    );
}

#[test]
fn a_group_that_never_asks_again_can_stay_down() {
    assert_breaks(Group { asks_again: false, terms: 1, restarts: 3, ..THREE }, COMES_BACK);
}

#[test]
#[ignore = "takes minutes"]
fn deep_terms() {
    assert_holds(Group { terms: 3, entries: 2, ..THREE });
}

#[test]
#[ignore = "may take hours"]
fn deep_power_loss() {
    assert_holds(Group { entries: 2, restarts: 4, ..THREE });
}

#[test]
#[ignore = "takes minutes"]
fn deep_late_messages_and_rollbacks() {
    assert_holds(Group { held_messages: 1, backups: true, ..THREE });
}

/// Too many states for an exhaustive search, so this one walks at random.
#[test]
#[ignore = "takes minutes"]
fn deep_two_of_five_disks_lost() {
    let group = Group { candidates: 5, terms: 6, entries: 3, restarts: 5, held_messages: 2, backups: true, ..FIVE };
    let checker = group.checker().target_state_count(20_000_000).spawn_simulation(1, UniformChooser).join();
    println!("{} steps", checker.state_count());
    checker.assert_properties();
}
