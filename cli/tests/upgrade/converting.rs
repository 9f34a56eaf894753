//! A shard that release 0.8.0 has archived, restored, held and pruned, with its backups and old disks.
//!
//! Each story has one receipt, and is named for what should become of it.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::process::Command;
use std::time::SystemTime;

use alibi_records::receipts::Day;

use crate::common::{LOG_PORTS, Network, THIS_BUILD, WITNESS, echo_service, eventually};
use crate::released_program;
use crate::switch::Switch;

const IP: Ipv4Addr = Ipv4Addr::new(127, 0, 77, 2);
const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade/pruned-by-0.8.0.tar.gz");
/// What the shard gave an editor under that release.
const READABLE: [&str; 5] = ["beside-held", "held", "newest", "recent", "was-held"];
/// The restore left the first in the stores, and the second only on the disks that it set aside.
const LOST: [&str; 2] = ["lost-and-held", "lost-on-disks"];

fn take_ip() -> TcpListener {
    eventually("no other run uses the stored address", || TcpListener::bind((IP, 6999)))
}

impl Network {
    fn replicas(&self) -> [String; 3] {
        LOG_PORTS.map(|port| format!("log-{port}"))
    }

    fn stop_log(&mut self) {
        self.replicas().iter().for_each(|name| self.kill(name));
    }

    fn days_in(&self, store: &str) -> usize {
        let found =
            Command::new("find").arg(self.path(store)).args(["-name", "0", "-not", "-path", "*/tree/*"]).output();
        let found = String::from_utf8(found.unwrap().stdout).unwrap();
        BTreeSet::from_iter(found.lines().map(|chunk| chunk.rsplit('/').nth(2))).len()
    }

    /// As an editor who is new to the log.
    fn stories(&self) -> BTreeSet<String> {
        let editor = format!("editor-{}", rand::random::<u32>());
        self.add_editor(&editor);
        let _ = fs::remove_file(self.path("all.jsonl"));
        let audit = self.run(&["audit", "--home", &editor, "--export", "all.jsonl"]);
        assert!(self.path("all.jsonl").exists(), "{audit:?}");
        self.exported("all.jsonl").iter().map(|receipt| receipt["story"].as_str().unwrap().into()).collect()
    }

    #[track_caller]
    fn await_stories(&self, expected: &[&[&str]]) {
        let expected = BTreeSet::from_iter(expected.concat().into_iter().map(String::from));
        eventually("the stories", || {
            let stories = self.stories();
            assert!(stories.is_subset(&expected), "{stories:?}");
            if stories == expected { Ok(()) } else { Err(stories) }
        });
    }

    fn restore_from(&mut self, backup: &str) {
        self.stop_log();
        let told = self.say(&format!("admin restore {backup} --group log-0 --trust-unsigned"));
        self.start_listed(&told);
    }
}

#[test]
#[ignore = "writes the stored file; ALIBI_RELEASED must be release 0.8.0"]
fn release_0_8_archives_restores_holds_and_prunes() {
    let (_alone, mut network, switch) = (take_ip(), Network::empty(IP, released_program()), Switch::start(IP));
    let seams = switch.clone();
    network.environment = Box::new(move |arguments| {
        let home = arguments.iter().skip_while(|word| **word != "--home").nth(1);
        let port = home.and_then(|home| home.rsplit('-').next()?.parse().ok()).unwrap_or(0);
        vec![(alibi_net::seam::VARIABLE, seams.seam(port).to_string())]
    });
    let mut network = network.found(&format!("services.echo.address = \"{}\"", echo_service()));
    network.join("ana");
    // A replica starts on the true date.
    let date = std::cell::Cell::new(0);
    let send_on = |network: &Network, day: i64, stories: &[&str]| {
        network.say("retention show");
        std::thread::sleep(std::time::Duration::from_secs(3));
        let step = day - date.replace(day);
        LOG_PORTS.iter().for_each(|&port| switch.step_date(port, step));
        std::thread::sleep(std::time::Duration::from_secs(3));
        for story in stories {
            eventually("a send", || {
                Some(network.send("ana", story, "hello")).filter(|it| it.code == Some(0)).ok_or(())
            });
        }
    };
    let await_days =
        |network: &Network, days| eventually("the archive", || (network.days_in("b") == days).then_some(()).ok_or(()));

    send_on(&network, -30, &["pruned"]);
    send_on(&network, -29, &["held", "beside-held"]);
    send_on(&network, -28, &["was-held"]);
    network.say("admin backup first");
    network.give_stores("1e-5");
    network.stop_log();
    network.replicas().iter().for_each(|name| network.start_node(name));
    date.set(0);
    send_on(&network, -27, &["lost-and-held", "lost-and-pruned-beside"]);
    send_on(&network, -26, &["lost-and-pruned"]);
    send_on(&network, -25, &["lost-on-disks", "pruned-on-disks"]);
    await_days(&network, 6);
    network.say("admin backup second");

    let stores = ["a", "b"].map(|store| (network.path(store), network.path(&format!("unmounted {store}"))));
    network.stop_log();
    let last = Day(Day::of(SystemTime::now()).0 - 25).to_string();
    let unarchive =
        Command::new("sh").args(["-c", &format!("rm -r [ab]/*/log-0/{last}")]).current_dir(network.path(".")).status();
    assert!(unarchive.unwrap().success());
    stores.iter().for_each(|(store, away)| fs::rename(store, away).unwrap());
    let told = network.say("admin restore first --group log-0");
    stores.iter().for_each(|(store, away)| fs::rename(away, store).unwrap());
    network.start_listed(&told);
    date.set(0);
    send_on(&network, -20, &["pruned-later"]);
    send_on(&network, -5, &["recent"]);
    network.say("retention hold case --story HELD --story lost-and-held --story lost-on-disks --unseen");
    network.say("retention hold settled --story was-held");
    network.say(&format!("retention prune --before {}", Day(Day::of(SystemTime::now()).0 - 10)));
    network.say("retention release settled");
    network.say("admin backup third");
    send_on(&network, -1, &["newest"]);
    // The leader archives and sweeps meanwhile.
    std::thread::sleep(std::time::Duration::from_secs(12));
    assert_eq!(network.stories(), READABLE.map(String::from).into());

    network.names().iter().for_each(|name| network.kill(name));
    let kept = ["alibi-network", "a", "b", "first", "second", "third"];
    let mut tar = Command::new("tar");
    tar.args(["--owner=0", "--group=0", "--sort=name", "-czf", ARCHIVE]).args(kept).current_dir(network.path("."));
    assert!(tar.status().unwrap().success());
}

/// This build, on all that was stored. It runs no anchor.
fn upgraded() -> Network {
    let mut network = Network::empty(IP, THIS_BUILD.into());
    assert!(Command::new("tar").args(["-xmzf", ARCHIVE]).current_dir(network.path(".")).status().unwrap().success());
    network.give_stores("1e-5");
    for name in ["directory-7000", "directory-7002", "directory-7004", WITNESS, "log-7100", "log-7101", "log-7102"] {
        network.start_node(name);
    }
    eventually("the directory", || network.run(&["admin", "members"]).out.find("tower").ok_or(()));
    network
}

#[test]
fn what_release_0_8_had_pruned_stays_away_and_what_it_had_held_comes_back() {
    let _alone = take_ip();
    let mut network = upgraded();
    network.await_stories(&[&READABLE]);
    let shown = network.say("retention show");
    assert!(shown.contains("\"case\"") && !shown.contains("settled"), "{shown}");
    network.await_stories(&[&READABLE, &LOST[..1]]);
    network.say("retention prune --before 2000-01-01");
    assert!(!network.home_of("log-7100").join("data.old-1").exists());
    ["first", "second", "third"]
        .iter()
        .for_each(|backup| _ = network.say(&format!("admin salvage {backup} --trust-unsigned")));
    network.await_stories(&[&READABLE, &LOST]);
    network.say("admin backup third");

    network.restore_from("first");
    network.say("admin salvage third");
    network.await_stories(&[&READABLE, &LOST]);
    network.say("retention prune --keep-days 0");
    network.await_stories(&[&["held"], &LOST]);
    network.say("retention release case");
    network.say("retention prune --keep-days 0");
    eventually("the stores are swept", || (network.days_in("a") + network.days_in("b") == 0).then_some(()).ok_or(()));
    drop(network);

    // The first command of this release is a restore.
    let mut network = upgraded();
    network.restore_from("second");
    // The newest was on the lost disks alone.
    network.await_stories(&[&READABLE[..2], &READABLE[3..], &LOST]);
    assert!(network.say("retention show").contains("\"case\""));
}
