//! The only bureau is lost for good, and built again elsewhere.

use super::ENDPOINT;
use super::common::{BUREAU, FAR, Network, PLACE, echo_service, eventually};

#[test]
fn reporters_find_it_by_themselves_whether_or_not_they_have_sent_or_joined_before() {
    let mut network = Network::start();
    let sends = |network: &Network, name| {
        eventually("she sends", || {
            let sent = network.send(name, "harbour", "hello");
            if sent.code == Some(0) { Ok(()) } else { Err(sent) }
        })
    };
    ["ana", "bo"].into_iter().for_each(|name| network.join(name));
    sends(&network, "ana");
    let unused = network.invite("cy");

    network.kill(&format!("endpoint-{ENDPOINT}"));
    network.run(&["admin", "revoke", BUREAU]).ok();
    let (address, echo) = (network.address(ENDPOINT + 1), echo_service());
    let site = format!("name = '{BUREAU}'\naddress = '{address}'\nplace = '{PLACE}'\nsteady = true");
    std::fs::write(network.path("new.toml"), format!("[[endpoint]]\n{site}\nservices.echo.address = '{echo}'"))
        .unwrap();
    let told = network.run(&["admin", "add", "new.toml"]).ok();
    network.start_listed(&told);
    network.await_status("1 endpoint");
    network.run(&["join", &unused, "--home", "cy", "--at", PLACE, "--never", FAR]).ok();
    ["ana", "bo", "cy"].into_iter().for_each(|name| sends(&network, name));
}
