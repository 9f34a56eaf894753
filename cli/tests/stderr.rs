//! A standard error that takes nothing, as on a hung disk or a pipe that nobody reads.

mod common;

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::process::Child;

use alibi_base::Home;
use alibi_directory::Follower;
use common::{Network, eventually};
use rustix::io::ioctl_fionbio;

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_serve_though_none_of_their_lines_can_be_written() {
    let (mut network, (_unread, full)) = (Network::start(), full_pipe());
    let anchors = ["relay-7300", "endpoint-7400"].map(|name| Home::new(network.home_of(name)));
    let file = alibi_records::Network::of(&anchors[0]).unwrap();
    let caller = alibi_rpc::Node::caller(&anchors[0].identity().unwrap(), file.directory[0].address).unwrap();
    let directory = Follower::start(&caller, &file);
    let run_of =
        |home: &Home| directory.view().entries.get(&home.identity().unwrap().public()).map(|it| it.circuit_key);
    let old_runs = anchors.each_ref().map(|home| eventually("an anchor's listing", || run_of(home).ok_or(())));
    let nodes =
        [("endpoint", "endpoint-7400"), ("relay", "relay-7300"), ("planner", "planner-7200"), ("log", "log-7100")];
    let _running = nodes.map(|(program, name)| {
        network.kill(name);
        let mut command = network.command(&[program, "--home", network.home_of(name).to_str().unwrap()]);
        Running(command.stderr(full.try_clone().unwrap()).spawn().unwrap())
    });
    // An anchor is unlisted for a moment between its old run and its new one, and `status` can pass before that.
    for (home, old) in anchors.iter().zip(old_runs) {
        eventually("its new run's listing", || run_of(home).filter(|run| *run != old).ok_or(()));
    }
    network.await_status("volunteer relay");
    network.join("reporter");
    network.prove("reporter", "harbour", "hello");
}

#[test]
fn a_node_that_fails_ends_anyway_and_a_command_waits_for_its_reader() {
    let (network, (mut reader, full)) = (Network::empty(common::own_ip(), common::THIS_BUILD.into()), full_pipe());
    let [mut command, mut node] = [&["init", "no-layout"][..], &["log", "--home", "no-home"]]
        .map(|arguments| Running(network.command(arguments).stderr(full.try_clone().unwrap()).spawn().unwrap()));
    drop(full);
    assert!(!eventually("the node ends", || node.0.try_wait().unwrap().ok_or(())).success());
    assert_eq!(command.0.try_wait().unwrap(), None);
    let mut said = String::new();
    reader.read_to_string(&mut said).unwrap();
    assert!(said.contains("no-layout"), "{}", said.trim());
}
