//! Damage that every replica has.

use super::*;

#[test]
fn status_names_a_file_that_no_replica_can_read() {
    let mut network = Network::start();
    network.join("ana");
    network.await_send();
    let parts = common::LOG_PORTS.map(|port| network.home_of(&format!("log-{port}")).join("data/files/0.parts"));
    let manifests = parts.each_ref().map(|file| file.with_file_name("../manifest"));
    let is_saved = |manifest| fs::read(manifest).is_ok_and(|bytes| bytes.windows(7).any(|it| it == b"0.parts"));
    eventually("a save", || manifests.iter().all(is_saved).then_some(()).ok_or(()));
    let replicas = network.stop("log");
    parts.iter().for_each(|file| fs::write(file, "rot").unwrap());
    replicas.iter().for_each(|name| network.start_node(name));
    eventually("the problem", || network.run(&["status"]).out.find("its file 0.parts is damaged").ok_or(()));
}
