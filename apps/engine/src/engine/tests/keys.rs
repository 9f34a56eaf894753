//! Following a change of the directory's key.

use std::time::Duration;

use alibi_base::Identity;
use alibi_records::Network;
use alibi_records::roster::Member;
use alibi_records::succession::NewKeys;

use super::bureau::{other_key, snapshot_key};
use super::sim::Sim;
use crate::{DriverState, Refusal};

/// Its bureau has the succession, and signs with the new key once it `forges_heads`.
fn before_a_change(seed: u64) -> Sim {
    let (mut sim, [old, new]) = (Sim::new(seed, |_| {}), [202, 203].map(|it| Identity::from_seed([it; 32])));
    let (name, log_keys, directory, witnesses, retired) = Default::default();
    let (operator_keys, snapshot_keys) = (vec![old.public()], vec![snapshot_key().public()]);
    let file = Network { format: 1, name, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired };
    sim.shared.heads = DriverState::new(&file, sim.shared.random.clone()).heads;
    let keys = NewKeys { directory: other_key().public(), log: new.public(), last_day: Default::default() };
    sim.bureau.successions.extend(Member::successor(&old, new.public(), keys).as_succession());
    sim
}

#[test]
fn a_change_of_keys_costs_a_new_client_a_few_round_trips_and_no_wait_for_a_lost_plan() {
    for seed in 0..8 {
        let [usual, changed] = [false, true].map(|has_changed| {
            let mut sim = before_a_change(seed);
            let start = sim.now;
            sim.bureau.forges_heads = has_changed;
            let tag = sim.offer();
            while sim.history().get(&tag).is_none_or(|trip| trip.saved.is_none() && trip.refused.is_none()) {
                sim.run(Duration::from_millis(10));
            }
            assert!(sim.history()[&tag].is_proved());
            sim.now.at_least_since(start)
        });
        assert!(changed < usual + 4 * super::RTT, "{changed:?} against {usual:?}");
    }
}

#[test]
fn a_running_client_follows_a_change_of_keys_and_then_takes_no_later_snapshot_from_the_retired_one() {
    let mut sim = before_a_change(1);
    assert!(sim.try_one().is_proved());
    (sim.bureau.forges_heads, sim.bureau.snapshot) = (true, sim.bureau.snapshot + 1);
    sim.load(60, 1.0);
    sim.run_s(2);
    assert!(sim.history().values().all(|trip| trip.is_proved()));
    (sim.bureau.forges_heads, sim.bureau.snapshot) = (false, sim.bureau.snapshot + 1);
    sim.run_s(31);
    assert_eq!(sim.try_one().refused, Some(Refusal::UnknownSigner));
}

/// Her relays know of the change. The former operator still has a bureau's host, and a copy of the old key.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_one_who_has_not_connected_since_a_change_of_keys_believes_no_former_operator() {
    let mut sim = before_a_change(1);
    sim.bureau.forges_heads = true;
    let (head, anchors) = sim.bureau.head(sim.bureau.snapshot);
    let sign = alibi_protocol::signpost::bureau_sign(head, sim.bureau.successions.pop(), &anchors, 0).unwrap();
    sim.signs = (0..super::RELAYS).map(|relay| (relay, sign.clone())).collect();
    sim.bureau.forges_heads = false;
    assert!(!sim.try_one().is_proved(), "a known issue");
}
