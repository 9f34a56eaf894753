//! A directory that grew from one replica takes no order on that one's old home, and calls it back.

use std::process::Command;

use crate::common::{Network, eventually};

#[test]
fn a_directory_on_a_home_from_before_it_grew_takes_no_order_and_is_called_back() {
    let mut network = Network::start();
    for port in [7002, 7004] {
        network.say(&format!("admin remove-replica {}", network.address(port))).ok();
        network.kill(&format!("directory-{port}"));
    }
    network.add_editor("eve");
    network.kill("directory-7000");
    let image = [network.home_of("directory-7000"), network.path("image")];
    assert!(Command::new("cp").arg("-r").args(image).status().unwrap().success());
    network.start_node("directory-7000");
    let add = format!("admin add-replica {} --new {} --wait-s", network.address(7000), network.address(7014));
    network.say(&format!("{add} 0")).fails(1, "has not caught up");
    network.start_node("directory-7014");
    network.say(&format!("{add} 60")).ok();
    eventually("a ticket", || std::fs::metadata(network.home_of("directory-7014").join("data/tickets")));

    ["directory-7000", "directory-7014"].iter().for_each(|name| network.kill(name));
    network.spawn("image", &["directory", "--home", "image"]);
    network.say("admin revoke eve").fails(1, "may have forgotten orders");
    network.start_node("directory-7014");
    eventually("it is called back", || std::fs::metadata(network.path("image/data/aside-1")));
    eventually("the directory is back", || network.say("admin members").out.find("eve").ok_or(()));
}
