//! Two sites of five are down, and a third restarts.

use super::common::{BUREAU, Network, PLACE, THIS_BUILD, echo_service, eventually, own_ip};
use super::status;

const SITES: [[u16; 2]; 5] = [[7000, 7100], [7002, 7101], [7004, 7102], [7006, 7103], [7008, 7104]];

fn nodes_at(site: usize) -> [String; 2] {
    [format!("directory-{}", SITES[site][0]), format!("log-{}", SITES[site][1])]
}

/// Returns the command that `status` advises for each group, which has stopped.
fn stop_both_groups(network: &mut Network) -> Vec<String> {
    network.await_status("All is well");
    [3, 4].into_iter().flat_map(nodes_at).for_each(|name| network.kill(&name));
    eventually("it warns of a restart", || {
        let notes = status(network)["notes"].to_string();
        if notes.matches("restart no replica of").count() == 2 { Ok(()) } else { Err(notes) }
    });
    for name in nodes_at(2) {
        network.kill(&name);
        network.start_node(&name);
    }
    let advice = |group: usize| {
        let [third, fourth, fifth] = [2, 3, 4].map(|site| network.address(SITES[site][group]));
        let command = format!("admin remove-replica {fourth} {fifth} --force");
        eventually("it says what waits", || {
            let told = status(network)["problems"].to_string();
            if told.contains(&format!("{third} restarted")) && told.contains(&command) { Ok(()) } else { Err(told) }
        });
        command
    };
    vec![advice(0), advice(1)]
}

#[test]
fn status_says_what_each_group_waits_for_and_its_commands_bring_them_back() {
    let mut network = Network::empty(own_ip(), THIS_BUILD.into());
    let [directory, log] = [0, 1].map(|group| SITES.map(|ports| network.address(ports[group])));
    let planner = network.address(super::PLANNER);
    let layout = format!("name = 'test'\ndirectory = {directory:?}\nlog_shards = [{log:?}]\nplanners = ['{planner}']");
    let endpoint = format!(
        "name = '{BUREAU}'\naddress = '{}'\nplace = '{PLACE}'\nsteady = true",
        network.address(super::ENDPOINT)
    );
    let layout = format!("{layout}\n[[endpoint]]\n{endpoint}\nservices.echo.address = '{}'", echo_service());
    std::fs::write(network.path("layout.toml"), layout).unwrap();
    let told = network.run(&["init", "layout.toml"]).ok();
    network.start_listed(&told);

    for command in stop_both_groups(&mut network) {
        let told = network.run(&Vec::from_iter(command.split(' '))).ok();
        assert!(told.contains("now has 3 replicas"), "{told}");
    }
    network.await_status("All is well");
    // The third's disk may have been an old one.
    network.add_editor("eve");
    network.run(&["audit", "--home", "eve"]).fails(1, "may have lost receipts");
}
