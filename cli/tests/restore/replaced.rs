//! Hosts that `restore --replace` has left behind may run on. No audit passes by what they say.

use std::fs;
use std::time::Duration;

use alibi_directory::{Admin, Follower, Order};
use alibi_log::calls::Submit;
use alibi_replica::{Group, GroupError, Unavailable};

use crate::common::{BUREAU, DIRECTORY_PORTS, LOG_PORTS, Network, Ran, WITNESS, eventually};
use crate::losing::LOST;

pub const AUDIT: [&str; 5] = ["audit", "--home", "eve", "--story", "harbour"];

impl Network {
    /// One with a receipt, a backup, and an editor who keeps her first `network.toml`.
    fn to_be_replaced() -> Self {
        let network = Self::start();
        network.add_editor("eve");
        network.join("ana");
        network.prove("ana", "harbour", "hello");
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
        network.prove("ana", "harbour", "not in the backup");
        network.replace_and_run_on("directory", DIRECTORY_PORTS);
        network.replace_and_run_on("log-0", LOG_PORTS);
        network.run(&AUDIT).fails(1, LOST);
        network.kill("endpoint-7400");
        network.hand_out_to("endpoint-7400");
        network.start_node("endpoint-7400");
        eventually("its survey", || network.admin(&["resurvey", BUREAU]).code.filter(|it| *it == 0).ok_or(()));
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

/// The old hosts are only paused for the restore, so they wake with a leader and a majority.
#[test]
fn a_replaced_directory_that_ran_throughout_serves_no_node_editor_or_operator_with_the_first_file() {
    let (network, runtime) = (Network::to_be_replaced(), tokio::runtime::Runtime::new().unwrap());
    let _entered = runtime.enter();
    let [bureau, log, eve, operator] = [
        network.home_of("endpoint-7400"),
        network.home_of("log-7100"),
        network.path("eve"),
        network.path("alibi-network"),
    ]
    .map(|home| network.caller_from(&home));
    let [bureau, log] = [bureau, log].map(|(node, file)| Follower::start(&node, &file));
    let reader = eve.0.peer().key;
    assert!(runtime.block_on(log.role_now(&reader)).unwrap().is_some());

    let signal = |signal| DIRECTORY_PORTS.iter().for_each(|port| network.signal(&format!("directory-{port}"), signal));
    signal(rustix::process::Signal::STOP);
    let moves = DIRECTORY_PORTS.map(|old| format!("--replace={}={}", network.address(old), network.address(old + 10)));
    network.admin(&["restore", "backup", "--group", "directory", &moves[0], &moves[1], &moves[2]]).ok();
    signal(rustix::process::Signal::CONT);

    let (admin, order) =
        (Admin::new(&operator.0, &operator.1), Order { id: 1, turn: None, enrolled: vec![], removed: vec![] });
    let (lease, role, shards, done) = runtime.block_on(async {
        tokio::join!(
            bureau.refresh(),
            log.role_now(&reader),
            alibi_directory::log_shards(&eve.0, &eve.1),
            admin.order(&order)
        )
    });
    assert_eq!([lease.is_ok(), role.is_ok(), shards.is_ok(), done.is_ok()], [false; 4]);
}

#[test]
fn an_audit_reads_the_new_hosts_of_a_network_that_was_replaced_whole_and_runs_on_though_every_bureau_is_down() {
    let mut network = Network::replaced_whole();
    network.kill("endpoint-7400");
    network.run(&AUDIT).fails(1, LOST);
    assert!(fs::read_to_string(network.path("eve/data/checkpoints.toml")).unwrap().contains("/log."));

    network.stop("directory-701");
    network.run(&AUDIT).fails(1, "cannot find the log");
}

/// The old hosts are only paused for the restore, and no witness answers them when they wake.
#[test]
fn a_replaced_shard_that_cannot_reach_the_witnesses_saves_nothing() {
    let (mut network, runtime) = (Network::to_be_replaced(), tokio::runtime::Runtime::new().unwrap());
    let _entered = runtime.enter();
    let (bureau, _) = network.caller_from(&network.home_of("endpoint-7400"));
    let old = Group::new(&bureau, &LOG_PORTS.map(|port| network.log_peer(port)));
    let submit = || runtime.block_on(old.call(&Submit::default(), Duration::from_secs(2)));
    eventually("a save", submit);

    LOG_PORTS.iter().for_each(|port| network.signal(&format!("log-{port}"), rustix::process::Signal::STOP));
    let moves = LOG_PORTS.map(|old| format!("--replace={}={}", network.address(old), network.address(old + 10)));
    network.admin(&["restore", "backup", "--group", "log-0", &moves[0], &moves[1], &moves[2]]).ok();
    network.kill(WITNESS);
    LOG_PORTS.iter().for_each(|port| network.signal(&format!("log-{port}"), rustix::process::Signal::CONT));
    eventually("the leader's refusal", || match submit().expect_err("the old hosts save") {
        GroupError::Unavailable(Unavailable::NoWitnesses) => Ok(()),
        other => Err(other),
    });
}
