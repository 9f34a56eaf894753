//! The founders of a directory that has grown confirm nothing on their first homes, and are called back.

use std::process::Command;

use crate::common::{DIRECTORY_PORTS, Network, eventually};

/// Grows the directory from so many founders to `added` more, and starts only the founders, as they were at first.
fn founders_on_their_first_homes_take_no_order(founders: usize, added: u16, is_restored: bool) {
    let mut network = Network::start();
    for port in &DIRECTORY_PORTS[founders..] {
        network.say(&format!("admin remove-replica {}", network.address(*port))).ok();
        network.kill(&format!("directory-{port}"));
    }
    network.add_editor("eve");
    let name = |port: &u16| format!("directory-{port}");
    let founders = Vec::from_iter(DIRECTORY_PORTS[..founders].iter().map(name));
    founders.iter().for_each(|name| network.kill(name));
    for name in &founders {
        let image = [network.home_of(name), network.path(name)];
        assert!(Command::new("cp").arg("-r").args(image).status().unwrap().success());
        network.start_node(name);
    }
    // That copy knows no more than they do.
    let first_folder = network.copy_folder();
    let added = Vec::from_iter((0..added).map(|number| 7014 + 2 * number));
    for port in &added {
        let add = format!("admin add-replica {} --new {} --wait-s", network.address(7000), network.address(*port));
        network.say(&format!("{add} 0")).fails(1, "has not caught up");
        network.start_node(&name(port));
        network.say(&format!("{add} 60")).ok();
    }
    let added = Vec::from_iter(added.iter().map(name));
    network.say("admin backup backup").ok();
    founders.iter().chain(&added).for_each(|name| network.kill(name));
    if is_restored {
        network.say("admin restore backup --group directory").ok();
    }

    founders.iter().for_each(|name| network.spawn(name, &["directory", "--home", name]));
    network.say(&format!("admin revoke eve --home {first_folder}")).fails(1, "cannot read the directory");
    added.iter().for_each(|name| network.start_node(name));
    eventually("the directory is back", || network.say("admin members").out.find("eve").ok_or(()));
}

#[test]
fn a_lone_founder_with_its_first_disk_and_its_first_file_does_not_lead_alone() {
    founders_on_their_first_homes_take_no_order(1, 1, false);
}

#[test]
fn nor_do_several_of_a_directory_that_has_more_than_doubled() {
    founders_on_their_first_homes_take_no_order(2, 3, false);
}

#[test]
fn nor_do_they_after_a_restore() {
    founders_on_their_first_homes_take_no_order(2, 3, true);
}
