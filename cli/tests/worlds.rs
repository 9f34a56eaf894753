//! A short, seeded version of each built-in world, run as real processes and on virtual time, and judged.

mod lab_run;
mod scratch;

use alibi_world::{Action, Client, Event, Node, Place, Policy, Which, World};
use lab_run::{Run, broken, run_honestly, simulate, small};

fn holds(name: &str, seed: u64, shown: &[&str]) {
    holds_in(name, &small(name, seed), shown);
}

/// Every promise must hold in both runs of a world. These counts, which show that its danger really arose, must be above
/// zero in the simulated one, where they do not depend on the machine.
fn holds_in(name: &str, world: &World, shown: &[&str]) {
    let simulated = simulate(world, "");
    assert_eq!(broken(&simulated), [""; 0]);
    let has = |run: &Run, pointer: &str| run.pointer(pointer).and_then(|count| count.as_u64()) > Some(0);
    for pointer in shown.iter().chain([&"/proved_saved"]) {
        assert!(has(&simulated, pointer), "{name} has no {pointer}");
    }
    // Real processes must meet the danger too, whatever they then prove.
    let real = run_honestly(world);
    for pointer in shown.iter().filter(|pointer| !pointer.contains("proved") && !pointer.contains("echo")) {
        assert!(has(&real, pointer), "{name} has no {pointer} on real processes");
    }
}

#[test]
fn fenwater() {
    // So small a world has no never-twice client with both a volunteer and a landmark near her, so it is given one.
    // The simulator's `fenwaters_own_never_twice_clients_prove` answers for the others.
    let (mut world, twice) = (small("fenwater", 7), Policy { never: Default::default(), never_twice: true });
    let near_both = Client::new("newark".into(), Place::new(40.74, -74.17), 0, twice);
    world.clients.push(Client { per_minute: 120.0, ..near_both });
    holds_in("fenwater", &world, &["/by_policy/never_once/proved_saved", "/by_policy/never_twice/proved_saved"]);
}

#[test]
fn fenwater_losing_leaders_and_relays_at_once() {
    holds("fenwater-hour", 7, &[]);
}

#[test]
fn surge() {
    holds("surge", 7, &["/story/offered"]);
}

#[test]
fn half_the_relays_hostile() {
    holds("hostile", 7, &["/detoured", "/echo_detoured", "/echo_proved"]);
}

#[test]
fn stuttering_landmarks_and_shifted_delay() {
    holds("stages", 7, &["/detoured", "/echo_detoured", "/echo_proved"]);
}

#[test]
fn routes_that_change_in_mid_flight() {
    holds("flicker", 7, &["/detoured"]);
}

#[test]
fn grazing_hijacks() {
    holds("graze", 7, &["/detoured"]);
}

#[test]
fn awkward_geography() {
    holds("awkward", 7, &["/detoured"]);
}

#[test]
fn churn_with_the_directory_cut_off() {
    holds("churn", 7, &["/refusal_reasons/NoLease"]);
}

#[test]
fn failing_replicas() {
    holds("replicas", 7, &[]);
}

#[test]
fn clients_on_old_disks_travelling_and_slewed() {
    holds("clients", 7, &["/detoured", "/echo_proved"]);
}

#[test]
fn a_directory_that_goes_back_in_time() {
    holds("rewind", 7, &[]);
}

/// A log that has restarted since remembers no snapshot but those that it stored.
#[test]
fn receipts_are_read_back_from_a_log_that_restarted_after_the_directory_went_back() {
    let mut world = small("rewind", 7);
    let (at_s, log) = (0.75 * world.settings.duration_s, Node::Log(Which::All));
    world.events.extend([Action::Kill(log), Action::Start(log)].map(|action| Event { at_s, action }));
    run_honestly(&world);
}

#[test]
fn a_world_drawn_from_a_seed() {
    holds("seeded", 7, &["/detoured"]);
}

/// The bureau reboots in Morocco, still surveyed at Paris. Its clients are busy enough to use even a brief listing, and
/// the judge objects to any receipt whose disc does not hold it.
fn moved_endpoint(added_ms: f64) -> World {
    let mut world = small("demo", 7);
    let busy = Client { per_minute: 1_200.0, max_unproved: Some(1_000), ..world.clients[0].clone() };
    let never = "CN".parse().unwrap();
    world.clients = (0..10).map(|number| Client { name: format!("c{number}"), ..busy.clone() }).collect();
    world.clients.iter_mut().for_each(|client| client.policy.never = never);
    let action = Action::Displace { node: Node::Endpoint(0), to: Place::new(31.6, -8.0), ms: added_ms };
    world.events = vec![Event { at_s: 2.0, action }];
    world
}

#[test]
fn a_moved_endpoint_proves_only_in_a_disc_that_holds_it() {
    holds_in("demo", &moved_endpoint(0.0), &["/proved_saved_by_second/7"]);
}

/// Its new disc is centred on Paris, and leaves only a few milliseconds to spare.
#[test]
fn a_moved_endpoint_proves_again_although_little_time_is_to_spare() {
    for seed in 0..16 {
        let mut world = moved_endpoint(0.0);
        world.settings.seed = seed;
        let report = simulate(&world, "");
        let [proved, offered] =
            ["proved_saved", "offered"].map(|it| report[format!("{it}_by_second")][7].as_u64().unwrap());
        assert!(broken(&report).is_empty() && 4 * proved > offered, "seed {seed}: {proved} of {offered}");
    }
}

/// With this delay no anchor answers it sooner than light would allow from Paris. Its new disc reaches China.
#[test]
fn delay_does_not_hide_a_moved_endpoint() {
    let world = moved_endpoint(15.0);
    let simulated = simulate(&world, "");
    assert_eq!(broken(&simulated), [""; 0]);
    assert!(simulated["refusal_reasons"]["UnsurveyedEndpoint"].as_u64() > Some(0), "it did not come back");
    for report in [simulated, run_honestly(&world)] {
        assert_eq!(report["proved_saved_by_second"][7], 0);
    }
}

/// The first wiped replica cannot catch up while it is cut off, so the second keeps its disk until it has.
#[test]
fn disk_faults_stay_within_a_minority() {
    let mut world = small("demo", 7);
    (world.settings.infrastructure.keep_majority, world.settings.duration_s) = (true, 14.0);
    let [first, second] = [0, 1].map(|number| Node::Log(Which::Number(number)));
    let actions = [
        (0.0, Action::Cut { node: first, from: None, one_way: false }),
        (0.0, Action::Wipe(first)),
        (2.0, Action::Wipe(second)),
        (3.0, Action::Heal { node: first, from: None }),
        (13.0, Action::Wipe(second)),
    ];
    world.events = actions.map(|(at_s, action)| Event { at_s, action }).into();
    assert_eq!(run_honestly(&world)["lab"]["disk_faults_skipped"], 1);
}
