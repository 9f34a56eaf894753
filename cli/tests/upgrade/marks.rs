//! What the directory of release 0.8 knew of the stored items reaches the witnesses.

use std::fs;
use std::process::Command;

use crate::common::{Network, Ran, THIS_BUILD, WITNESS, eventually, own_ip};
use crate::{STORED, STORED_IP, inbox_service, released_program, start_inbox, take_stored_ip};

const ENDPOINT: &str = "endpoint-7400";
/// More than a head of that release has marks of.
const MESSAGES: usize = 19;

fn lost(network: &Network) -> Ran {
    let home = network.home_of(ENDPOINT);
    let ask = || network.run(&["inbox", "lost", "--home", home.to_str().unwrap()]);
    eventually("an answer", || Some(ask()).filter(|ran| !ran.err.contains("cannot ask")).ok_or_else(ask))
}

/// How many items are named once the roll and the stores are gone.
fn lose_the_site(network: &mut Network) -> usize {
    network.kill("inbox");
    fs::remove_dir_all(network.path("inbox")).unwrap();
    fs::remove_file(network.home_of(ENDPOINT).join("data/stored")).unwrap();
    start_inbox(network);
    let lost = lost(network);
    assert!(lost.code == Some(1) && !lost.err.contains("may"), "{lost:?}");
    lost.out.matches("marked/").count()
}

fn start_groups(network: &mut Network, kinds: &[&str]) {
    for home in fs::read_dir(network.home_of("")).unwrap() {
        let name = home.unwrap().file_name().into_string().unwrap();
        if kinds.iter().any(|kind| name.starts_with(kind)) {
            network.start_node(&name);
        }
    }
}

#[test]
fn the_stored_networks_items_are_missed_although_its_endpoint_never_ran_again() {
    let _alone = take_stored_ip();
    let mut network = Network::empty(STORED_IP, THIS_BUILD.into());
    let archive = format!("{STORED}/alibi-0.8.0.tar.gz");
    assert!(Command::new("tar").arg("-xmzf").arg(archive).current_dir(network.path(".")).status().unwrap().success());
    let stored = fs::read_to_string(network.home_of(ENDPOINT).join("data/stored")).unwrap().matches(" stored").count();
    let attempts = network.home_of(WITNESS).join("data/index");
    assert!(stored > 0 && attempts.exists());
    start_groups(&mut network, &["directory", "witness"]);
    start_inbox(&mut network);
    assert_eq!(lose_the_site(&mut network), stored);
    assert!(!attempts.exists());
}

/// The release stores messages after a backup, and its roll is then moved to `roll`. All is left stopped.
fn released_network(restores: bool) -> Network {
    let ip = own_ip();
    let mut network = Network::empty(ip, released_program()).found(&inbox_service(ip));
    start_inbox(&mut network);
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    for _ in 0..MESSAGES {
        let send = || network.run(&["send", "news", "--home", "ana"]);
        eventually("a message is stored", || send().out.find("Stored as ").ok_or(()));
    }
    network.kill(ENDPOINT);
    lost(&network).ok();
    fs::rename(network.home_of(ENDPOINT).join("data/stored"), network.path("roll")).unwrap();
    network.names().iter().filter(|name| *name != WITNESS).for_each(|name| network.kill(name));
    if restores {
        network.run(&["admin", "restore", "backup", "--group", "directory"]).ok();
    }
    network.kill(WITNESS);
    network.program = THIS_BUILD.into();
    network
}

#[test]
#[ignore = "ALIBI_RELEASED must name the program of release 0.8"]
fn a_gap_that_a_restore_by_either_release_leaves_stands_until_the_roll_has_its_sum() {
    for is_by_the_release in [true, false] {
        let mut network = released_network(is_by_the_release);
        network.start_node(WITNESS);
        if !is_by_the_release {
            network.run(&["admin", "restore", "backup", "--group", "directory", "--trust-unsigned"]).ok();
        }
        start_groups(&mut network, &["directory"]);
        start_inbox(&mut network);
        lost(&network).fails(1, "items may be lost");
        fs::rename(network.path("roll"), network.home_of(ENDPOINT).join("data/stored")).unwrap();
        lost(&network).ok();
        assert!(lose_the_site(&mut network) >= MESSAGES);
    }
}

#[test]
#[ignore = "ALIBI_RELEASED must name the program of release 0.8"]
fn the_releases_backup_takes_no_mark_back_once_the_witnesses_have_them() {
    let mut network = released_network(false);
    start_groups(&mut network, &["directory", "witness"]);
    start_inbox(&mut network);
    lost(&network).ok();
    network.names().iter().filter(|name| name.starts_with("directory")).for_each(|name| network.kill(name));
    let told = network.run(&["admin", "restore", "backup", "--group", "directory", "--trust-unsigned"]).ok();
    network.start_listed(&told);
    assert!(lose_the_site(&mut network) >= MESSAGES);
}
