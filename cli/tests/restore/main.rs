//! Whatever is restored, the operator's orders stand, reporters carry on, and saved receipts can be rechecked.

mod archived;
mod closing;
#[path = "../common/mod.rs"]
mod common;
mod copied;
mod crowd;
mod damaged;
mod dates;
mod doubting;
mod forgetting;
mod founding;
mod grown;
mod hearing;
mod known_issues;
mod losing;
mod misplaced;
mod older_folders;
mod pruning;
mod replaced;
mod restarting;
mod salvaging;
mod strays;
#[path = "../outages/switch.rs"]
mod switch;
mod telling;
mod twice;
mod unheard;
mod witnessed;

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use alibi_log::Shards;
use alibi_log::calls::Retain;
use alibi_operator::{Folder, Session};
use alibi_records::receipts::Day;
use common::{ANCHORS, BUREAU, FAR, Network, PLACE, Ran, eventually};

impl Network {
    /// Stops a group's replicas, which are named as in `log-710`, and returns their names.
    fn stop(&mut self, group: &str) -> Vec<String> {
        let replicas: Vec<_> = self.names().into_iter().filter(|name| name.starts_with(group)).collect();
        replicas.iter().for_each(|name| self.kill(name));
        replicas
    }

    fn restore(&mut self, arguments: &[&str]) {
        let told = self.run(&[&["admin", "restore"], arguments].concat()).ok();
        self.start_listed(&told);
        if arguments.contains(&"--give-up-lost-orders") {
            self.confirm_members();
        }
    }

    /// Audits a story as an editor who is new to the log. Returns that, and how many receipts she could recheck.
    fn audit(&self, story: &str) -> (Ran, usize) {
        let editor = format!("editor-{}", rand::random::<u32>());
        self.add_editor(&editor);
        let ran = self.run(&["audit", "--home", &editor, "--story", story, "--never", FAR, "--export", "all.jsonl"]);
        let found = self.exported("all.jsonl").len();
        if found > 0 {
            self.run(&["verify", "all.jsonl", "--network", "alibi-network/network.toml"]).ok();
        }
        (ran, found)
    }

    fn snapshot(&self) -> u64 {
        let status = self.await_status("snapshot ");
        let digits = status.split("snapshot ").nth(1).unwrap().split(|c: char| !c.is_ascii_digit()).next();
        digits.unwrap().parse().unwrap()
    }

    fn copy(&self, from: &std::path::Path, to: &str) {
        assert!(Command::new("cp").arg("-r").args([from, &self.path(to)]).status().unwrap().success());
    }

    /// Copies the disks of the directory's replicas, and returns their names.
    fn keep_directory_disks(&mut self) -> Vec<String> {
        let replicas = self.stop("directory");
        for name in &replicas {
            self.copy(&self.home_of(name).join("data"), name);
            self.start_node(name);
        }
        replicas
    }

    fn restart(&mut self, name: &str) {
        self.kill(name);
        self.start_node(name);
    }

    fn await_send(&self) {
        eventually("a send", || Some(self.send("ana", "harbour", "hello")).filter(|ran| ran.code == Some(0)).ok_or(()));
    }

    /// Waits until the directory's replicas have found that their disks lack what the witnesses hold.
    fn await_gone_back(&self) {
        eventually("the old disks are noticed", || {
            self.run(&["status", "--json"]).out.find("group_gone_back").ok_or(())
        });
    }

    fn roll_back(&mut self, replicas: &[String]) {
        replicas.iter().for_each(|name| self.kill(name));
        for name in replicas {
            fs::remove_dir_all(self.home_of(name).join("data")).unwrap();
            fs::rename(self.path(name), self.home_of(name).join("data")).unwrap();
            self.start_node(name);
        }
    }
}

#[test]
fn a_restored_directory_keeps_every_order_and_uses_no_number_twice() {
    let mut network = Network::start();
    let spent = network.invite("gone");
    network.join("ana");
    ["sacked", "narrowed"].iter().for_each(|name| network.add_editor(name));
    network.run(&["admin", "backup", "backup"]).ok();

    network.run(&["join", &spent, "--home", "gone"]).ok();
    ["gone", "sacked"].iter().for_each(|name| drop(network.run(&["admin", "revoke", name]).ok()));
    network.run(&["admin", "stories", "narrowed", "--story", "other"]).ok();
    let relays = network.run(&["admin", "relays"]).ok();
    let key = relays.lines().find(|line| line.contains("volunteer")).unwrap().split(' ').next().unwrap();
    network.run(&["admin", "ban", key]).ok();
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7110))).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("log-1");
    // A reporter's key picks her shard.
    let mut sent = 0;
    while !network.run(&["retention", "show"]).ok().contains("shard 1: 0.0 MB, receipts since") {
        network.join(&format!("reporter-{sent}"));
        network.prove(&format!("reporter-{sent}"), "harbour", "hello");
        sent += 1;
    }
    network.prove("ana", "harbour", "hello");
    let members = network.run(&["admin", "members"]).ok();

    let mut newest = network.snapshot();
    for round in 1..=2 {
        network.stop("directory");
        // The shards are running, and so are left alone.
        network.restore(&["backup"]);
        network.survey(&ANCHORS);
        assert!(network.await_status("1 banned").contains("log-1"));
        assert!(round > 1 || network.run(&["admin", "members"]).ok() == members);
        assert!(network.snapshot() > std::mem::replace(&mut newest, network.snapshot()));
        let (ran, receipts) = network.audit("harbour");
        assert_eq!((ran.code, receipts), (Some(0), sent + round));
        // No other node was restarted, and she has used a snapshot that the backup lacks.
        network.prove("ana", "harbour", "again");
    }
    network.run(&["join", &spent, "--home", "back"]).fails(1, "invitation");
    assert_ne!(network.run(&["audit", "--home", "sacked", "--story", "harbour"]).code, Some(0));
    assert_ne!(network.run(&["audit", "--home", "narrowed", "--story", "harbour"]).code, Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_shard_keeps_holds_and_deletes_again_what_was_pruned() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "sued", "hello");
    network.run(&["retention", "hold", "settled", "--story", "sued"]).ok();
    network.run(&["admin", "backup", "backup"]).ok();
    network.run(&["retention", "release", "settled"]).ok();
    network.run(&["retention", "hold", "case-17", "--story", "sued"]).ok();

    let folder = Folder::open(&network.path("alibi-network")).unwrap();
    let key = alibi_base::Home::new(network.path("alibi-network")).identity().unwrap();
    let (shards, tomorrow) =
        (Shards::find(&folder.network, &key).await.unwrap(), Day(Day::of(SystemTime::now()).0 + 1));
    network.stop("log");
    network.restore(&["backup", "--group", "log-0"]);
    // This passes the folder by, so the shard itself must know.
    let ledger = shards.read(0, &Retain::Look).await.unwrap().ledger;
    assert_eq!(Vec::from_iter(ledger.holds().map(|(_, name, _)| name)), ["case-17"]);
    let session = Session::open(folder).unwrap();
    session.retention().await.unwrap().prune(tomorrow, None, |gone| panic!("{gone}")).await.unwrap();

    network.run(&["retention", "release", "case-17"]).ok();
    session.retention().await.unwrap().prune(tomorrow, None, |_| ()).await.unwrap();
    network.stop("log");
    network.restore(&["backup", "--group", "log-0"]);
    assert_eq!(network.audit("sued").1, 0);
    assert_eq!(shards.read(0, &Retain::Delete).await.unwrap().oldest, None);
}

#[test]
fn a_group_is_restored_from_its_last_survivor() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "first");
    for (group, survivor, folder) in [("log", "log-7101", ""), ("directory", "directory-7002", "data")] {
        network.await_status("receipts: 1 Proved");
        for lost in network.stop(group).iter().filter(|name| *name != survivor) {
            fs::remove_dir_all(network.home_of(lost).join("data")).unwrap();
        }
        network.restore(&[network.home_of(survivor).join(folder).to_str().unwrap()]);
        network.survey(if group == "directory" { &ANCHORS } else { &[] });
        network.await_status("receipts: 1 Proved");
    }
    network.prove("ana", "harbour", "second");
    assert_eq!(network.audit("harbour").1, 2);
    network.run(&["admin", "restore", "ana"]).fails(2, "no sound backup");
}

#[test]
fn a_directory_on_old_disks_takes_no_order_until_it_is_restored() {
    let mut network = Network::start();
    network.add_editor("sacked");
    let replicas = network.keep_directory_disks();
    network.run(&["admin", "revoke", "sacked"]).ok();
    network.roll_back(&replicas);
    network.run(&["admin", "members"]).fails(1, "cannot read the directory");
    network.run(&["status"]).fails(1, "find the newest copy, and restore from it");

    network.stop("directory");
    network.restore(&[network.home_of(&replicas[0]).to_str().unwrap()]);
    network.survey(&ANCHORS);
    network.await_status("6 volunteer relays");
    // Her spare stays, to hand over what she could open.
    assert!(!network.run(&["admin", "members"]).ok().replace("sacked's spare", "").contains("sacked"));
}

#[test]
fn a_shard_that_lost_receipts_says_so_and_keeps_nothing_of_its_old_disks() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "kept");
    network.run(&["admin", "backup", "older"]).ok();
    (0..3).for_each(|_| drop(network.prove("ana", "harbour", "lost")));
    network.run(&["admin", "backup", "newer"]).ok();
    network.run(&["admin", "restore", "older", "--group", "log-0"]).fails(2, "is running, and has more");

    let replicas = network.stop("log");
    network.run(&["admin", "restore", "older", "--group", "log-0"]).ok();
    // One host never gets its new folder, and on another it is copied over the old one.
    for (name, copied_over) in replicas.iter().zip([false, true]) {
        let (data, new) = (network.home_of(name).join("data"), network.path(name));
        fs::rename(&data, &new).and_then(|()| fs::rename(data.with_extension("old-1"), &data)).unwrap();
        if copied_over {
            network.copy(&new.join("."), data.to_str().unwrap());
        }
    }
    replicas.iter().for_each(|name| network.start_node(name));
    network.await_status("receipts: 1 Proved");
    network.prove("ana", "harbour", "later");
    network.run(&["admin", "backup", "newer"]).fails(1, "back up into a new folder");
    network.run(&["admin", "backup", "older"]).ok();

    network.kill(&replicas[2]);
    let (ran, receipts) = network.audit("harbour");
    ran.fails(1, "may have lost receipts");
    assert_eq!(receipts, 2);
}

#[test]
fn a_restored_directory_takes_no_anchors_place_on_trust() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    let more = format!("[[landmark]]\nname = \"mast\"\naddress = \"{}\"\nplace = \"{PLACE}\"", network.address(7301));
    fs::write(network.path("more.toml"), more).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.run(&["admin", "resurvey", "tower", PLACE, "--steady", "true"]).ok();
    network.await_status("2 landmarks");

    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    network.kill("relay-7301");
    network.start_node("relay-7301");
    network.await_suspended(&["mast", "tower", BUREAU]);
    network.run(&["status"]).fails(1, "0 landmarks, 0 endpoints");
    network.survey(&["mast", "tower", BUREAU]);
    network.await_status("2 landmarks");
}
