//! A shard whose disks all go back stops until it is restored, and no audit passes over what it lost.

use std::fs;

use crate::common::{BUREAU, DIRECTORY_PORTS, LOG_PORTS, Network, PLACE, WITNESS, eventually};
use crate::replaced::AUDIT;
use crate::switch;

pub const LOST: &str = "may have lost receipts";
const ENDPOINT: u16 = 7400;
const LYON: &str = "45.76,4.84";

impl Network {
    pub fn open_backup(&self, shard: &str) -> alibi_replica::Source {
        let operator = alibi_base::Home::new(self.path("alibi-network")).identity().unwrap();
        alibi_replica::Source::open(&self.path(shard), &[operator]).unwrap()
    }

    /// What a group's backup has of the files whose names start so.
    pub fn parts_of(&self, copy: &str, start: &str) -> Vec<std::path::PathBuf> {
        let parts = self.path(copy).join("files").read_dir().unwrap().map(Result::unwrap);
        parts.filter(|it| it.file_name().to_string_lossy().starts_with(start)).map(|it| it.path()).collect()
    }

    /// Restarts all of the first shard's replicas on copies of a backup, which is what an old disk would hold.
    pub fn put_shard_on(&mut self, backup: &str) {
        for name in self.stop("log") {
            let data = self.home_of(&name).join("data");
            fs::remove_dir_all(&data).unwrap();
            self.open_backup(backup).copy_to(&data).unwrap();
            self.start_node(&name);
        }
    }

    /// The first shard is on old disks, and gives `eve` no audit. The operator restores it from one of them.
    #[track_caller]
    pub fn own_up(&mut self) {
        self.run(&AUDIT).fails(1, "have the operator restore it");
        self.stop("log");
        self.restore(&[self.home_of("log-7100").to_str().unwrap()]);
    }

    /// Saves a receipt, backs up, and saves another once `between` has run.
    fn save_one_to_lose(&mut self, between: impl FnOnce()) {
        self.add_editor("eve");
        self.prove("ana", "harbour", "kept");
        self.run(&["admin", "backup", "backup"]).ok();
        between();
        self.prove("ana", "harbour", "lost");
    }

    #[track_caller]
    fn shows_the_loss(&mut self) {
        self.own_up();
        let (ran, receipts) = self.audit("harbour");
        ran.fails(1, LOST);
        assert_eq!(receipts, 1);
    }

    pub fn await_directory(&self) {
        eventually("the directory", || self.run(&["admin", "members"]).out.find("tower").ok_or(()));
    }
}

#[test]
fn an_audit_fails_after_all_of_a_shards_disks_go_back() {
    let mut network = Network::start();
    network.join("ana");
    network.save_one_to_lose(|| ());
    assert_eq!(network.audit("harbour").0.code, Some(0));

    network.put_shard_on("backup/log-0");
    eventually("status says so", || network.run(&["status", "--json"]).out.find("group_gone_back").ok_or(()));
    eventually("her refusal names the log", || {
        let ran = network.send("ana", "harbour", "refused");
        let named = ran.err.find("log").ok_or(ran.err.clone());
        ran.fails(1, "nothing was sent");
        named
    });
    network.shows_the_loss();

    // The second time, the record of the first loss goes too.
    network.put_shard_on("backup/log-0");
    network.shows_the_loss();
    network.await_status("receipts: 1 Proved");
    network.join("bo");
    (0..2).for_each(|_| drop(network.prove("bo", "harbour", "later")));
    network.audit("harbour").0.fails(1, LOST);
}

/// No disk but the witness's knows how far the shard had come, whatever becomes of the bureau.
fn the_directory_and_the_bureau_go_back_too(surveyed_at: Option<&str>) {
    let mut network = Network::start();
    network.join("ana");
    network.save_one_to_lose(|| ());
    network.kill("endpoint-7400");
    fs::remove_dir_all(network.home_of("endpoint-7400").join("data")).ok();
    network.stop("directory");
    network.put_shard_on("backup/log-0");
    network.restore(&["backup", "--group", "directory"]);
    network.await_directory();
    match surveyed_at {
        Some(place) => drop(network.run(&["admin", "resurvey", BUREAU, place]).ok()),
        None => network.start_node("endpoint-7400"),
    }
    network.shows_the_loss();
}

#[test]
fn an_audit_fails_after_a_shard_the_directory_and_every_endpoint_go_back() {
    the_directory_and_the_bureau_go_back_too(None);
}

#[test]
fn it_fails_though_the_bureau_is_down_and_was_surveyed_elsewhere() {
    the_directory_and_the_bureau_go_back_too(Some(LYON));
}

#[test]
fn it_fails_though_the_bureau_is_down_and_was_surveyed_again_at_its_own_place() {
    the_directory_and_the_bureau_go_back_too(Some(PLACE));
}

#[test]
fn an_audit_fails_after_a_loss_of_the_last_moments_receipt_which_neither_the_directory_nor_the_bureau_can_tell_of() {
    let (mut network, switch) = switch::start();
    network.save_one_to_lose(|| switch.cut(&LOG_PORTS, &DIRECTORY_PORTS));
    switch.cut(&[ENDPOINT], &LOG_PORTS);
    network.put_shard_on("backup/log-0");
    switch.heal();
    switch.cut(&[ENDPOINT], &LOG_PORTS);
    network.shows_the_loss();
}

#[test]
fn a_replica_that_lagged_vouches_for_no_others_that_went_back() {
    let (mut network, switch) = switch::start();
    let [lagging, others @ ..] = LOG_PORTS;
    network.save_one_to_lose(|| {
        switch.cut(&LOG_PORTS, &DIRECTORY_PORTS);
        switch.cut(&[lagging], &[others[0], others[1], ENDPOINT]);
        switch.cut(&others, &[lagging]);
    });
    network.kill("endpoint-7400");
    let names = others.map(|port| format!("log-{port}"));
    names.iter().for_each(|name| network.kill(name));
    switch.heal();
    for name in &names {
        let data = network.home_of(name).join("data");
        fs::remove_dir_all(&data).unwrap();
        network.open_backup("backup/log-0").copy_to(&data).unwrap();
        network.start_node(name);
    }
    network.shows_the_loss();
}

impl Network {
    /// Copies the disks of the nodes whose names start so, and returns their names.
    pub fn copy_disks(&mut self, names: &[&str]) -> Vec<String> {
        let names = Vec::from_iter(names.iter().flat_map(|name| self.stop(name)));
        for name in &names {
            self.copy(&self.home_of(name).join("data"), name);
            self.start_node(name);
        }
        self.await_status("log-0");
        names
    }

    /// Saves a receipt, copies the disks of the shard and of these witnesses, and saves another.
    fn save_one_after_copying(&mut self, witnesses: &[&str]) -> Vec<String> {
        self.prove("ana", "harbour", "kept");
        let names = self.copy_disks(&[&["log"], witnesses].concat());
        self.prove("ana", "harbour", "lost");
        names
    }
}

#[test]
fn the_bureau_is_heard_when_a_shard_goes_back_with_every_witness() {
    let mut network = Network::start();
    network.join("ana");
    let old = network.save_one_after_copying(&[WITNESS]);
    network.kill("endpoint-7400");
    network.roll_back(&old);
    network.start_node("endpoint-7400");
    eventually("status says so", || network.run(&["status", "--json"]).out.find("group_gone_back").ok_or(()));
    network.audit("harbour").0.fails(1, LOST);

    network.stop("log");
    network.restore(&[network.home_of("log-7100").to_str().unwrap()]);
    network.await_status("receipts: 1 Proved");
    network.audit("harbour").0.fails(1, LOST);
}

#[test]
fn an_audit_asks_the_bureau_that_cannot_reach_a_shard_which_went_back() {
    let (mut network, switch) = switch::start();
    let old = network.save_one_after_copying(&[WITNESS]);
    switch.cut(&[ENDPOINT], &LOG_PORTS);
    network.roll_back(&old);
    network.await_directory();
    network.audit("harbour").0.fails(1, LOST);
}

#[test]
fn the_fourth_witness_is_heard_when_a_shard_goes_back_with_three_and_the_bureau_is_gone() {
    let mut network = Network::start();
    network.grow_witnesses();
    network.join("ana");
    let old = network.save_one_after_copying(&[WITNESS, "witness-7911", "witness-7912"]);
    network.await_status("receipts: 2 Proved");
    ["endpoint-7400", "witness-7913"].iter().for_each(|name| network.kill(name));
    network.roll_back(&old);
    eventually("the shard goes on", || network.run(&["status"]).out.find("receipts: 1 Proved").ok_or(()));
    network.start_node("witness-7913");
    eventually("status says so", || network.run(&["status", "--json"]).out.find("group_gone_back").ok_or(()));
    network.add_editor("eve");
    // If that witness is among the quickest and has a later term, the shard stops as well.
    let ran = network.run(&AUDIT);
    let words = if ran.err.contains("lack receipts") { "restore it" } else { " lost " };
    ran.fails(1, words);
}

impl Network {
    fn start_and_catch_up(&mut self, name: &str) {
        let times = |network: &Self| network.log_of(name).matches("caught up").count();
        let before = times(self);
        self.start_node(name);
        eventually("it catches up", || (times(self) > before).then_some(()).ok_or(()));
    }
}

#[test]
fn a_bureau_that_is_down_holds_up_no_audit_of_a_new_shard_or_of_one_that_restarts_in_turn_or_all_at_once() {
    let (mut network, switch) = switch::start();
    network.add_editor("eve");
    network.prove("ana", "harbour", "hello");
    network.kill("endpoint-7400");

    // The second stops before the first has heard from it.
    network.kill("log-7100");
    switch.cut(&[7101], &[7100]);
    switch.cut(&DIRECTORY_PORTS, &[7101]);
    network.start_and_catch_up("log-7100");
    network.kill("log-7101");
    switch.heal();
    network.start_and_catch_up("log-7101");
    network.run(&AUDIT).ok();

    network.stop("log").iter().for_each(|name| network.start_node(name));
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.run(&AUDIT).ok();
}

#[test]
fn a_restore_lacks_no_hold_that_was_placed_after_its_copy_from_a_folder_that_is_lost() {
    let mut network = Network::start();
    network.run(&["retention", "hold", "first", "--story", "sued", "--unseen"]).ok();
    network.run(&["admin", "backup", "backup"]).ok();
    let orders = network.path("alibi-network/orders");
    let old_orders = fs::read(&orders).unwrap();
    network.run(&["retention", "hold", "second", "--story", "harbour", "--unseen"]).ok();
    network.stop("log");
    fs::write(&orders, old_orders).unwrap();
    network.restore(&["backup", "--group", "log-0"]);
    let shown = network.run(&["retention", "show"]).ok();
    assert!(shown.contains("first") && shown.contains("second") && !shown.contains("lost-holds"), "{shown}");
}

#[test]
fn a_damaged_copy_is_refused_before_the_shard_is_fenced() {
    let mut network = Network::start();
    network.join("ana");
    network.save_one_to_lose(|| ());
    let path = network.parts_of("backup/log-0", "0.runs").remove(0);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    let replicas = network.stop("log");
    assert_ne!(network.run(&["admin", "restore", "backup", "--group", "log-0"]).code, Some(0));
    replicas.iter().for_each(|name| network.start_node(name));
    assert!(network.run(&AUDIT).ok().contains("2 Proved"));
}
