//! Hosts that `restore --replace` has left behind may run on. No audit passes by what they say.

use std::fs;

use alibi_base::Home;
use alibi_directory::Follower;
use alibi_rpc::Node;

use crate::common::{DIRECTORY_PORTS, LOG_PORTS, Network, Ran, eventually};
use crate::losing::LOST;

pub const AUDIT: [&str; 5] = ["audit", "--home", "eve", "--story", "harbour"];

impl Network {
    /// One with a receipt, a backup, and an editor who keeps her first `network.toml`.
    fn to_be_replaced() -> Self {
        let network = Self::start();
        network.add_editor("eve");
        network.join("ana");
        network.send("ana", "harbour", "hello").ok();
        network.run(&["admin", "backup", "backup"]).ok();
        // The nodes run in the first folder, so they get no file that is not handed to them.
        network.copy_folder_to("operator");
        network
    }

    fn admin(&self, arguments: &[&str]) -> Ran {
        self.run(&[&["admin"], arguments, &["--home", "operator"]].concat())
    }

    /// Restores a group at other ports. Its old hosts then start again.
    fn replace_and_run_on(&mut self, group: &str, ports: [u16; 3]) {
        let program = group.split('-').next().unwrap();
        let old = self.stop(program);
        let moves = ports.map(|old| format!("--replace={}={}", self.address(old), self.address(old + 10)));
        self.admin(&["restore", "backup", "--group", group, &moves[0], &moves[1], &moves[2]]).ok();
        for name in ports.map(|old| format!("{program}-{}", old + 10)) {
            self.spawn(&name, &[program, "--home", &format!("operator/hosts/{}/{name}", self.ip)]);
        }
        old.iter().for_each(|name| self.start_node(name));
        eventually("the new directory", || self.admin(&["members"]).out.find("eve").ok_or(()));
    }

    /// The directory and the shard run twice. The bureau has gone over to the new ones.
    fn replaced_whole() -> Self {
        let mut network = Self::to_be_replaced();
        network.replace_and_run_on("directory", DIRECTORY_PORTS);
        network.replace_and_run_on("log-0", LOG_PORTS);
        network.run(&AUDIT).fails(1, LOST);
        network.kill("endpoint-7400");
        network.hand_out_to("endpoint-7400");
        network.start_node("endpoint-7400");
        let hears = || network.run(&["status", "--home", "operator", "--json"]).out.find("\"saves_to\":[0]");
        eventually("the bureau saves to the new shard", || hears().ok_or(()));
        network
    }

    fn hand_out_to(&self, name: &str) {
        fs::copy(self.path("operator/network.toml"), self.home_of(name).join("network.toml")).unwrap();
    }
}

#[test]
fn an_audit_with_the_first_file_reads_a_shard_that_only_the_new_directory_lists() {
    let mut network = Network::to_be_replaced();
    network.replace_and_run_on("directory", DIRECTORY_PORTS);
    fs::write(network.path("more.toml"), format!("log_shards = [[\"{}\"]]", network.address(7120))).unwrap();
    network.admin(&["add", "more.toml"]).ok();
    network.spawn("log-7120", &["log", "--home", &format!("operator/hosts/{}/log-7120", network.ip)]);
    LOG_PORTS.iter().for_each(|port| network.hand_out_to(&format!("log-{port}")));
    network.run(&AUDIT).ok();
    assert!(fs::read_to_string(network.path("eve/data/checkpoints.toml")).unwrap().contains("/log/1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_directory_vouches_for_no_reader_to_a_node_that_has_seen_the_present_one() {
    let mut network = Network::to_be_replaced();
    network.replace_and_run_on("directory", DIRECTORY_PORTS);
    let (home, eve) = (Home::new(network.home_of("log-7100")), Home::new(network.path("eve")));
    let (old, eve) = (alibi_records::Network::of(&home).unwrap(), eve.identity().unwrap().public());
    let follower = Follower::start(&Node::caller(&home.identity().unwrap(), old.directory[0].address).unwrap(), &old);
    follower.ready().await;
    assert!(follower.role_now(&eve).await.unwrap().is_some());
    let before = follower.view().position;
    network.hand_out_to("log-7100");
    follower.heed_file(home).await;
    assert!(follower.view().position > before + 1000);
    assert!(follower.role_now(&eve).await.is_err());
}

#[test]
fn an_audit_reads_the_new_hosts_of_a_network_that_was_replaced_whole_and_runs_on_though_every_bureau_is_down() {
    let mut network = Network::replaced_whole();
    network.kill("endpoint-7400");
    network.run(&AUDIT).fails(1, LOST);
    assert!(fs::read_to_string(network.path("eve/data/checkpoints.toml")).unwrap().contains("/log.1-"));

    network.stop("directory-701");
    network.run(&AUDIT).fails(1, "cannot find the log");
}
