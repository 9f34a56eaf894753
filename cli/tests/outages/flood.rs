//! A stranger asks a bureau for far more circuits than it can take.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Home, Identity, Peer, Stamp};
use alibi_onion::client::{Cause, Route};
use alibi_onion::relay::{Application, Host};
use alibi_onion::survey::Load;
use alibi_onion::{ClientCircuit, Incoming, NodeKeys, Outgoing, Relay};

use super::common::{BUREAU, Network, eventually};
use super::{ENDPOINT, await_problem};

struct Passed(Vec<u8>);

impl Host for Passed {
    fn send(&mut self, packet: Outgoing<'_>) {
        self.0 = packet.bytes.into();
    }

    fn admit(&mut self, _: Stamp, _: &Application) -> Result<(), Cause> {
        Ok(())
    }

    fn load(&mut self, _: Stamp) -> Load {
        Load::default()
    }
}

/// A create as an exit would pass it on. It costs a whole handshake, and its hello is then refused.
fn create_for(endpoint: Peer) -> Vec<u8> {
    let (now, identity, random) = (Stamp::default(), Identity::generate(), &mut rand::rng());
    let (own, mut cell) = (Peer { key: identity.public(), ..endpoint }, Passed(Vec::new()));
    let route = Route::new([own, own, own, endpoint].map(Into::into));
    ClientCircuit::new(now, random, &route, |_| Vec::new()).unwrap().transmit(now, &mut |packet| cell.send(packet));
    for _ in 0..3 {
        let packet = Incoming { from: own.address, bytes: &mut cell.0.clone(), tag: 0 };
        Relay::new(NodeKeys::new(&identity, random), Default::default(), random).receive(now, packet, &mut cell);
    }
    cell.0
}

#[test]
fn status_names_a_flood_of_set_ups_while_it_lasts_and_reporters_get_through() {
    let network = Network::start();
    network.join("ana");
    let key = Home::new(network.home_of(&format!("endpoint-{ENDPOINT}"))).identity().unwrap().public();
    let endpoint = Peer { key, address: (network.ip, ENDPOINT).into() };
    let flooding = Arc::new(());
    let goes_on = Arc::downgrade(&flooding);
    std::thread::spawn(move || {
        let (socket, creates) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [(); 100].map(|()| create_for(endpoint)));
        while goes_on.strong_count() > 0 {
            creates.iter().for_each(|create| drop(socket.send_to(create, endpoint.address)));
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    await_problem(&network, &["set_up_flood"], BUREAU);
    eventually("she gets through", || {
        let sent = network.send("ana", "harbour", "hello");
        if sent.code == Some(0) { Ok(()) } else { Err(sent) }
    });
    drop(flooding);
    network.await_status("All is well");
}
