//! Links are cut and nodes die. Receipts must still be saved, and `alibi status` must name each cause.

mod anchors;
mod boots;
#[path = "../common/mod.rs"]
mod common;
mod disowning;
mod flood;
mod rebuilt;
mod sites;
mod suspends;
mod switch;

use std::fs;

use common::{BUREAU, DIRECTORY_PORTS, LOG_PORTS, Network, PLACE, VOLUNTEERS, echo_service, eventually};
use serde_json::Value;
use switch::start;

const PLANNER: u16 = 7200;
const LANDMARK: u16 = 7300;
const ENDPOINT: u16 = 7400;

fn status(network: &Network) -> Value {
    let ran = network.run(&["status", "--json"]);
    let status: Value = serde_json::from_str(&ran.out).unwrap();
    assert_eq!(ran.code, Some(i32::from(status["healthy"] == false)));
    status
}

/// Waits for a status whose problems all have one of these causes, and of which the first names that subject.
#[track_caller]
fn await_problem(network: &Network, causes: &[&str], subject: &str) -> Value {
    eventually(causes[0], || {
        let status = status(network);
        let mut problems = status["problems"].as_array().unwrap().iter();
        let is_expected = problems.clone().all(|problem| causes.contains(&problem["cause"].as_str().unwrap()));
        let is_it =
            |problem: &Value| problem["cause"] == causes[0] && problem["subject"].as_str().unwrap().contains(subject);
        if is_expected && problems.any(is_it) { Ok(status) } else { Err(status["problems"].to_string()) }
    })
}

/// The port of the leader of the directory, which is group 0, or of a shard.
fn leader(network: &Network, group: usize) -> u16 {
    let port = |status: Value| status["groups"][group]["leader"].as_str()?.rsplit(':').next()?.parse().ok();
    eventually("a leader", || port(status(network)).ok_or(()))
}

#[test]
fn a_log_leader_that_the_bureau_cannot_reach_still_saves() {
    let (network, switch) = start();
    let leader = leader(&network, 1);
    for (from, to) in [(ENDPOINT, leader), (leader, ENDPOINT)] {
        switch.heal();
        network.await_status("saves to 1 of 1 shards");
        switch.cut(&[from], &[to]);
        network.prove("ana", "harbour", "by way of a follower");
        let status = await_problem(&network, &["cut_off_from_bureau"], &format!("leader {}", network.address(leader)));
        assert_eq!(status["bureaus"][0]["saves_to"][0], 0);
    }
}

#[test]
fn a_log_leader_that_is_cut_off_from_the_directory_gives_up_the_lead_until_it_is_back() {
    let (mut network, switch) = start();
    let cut_off = leader(&network, 1);
    switch.cut(&DIRECTORY_PORTS, &[cut_off]);
    network.start_volunteer(VOLUNTEERS);
    eventually("a snapshot that it lacks", || {
        let listed = status(&network)["listing"]["volunteers"].take();
        if listed == VOLUNTEERS + 1 { Ok(()) } else { Err(listed) }
    });
    network.prove("ana", "harbour", "under a new snapshot");
    await_problem(&network, &["cut_off_from_directory"], &network.address(cut_off));

    let heir = leader(&network, 1);
    network.kill(&format!("log-{heir}"));
    network.prove("ana", "harbour", "after an election");
    assert!(![cut_off, heir].contains(&leader(&network, 1)));
}

#[test]
fn a_directory_leader_that_the_bureau_cannot_reach_still_enrols_reporters() {
    let (network, switch) = start();
    let leader = leader(&network, 0);
    switch.cut(&[ENDPOINT], &[leader]);
    network.join("ben");
    network.prove("ben", "harbour", "newly enrolled");
    await_problem(&network, &["cut_off_from_bureau"], &format!("directory leader {}", network.address(leader)));
}

#[test]
fn nodes_register_although_their_nearest_directory_replica_is_cut_off() {
    let (mut network, switch) = start();
    let leader = leader(&network, 0);
    let nearest = DIRECTORY_PORTS.into_iter().find(|port| *port != leader).unwrap();
    // Each replica's registry is on the next port.
    DIRECTORY_PORTS.into_iter().filter(|port| *port != nearest).for_each(|port| switch.delay(port + 1, 100));
    switch.cut(&[nearest], &DIRECTORY_PORTS);
    switch.cut(&DIRECTORY_PORTS, &[nearest]);
    network.start_volunteer(VOLUNTEERS);
    network.run(&["relay", "status", "--home", &format!("volunteer-{VOLUNTEERS}"), "--wait", "40"]).ok();
}

#[test]
fn a_leap_of_a_relays_date_begins_no_new_month() {
    let (mut network, switch) = start();
    network.kill("volunteer-0");
    network.spawn("volunteer-0", &["relay", "--home", "volunteer-0", "--monthly-gb", "1"]);
    let year = || {
        let record: toml::Table = fs::read_to_string(network.path("volunteer-0/data/month.toml")).ok()?.parse().ok()?;
        record["year"].as_integer().filter(|year| *year > 1970)
    };
    let before = eventually("its month", || year().ok_or(()));
    switch.step_date(7500, 1000);
    for _ in 0..2 {
        network.run(&["relay", "status", "--home", "volunteer-0", "--wait", "40"]).ok();
    }
    assert!(year().unwrap() <= before + 1);
}

#[test]
fn status_names_a_follower_that_is_cut_off_or_lagging_and_a_bureau_that_cannot_save() {
    let (network, switch) = start();
    let leader = leader(&network, 1);
    let follower = LOG_PORTS.into_iter().find(|port| *port != leader).unwrap();
    switch.cut(&[follower], &LOG_PORTS);
    await_problem(&network, &["cut_off_from_group"], &network.address(follower));

    switch.heal();
    network.await_status("All is well");
    fs::write(network.path(&format!("faults-{follower}")), "slow 5000").unwrap();
    await_problem(&network, &["lagging"], &network.address(follower));
    fs::write(network.path(&format!("faults-{follower}")), "").unwrap();

    switch.cut(&[ENDPOINT], &LOG_PORTS);
    await_problem(&network, &["cannot_save", "cut_off_from_bureau"], BUREAU);
}

#[test]
fn status_names_a_planner_that_cannot_read_the_directory() {
    let (network, switch) = start();
    switch.cut(&DIRECTORY_PORTS, &[PLANNER]);
    await_problem(&network, &["cut_off_from_directory"], &format!("planner {}", network.address(PLANNER)));
}

#[test]
fn status_names_a_planner_that_the_bureau_cannot_reach() {
    let (network, switch) = start();
    switch.cut(&[ENDPOINT], &[PLANNER]);
    await_problem(&network, &["cut_off_from_bureau"], &format!("planner {}", network.address(PLANNER)));
}

#[test]
fn status_names_an_instance_that_is_dead_or_out_of_place_and_a_shard_that_is_down() {
    let (mut network, _) = start();
    let (shard, second) = (network.address(7110), network.address(ENDPOINT + 1));
    let site = format!(
        "name = \"annex\"\naddress = \"{second}\"\nplace = \"{PLACE}\"\nservices.echo.address = \"{}\"",
        echo_service()
    );
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{shard}\"]]\n[[endpoint]]\nsteady = true\n{site}"))
        .unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("saves to 2 of 2 shards");

    network.run(&["admin", "resurvey", "annex", "45.76,4.84"]).ok();
    let status = await_problem(&network, &["place_unconfirmed"], "annex");
    assert_eq!([0, 1].map(|bureau| status["bureaus"][bureau]["carries_payload"] == true), [false, true]);

    network.kill(&format!("endpoint-{}", ENDPOINT + 1));
    network.kill("log-7110");
    // A stall can silence a sound replica too, and its group is listed first.
    let status = eventually("only the dead replica is down", || {
        let status = await_problem(&network, &["bureau_down", "group_down", "replica_down"], "annex");
        let down = status["problems"].as_array().unwrap().iter().filter(|it| it["cause"] == "replica_down").count();
        if down > 1 { Err(status) } else { Ok(status) }
    });
    assert_eq!(status["problems"][0]["message"], "it is down: none of its replicas answers");
    assert_eq!(status["bureaus"][1]["saves_to"], serde_json::json!([0]));

    // Trying the dead shard takes seconds, which must not add up when several people ask.
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| assert_eq!(self::status(&network)["bureaus"][1]["saves_to"], serde_json::json!([0])));
        }
    });
}

#[test]
fn longer_routes_and_a_dead_neighbour_stop_no_anchor_and_status_names_the_dead_one() {
    let (mut network, switch) = start();
    switch.delay(LANDMARK, 20);
    network.kill(&format!("relay-{LANDMARK}"));
    network.start_node(&format!("relay-{LANDMARK}"));
    eventually("its return", || {
        (network.log_of("relay-7300").matches("place is confirmed").count() == 2).then_some(()).ok_or(())
    });
    network.await_status("1 landmark");

    network.kill(&format!("relay-{LANDMARK}"));
    await_problem(&network, &["landmark_down"], "tower");
    network.kill(&format!("endpoint-{ENDPOINT}"));
    network.start_node(&format!("endpoint-{ENDPOINT}"));
    await_problem(&network, &["landmark_down"], "tower");
    assert_eq!(status(&network)["bureaus"][0]["carries_payload"], true);
}

/// The simulator's tests say how soon.
#[test]
fn a_new_command_passes_over_an_instance_that_is_cut_off_from_the_directory() {
    let (mut network, switch) = start();
    let (second, echo) = (network.address(ENDPOINT + 1), echo_service());
    let site =
        format!("name = \"paris\"\naddress = \"{second}\"\nplace = \"{PLACE}\"\nservices.echo.address = \"{echo}\"");
    fs::write(network.path("more.toml"), format!("[[endpoint]]\nsteady = true\n{site}")).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("2 endpoints");
    // Her key picks her instance, so among eight some have the one that is cut off.
    let reporters = Vec::from_iter((0..8).map(|number| format!("reporter-{number}")));
    for reporter in &reporters {
        network.join(reporter);
        network.prove(reporter, "harbour", "before");
    }
    switch.cut(&[ENDPOINT], &DIRECTORY_PORTS);
    switch.cut(&DIRECTORY_PORTS, &[ENDPOINT]);
    let send = |reporter: &String| drop(network.prove(reporter, "harbour", "after"));
    // Both before the instance has found out for itself, and after.
    std::thread::scope(|scope| {
        reporters.iter().for_each(|reporter| _ = scope.spawn(|| send(reporter)));
        // It goes by the age of its last read.
        std::thread::sleep(std::time::Duration::from_secs(7));
    });
    reporters.iter().for_each(send);
}
