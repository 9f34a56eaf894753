//! A restore takes no group's copy for another's.

use std::fs;

use crate::common::Network;

#[test]
fn a_backup_whose_folders_were_swapped_is_refused_until_they_are_put_back() {
    let mut network = Network::start();
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7110))).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("log-1");
    network.run(&["admin", "backup", "backup"]).ok();
    network.stop("log");
    let swap = || {
        for (from, to) in [("log-0", "spare"), ("log-1", "log-0"), ("spare", "log-1")] {
            fs::rename(network.path("backup").join(from), network.path("backup").join(to)).unwrap();
        }
    };
    let restore = ["admin", "restore", "backup", "--group", "log-0"];
    swap();
    network.run(&restore).fails(2, "is not a copy of log-0");
    swap();
    network.run(&restore).ok();
}
