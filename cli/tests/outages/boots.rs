//! A survey names one boot. A later one is listed with a proved disc, or not at all.

use std::fs;

use serde_json::Value;

use crate::common::{DIRECTORY_PORTS, Network, PLACE, echo_service, eventually};
use crate::switch::start;
use crate::{await_problem, status};

const ANCHORS: [&str; 3] = ["relay-7300", "endpoint-7400", "endpoint-7401"];

impl Network {
    /// Waits until all is well, and so many anchors have proved discs.
    #[track_caller]
    pub fn await_proved(&self, count: usize) {
        eventually("the proved discs", || {
            let status = status(self);
            let anchors = status["listing"]["anchors"].as_array().into_iter().flatten();
            let proved = anchors.filter(|anchor| anchor["proved_from"] != Value::Null).count();
            if status["healthy"] == true && proved == count { Ok(()) } else { Err(status) }
        });
    }

    /// Starts a copy of its home on another machine.
    fn clone_the_tower(&mut self, port: u16) {
        let name = format!("relay-{port}");
        let (home, clone) = (self.home_of("relay-7300"), self.home_of(&name));
        fs::create_dir(&clone).unwrap();
        for file in fs::read_dir(&home).unwrap().map(Result::unwrap).filter(|it| it.path().is_file()) {
            fs::copy(file.path(), clone.join(file.file_name())).unwrap();
        }
        let config = fs::read_to_string(home.join("node.toml")).unwrap();
        fs::write(clone.join("node.toml"), config.replace(":7300", &format!(":{port}"))).unwrap();
        self.boot(&name);
        eventually("its start", || self.log_of(&name).contains("place is confirmed").then_some(()).ok_or(()));
    }

    fn add_instance(&mut self) {
        let (address, echo) = (self.address(7401), echo_service());
        let site = format!("name = \"paris\"\naddress = \"{address}\"\nplace = \"{PLACE}\"\nsteady = true");
        fs::write(self.path("more.toml"), format!("[[endpoint]]\n{site}\nservices.echo.address = \"{echo}\"")).unwrap();
        let told = self.run(&["admin", "add", "more.toml"]).ok();
        self.start_listed(&told);
        self.await_status("2 endpoints");
    }
}

#[test]
fn a_rolling_reboot_needs_no_person_and_its_receipts_pass_their_audit() {
    let (mut network, _) = start();
    network.add_instance();
    for (rebooted, name) in (1..).zip(ANCHORS) {
        network.kill(name);
        network.boot(name);
        network.await_proved(rebooted);
        network.prove("ana", "harbour", name);
    }
    // Nothing is left of the surveyed boots, and restarts within a boot need nothing.
    ANCHORS.iter().for_each(|name| network.kill(name));
    ANCHORS.iter().for_each(|name| network.start_node(name));
    network.await_proved(3);
    network.add_editor("edna");
    network.run(&["audit", "--home", "edna"]).ok();

    let refusal = network.run(&["admin", "resurvey", "paris", "--steady", "true"]);
    let (keys, _) = refusal.err.split_once(&format!(" at {}", network.address(7401))).expect("it lists the machines");
    network.run(&["admin", "resurvey", keys.rsplit(' ').next().unwrap()]).ok();
    network.run(&["admin", "resurvey", "paris"]).fails(2, "your word is about one");
    network.await_proved(2);
    let (keys, _) = refusal.err.split_once(&format!(" at {}", network.address(7400))).unwrap();
    assert!(
        network
            .run(&["admin", "resurvey", keys.rsplit(' ').next().unwrap()])
            .ok()
            .contains("in the boot that is running")
    );
    network.await_proved(1);
}

#[test]
fn status_fails_once_a_proved_disc_has_kept_a_reporter_from_sending() {
    let (mut network, switch) = start();
    network.kill("endpoint-7400");
    // Its disc is then over 9,000 km wide.
    switch.delay(7400, 60);
    network.boot("endpoint-7400");
    eventually("she is refused", || {
        let ran = network.run(&["send", "--home", "ana", "--service", "echo", "--never", "IN", "hello"]);
        if ran.err.contains("has not been surveyed since a reboot") { Ok(()) } else { Err(ran) }
    });
    assert!(status(&network)["problems"].to_string().contains("resurvey"));
    network.run(&["status"]).fails(1, "too wide for some policies");
    network.run(&["admin", "resurvey", "paris"]).ok();
    network.await_proved(0);
}

#[test]
fn anchors_that_all_reboot_wait_for_the_operator_even_on_disks_that_were_never_started() {
    let (mut network, _) = start();
    for name in &ANCHORS[..2] {
        network.kill(name);
        fs::remove_dir_all(network.home_of(name).join("data")).unwrap();
    }
    network.run(&["admin", "resurvey", "tower"]).fails(1, "start it first");
    ANCHORS[..2].iter().for_each(|name| network.boot(name));
    for name in ["tower", "paris"] {
        let status = await_problem(&network, &["place_unconfirmed"], name);
        assert!(status["problems"].to_string().contains("resurvey"));
    }
    assert_ne!(network.send("ana", "harbour", "to a bureau that may be anywhere").code, Some(0));

    network.run(&["admin", "resurvey", "--all"]).ok();
    network.await_proved(0);
    network.prove("ana", "harbour", "hello");
}

#[test]
fn a_proved_disc_falls_when_its_root_is_no_longer_stated_steady() {
    let (mut network, _) = start();
    network.kill("endpoint-7400");
    network.boot("endpoint-7400");
    network.await_proved(1);
    // Neither word gives the bureau its old place.
    for steady in ["false", "true"] {
        assert!(!network.run(&["admin", "resurvey", "paris", "--steady", steady]).ok().contains("is within"));
    }
    network.await_proved(1);
    network.run(&["admin", "resurvey", "tower", "--steady", "false"]).ok();
    await_problem(&network, &["place_unconfirmed"], "paris");
    network.run(&["admin", "resurvey", "tower", PLACE, "--steady", "true"]).ok();
    network.await_proved(1);
}

#[test]
fn another_machine_at_an_anchors_address_gets_neither_its_steadiness_nor_its_place() {
    let (mut network, _) = start();
    let address = network.address(7400).to_string();
    network.kill("endpoint-7400");
    network.boot_another_machine("endpoint-7400");
    await_problem(&network, &["nobody_can_send"], "paris");
    for word in [&["paris"][..], &["--all"], &["paris", "--steady", "true"]] {
        network.run(&[&["admin", "resurvey"], word].concat()).fails(1, "a machine that you have not vouched for");
    }
    network.run(&["admin", "resurvey", "paris", PLACE, "--at", &address]).fails(0, "paris is not stated steady");
    assert_eq!(status(&network)["bureaus"][0]["carries_payload"], false);
    network.run(&["admin", "resurvey", "paris", "--steady", "true"]).ok();
    network.await_proved(0);
    network.prove("ana", "harbour", "hello");
}

#[test]
fn no_survey_is_recorded_while_two_machines_run_under_one_key() {
    let (mut network, _) = start();
    network.clone_the_tower(7301);
    network.run(&["admin", "resurvey", "tower"]).fails(1, "two machines run under the key of tower");

    network.kill("relay-7301");
    network.await_proved(0);
}

#[test]
fn a_clone_that_changes_its_address_does_not_hide_the_surveyed_machine() {
    let (mut network, switch) = start();
    // Or it might register again between the two.
    switch.cut(&Vec::from_iter(DIRECTORY_PORTS.iter().flat_map(|port| [*port, port + 1])), &[7300]);
    network.clone_the_tower(7301);
    network.kill("relay-7301");
    network.clone_the_tower(7302);
    network.run(&["admin", "resurvey", "tower"]).fails(1, "two machines run under the key of tower");
}

#[test]
fn a_survey_names_only_a_machine_at_an_address_that_the_operator_gave() {
    let (mut network, _) = start();
    let [surveyed, copy] = [7300, 7301].map(|port| network.address(port).to_string());
    network.kill("relay-7300");
    network.clone_the_tower(7301);
    // It runs on. The operator's folder would not have a copy's home.
    fs::remove_file(network.home_of("relay-7301").join("identity.key")).unwrap();
    for who in ["tower", "--all"] {
        network.run(&["admin", "resurvey", who]).fails(1, &format!("tower answers at {copy}, but not at {surveyed}"));
    }
    let (key, aside) = (network.home_of("relay-7300").join("identity.key"), network.path("aside"));
    fs::rename(&key, &aside).unwrap();
    network.run(&["admin", "resurvey", "tower"]).fails(1, "your folder has no address for it");
    fs::rename(&aside, &key).unwrap();
    network.await_proved(1);

    network.run(&["admin", "resurvey", "tower", "--at", &copy]).fails(0, &format!("is running at {copy}"));
    network.await_proved(0);
    network.run(&["admin", "resurvey", "tower"]).fails(0, &format!("is running at {copy}"));

    network.kill("relay-7301");
    network.start_node("relay-7300");
    network.await_proved(1);
    network.run(&["admin", "resurvey", "tower"]).fails(1, &format!("tower answers at {surveyed}, but not at {copy}"));
}
