//! The folder knows of every order, so that neither old disks nor a restore take one back.

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::FOLDER;
use crate::common::{ANCHORS, DIRECTORY_PORTS, LOG_PORTS, Network, Ran, VOLUNTEERS, eventually};

impl Network {
    /// Does something, and then puts the directory's replicas on their disks from before. Returns their names.
    fn go_back_to_before(&mut self, lost: impl FnOnce(&mut Self)) -> [String; 3] {
        let replicas = DIRECTORY_PORTS.map(|port| format!("directory-{port}"));
        replicas.iter().for_each(|name| self.kill(name));
        for name in &replicas {
            let (data, old) = (self.home_of(name).join("data"), self.path(name));
            assert!(Command::new("cp").arg("-r").args([data, old]).status().unwrap().success());
            self.start_node(name);
        }
        lost(self);
        replicas.iter().for_each(|name| self.kill(name));
        for name in &replicas {
            let data = self.home_of(name).join("data");
            fs::remove_dir_all(&data).and_then(|()| fs::rename(self.path(name), &data)).unwrap();
            self.start_node(name);
        }
        replicas
    }

    fn add_shard_of_one(&self, port: u16) -> Ran {
        fs::write(self.path("more.toml"), format!("log_shards = [[\"{}\"]]", self.address(port))).unwrap();
        self.say("admin add more.toml")
    }

    fn restore(&mut self, replicas: &[String], source: &str) {
        replicas.iter().for_each(|name| self.kill(name));
        let told = self.say(&format!("admin restore {source}")).ok();
        self.start_listed(&told);
    }

    /// Restores the directory from `backup`, with a folder that has lost the orders since.
    fn forget_orders(&mut self) {
        self.restore(
            &DIRECTORY_PORTS.map(|port| format!("directory-{port}")),
            "backup --group directory --give-up-lost-orders",
        );
        self.confirm_members();
        self.survey(&ANCHORS);
    }

    fn await_gone_back(&self, home: &str) {
        let status = format!("status --json --home {home}");
        eventually("the old disks are noticed", || self.say(&status).out.find("group_gone_back").ok_or(()));
    }
}

#[test]
fn old_disks_cannot_count_past_a_revocation_and_no_folder_that_lacks_it_restores_them() {
    let mut network = Network::start();
    ["eve", "fay"].iter().for_each(|name| network.add_editor(name));
    let older_folder = network.copy_folder();
    let replicas = network.go_back_to_before(|network| drop(network.say("admin revoke eve").ok()));
    network.say(&format!("admin revoke fay --home {older_folder}")).fails(1, "cannot read the directory");
    network.await_gone_back(FOLDER);
    let source = network.home_of(&replicas[0]).display().to_string();
    replicas.iter().for_each(|name| network.kill(name));
    network.say(&format!("admin restore {source} --home {older_folder}")).fails(2, "the witnesses know of orders");
    network.restore(&[], &source);
    eventually("the directory is back", || network.say("admin members").out.find("tower").ok_or(()));
    assert_eq!([network.called("eve").len(), network.called("fay").len()], [0, 1]);
}

#[test]
fn a_folder_that_saw_a_lost_snapshot_accepts_the_restored_directory() {
    let mut network = Network::start();
    let older_folder = network.copy_folder();
    let replicas = network.go_back_to_before(|network| {
        network.start_volunteer(VOLUNTEERS);
        network.await_status("7 volunteer relays");
    });
    network.await_gone_back(older_folder);
    network.restore(&replicas, network.home_of(&replicas[0]).to_str().unwrap());
    eventually("the directory is back", || network.say("admin members").out.find("tower").ok_or(()));
    network.say(&format!("admin members --home {older_folder}")).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pruning_that_nobody_heard_of_stands_and_a_later_hold_does_not_undo_it() {
    prune_hold_and_restore(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pruning_stands_through_restores_that_name_no_group() {
    prune_hold_and_restore(false).await;
}

async fn prune_hold_and_restore(names_groups: bool) {
    let mut network = Network::start();
    let invitation = network.invite("bo");
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    network.say("admin backup backup").ok();
    let session = alibi_operator::Session::open(alibi_operator::Folder::open(&network.path(FOLDER)).unwrap()).unwrap();
    session.retention().await.unwrap().prune(Day(Day::of(SystemTime::now()).0 + 1), None, |_| ()).await.unwrap();
    network.run(&["join", &invitation, "--home", "bo"]).ok();
    assert!(network.say("retention hold later --story harbour --unseen").ok().contains("no receipts"));

    let [log, directory] = [("log", LOG_PORTS), ("directory", DIRECTORY_PORTS)]
        .map(|(program, ports)| ports.map(|port| format!("{program}-{port}")));
    if names_groups {
        let groups = "--group directory --group log-0";
        [log, directory].concat().iter().for_each(|name| network.kill(name));
        network.say("admin restore backup").fails(2, groups);
        let told = network.say(&format!("admin restore backup {groups}")).ok();
        network.start_listed(&told);
    } else {
        // A log replica with no disk answers only once the directory has told it its address.
        network.restore(&directory, "backup");
        for name in &log {
            network.kill(name);
            let (home, host) = (network.home_of(name), network.path(name));
            fs::remove_dir_all(home.join("data")).unwrap();
            assert!(Command::new("cp").arg("-r").args([home, host]).status().unwrap().success());
            network.spawn(name, &["log", "--home", name]);
        }
        let told = eventually("all have said that they are empty", || {
            let ran = network.say("admin restore backup");
            if ran.code == Some(0) { Ok(ran.out) } else { Err(ran) }
        });
        assert!(told.contains("directory is left alone"), "{told}");
        log.iter().for_each(|name| network.kill(name));
        network.start_listed(&told);
    }
    // They are hidden from the first read on, and deleted in the background.
    network.add_editor("eve");
    network.say("audit --home eve --story harbour").fails(1, "no receipts at all");
    eventually("the pruned receipts are deleted", || {
        let shown = network.say("retention show").ok();
        if shown.contains("no receipts") { Ok(()) } else { Err(shown) }
    });
    assert!(network.called("bo")[0].ends_with("reporter"));
}

#[test]
fn a_damaged_record_is_named_and_stops_no_other_check() {
    let network = Network::start();
    let path = network.path(FOLDER).join("orders");
    let mut bytes = fs::read(&path).unwrap();
    let name = bytes.windows(5).position(|word| word == b"tower").unwrap();
    bytes[name] ^= 1;
    fs::write(&path, &bytes).unwrap();
    network.say("admin members").fails(2, "orders: is damaged");
    let status = network.say("status --json");
    assert!(status.out.contains("log-0") && !status.out.contains("directory_unread"), "{status:?}");
    status.fails(1, "folder_unusable");
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[test]
fn a_replica_that_a_restored_directory_and_an_old_folder_have_forgotten_can_be_removed() {
    let mut network = Network::start();
    network.say("admin backup backup").ok();
    let orders = network.path(FOLDER).join("orders");
    let old_orders = fs::read(&orders).unwrap();
    let [dead, forgotten] = [7102, 7112].map(|port| network.address(port));
    network.kill("log-7102");
    let replace = format!("admin replace-replica {dead} --new {forgotten} --wait-s");
    network.say(&format!("{replace} 0")).fails(1, "has not caught up");
    network.start_node("log-7112");
    network.say(&format!("{replace} 60")).ok();

    ["log-7100", "log-7101", "log-7112"].iter().for_each(|name| network.kill(name));
    fs::write(&orders, old_orders).unwrap();
    network.forget_orders();
    ["log-7100", "log-7101"].iter().for_each(|name| network.start_node(name));
    let both_serve = || ["log-7100", "log-7101"].map(|name| network.log_of(name).matches("serving").count()) == [2, 2];
    eventually("the others wait for it", || both_serve().then_some(()).ok_or(()));
    assert!(network.say(&format!("admin remove-replica {forgotten} --force")).ok().contains("now has 2 replicas"));
    network.say(&format!("admin remove-replica {dead}")).ok();
    assert!(!network.await_status("log-0").contains(&forgotten));
}

#[test]
fn removing_a_replica_that_was_rebuilt_in_place_since_the_backups_removes_both_its_keys() {
    let mut network = Network::start();
    network.say("admin backup backup").ok();
    let orders = network.path(FOLDER).join("orders");
    let old_orders = fs::read(&orders).unwrap();
    let rebuilt = network.address(7102);
    network.kill("log-7102");
    let replace = format!("admin replace-replica {rebuilt} --new {rebuilt} --wait-s");
    network.say(&format!("{replace} 0")).fails(1, "has not caught up");
    network.start_node("log-7102");
    network.say(&format!("{replace} 60")).ok();

    ["log-7100", "log-7101", "log-7102"].iter().for_each(|name| network.kill(name));
    fs::write(&orders, old_orders).unwrap();
    network.forget_orders();
    ["log-7100", "log-7101"].iter().for_each(|name| network.start_node(name));
    let both_serve = || ["log-7100", "log-7101"].map(|name| network.log_of(name).matches("serving").count()) == [2, 2];
    eventually("the others wait for it", || both_serve().then_some(()).ok_or(()));
    network.say(&format!("admin remove-replica {rebuilt} --force")).ok();
    assert!(!network.await_status("log-0").contains(&rebuilt));
}

#[test]
fn a_forgotten_shard_keeps_its_addresses_though_the_one_before_it_never_started() {
    let mut network = Network::start();
    network.say("admin backup backup").ok();
    let orders = network.path(FOLDER).join("orders");
    let old_orders = fs::read(&orders).unwrap();
    network.add_shard_of_one(7120).ok();
    let told = network.add_shard_of_one(7130).ok();
    network.start_listed(&told);
    let await_saving = |network: &Network| {
        eventually("the bureau saves to it", || network.say("status").out.find("saves to 2 of 3 shards").ok_or(()))
    };
    await_saving(&network);
    // A replica that starts now is sure to read that the shard has started.
    network.kill("log-7102");
    network.start_node("log-7102");
    eventually("it is back", || (network.log_of("log-7102").matches("serving").count() == 2).then_some(()).ok_or(()));

    fs::write(&orders, old_orders).unwrap();
    network.forget_orders();
    let first = "add a new log-1 at other addresses";
    eventually("status names the shard", || network.say("status").out.find(first).ok_or(()));
    network.say("admin backup later").fails(1, "cannot back up log-2");
    network.add_shard_of_one(7130).fails(2, first);
    network.add_shard_of_one(7140).ok();
    assert!(!network.add_shard_of_one(7130).ok().contains("Copy each"));
    await_saving(&network);
}

#[test]
fn a_shard_that_moved_whole_since_the_backups_can_be_restored_from_its_own_disk() {
    let mut network = Network::start();
    let told = network.add_shard_of_one(7120).ok();
    network.start_listed(&told);
    network.await_status("saves to 2 of 2 shards");
    network.say("admin backup backup").ok();
    let orders = network.path(FOLDER).join("orders");
    let old_orders = fs::read(&orders).unwrap();
    let [old, new] = [7120, 7121].map(|port| network.address(port));
    let add = format!("admin add-replica {old} --new {new} --wait-s");
    network.say(&format!("{add} 0")).fails(1, "has not caught up");
    network.start_node("log-7121");
    network.say(&format!("{add} 60")).ok();
    network.say(&format!("admin remove-replica {old}")).ok();

    ["log-7120", "log-7121"].iter().for_each(|name| network.kill(name));
    fs::rename(network.home_of("log-7121").join("data"), network.path("survivor")).unwrap();
    fs::write(&orders, old_orders).unwrap();
    network.forget_orders();
    eventually("the directory is back", || network.say("admin members").out.find("tower").ok_or(()));
    // That folder would have no home for it either.
    fs::remove_dir_all(network.home_of("log-7121")).unwrap();
    let told = network.say(&format!("admin restore survivor --group log-1 --replace {old}={new}")).ok();
    network.start_listed(&told);
    eventually("it leads", || network.say("status --json").out.find(&format!("\"leader\":\"{new}\"")).ok_or(()));
}

#[test]
fn a_second_restore_does_not_let_in_an_editor_whose_revocation_the_first_gave_up() {
    let mut network = Network::start();
    network.add_editor("eve");
    network.say("admin backup backup").ok();
    let orders = network.path(FOLDER).join("orders");
    let old_orders = fs::read(&orders).unwrap();
    network.say("admin revoke eve").ok();

    let (replicas, source) = (DIRECTORY_PORTS.map(|port| format!("directory-{port}")), "backup --group directory");
    fs::write(&orders, &old_orders).unwrap();
    network.restore(&replicas, &format!("{source} --give-up-lost-orders"));
    eventually("the directory is back", || network.say("admin members").out.find("tower").ok_or(()));

    fs::write(&orders, &old_orders).unwrap();
    replicas.iter().for_each(|name| network.kill(name));
    network.say(&format!("admin restore {source}")).fails(2, "the witnesses know of orders");
}

#[test]
fn a_folder_that_turns_up_after_its_orders_were_given_up_undoes_none_that_were_given_since() {
    let mut network = Network::start();
    ["eve", "fay", "gil"].iter().for_each(|name| network.add_editor(name));
    network.say("admin backup backup").ok();
    let lost_folder = network.copy_folder();
    network.say(&format!("admin revoke eve --home {lost_folder}")).ok();
    network.forget_orders();
    for order in ["stories eve --story a", "stories gil --story a", "stories gil --story b", "revoke fay"] {
        network.say(&format!("admin {order}")).ok();
    }
    network.say("admin backup later").ok();

    fs::copy(network.path(lost_folder).join("orders"), network.path(FOLDER).join("orders")).unwrap();
    network.say("status").fails(1, "may have forgotten orders");
    network.restore(&DIRECTORY_PORTS.map(|port| format!("directory-{port}")), "later --group directory");
    eventually("the directory is back", || network.say("admin members").out.find("tower").ok_or(()));
    assert_eq!([network.called("eve"), network.called("fay")].concat(), [""; 0]);
    assert!(network.called("gil")[0].ends_with("editor of b"));
}

#[test]
fn an_old_folder_restores_no_shard_onto_a_replica_that_the_running_directory_has_replaced() {
    let mut network = Network::start();
    network.say("admin backup backup").ok();
    let orders = network.path(FOLDER).join("orders");
    let old_orders = fs::read(&orders).unwrap();
    let replace = format!("admin replace-replica {} --new {} --wait-s", network.address(7102), network.address(7112));
    network.kill("log-7102");
    network.say(&format!("{replace} 0")).fails(1, "has not caught up");
    network.start_node("log-7112");
    network.say(&format!("{replace} 60")).ok();

    fs::write(&orders, old_orders).unwrap();
    network.restore(&["log-7100", "log-7101", "log-7112"].map(str::to_owned), "backup --group log-0");
    assert!(network.await_status("log-0").contains(&network.address(7112)));
}
