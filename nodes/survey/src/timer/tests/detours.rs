//! Ways that reporters call faster than light, and that a landmark then times itself.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Identity, Peer};
use alibi_onion::client::Cause;
use alibi_onion::endpoint::Decision;
use alibi_onion::relay::{Application, Host};
use alibi_onion::survey::Load;
use alibi_onion::{Endpoint, Incoming, NodeKeys, Outgoing, Relay};
use alibi_planner::{Briefing, Way};
use rand::prelude::*;

use super::world::*;

/// A relay's host, which has the datagram that is on its way.
struct Line((SocketAddr, Vec<u8>));

impl Host for Line {
    fn send(&mut self, packet: Outgoing<'_>) {
        self.0 = (packet.to, packet.bytes.into());
    }

    fn admit(&mut self, _: alibi_base::Stamp, application: &Application) -> Result<(), Cause> {
        application.next.ip().is_loopback().then_some(()).ok_or(Cause::ForbiddenAddress)
    }

    fn load(&mut self, _: alibi_base::Stamp) -> Load {
        Load::default()
    }
}

/// Paris times Frankfurt by way of so many volunteers, the last of which may answer for it. Returns who is stopped.
fn stopped(volunteers: usize, is_last: bool, rtt_us: u64, is_forged: bool) -> Vec<usize> {
    let (mut world, random) = (World::of(&[PARIS, FRANKFURT]), &mut StdRng::seed_from_u64(1));
    let (identity, timer_at) = (Identity::from_seed([99; 32]), SocketAddr::from(([127, 0, 0, 1], 0)));
    let volunteer = Peer { key: identity.public(), address: ([127, 0, 0, 1], 99).into() };
    let true_keys = world.machines[1].running.as_ref().unwrap().0.clone();
    let keys = if is_forged { NodeKeys::new(&Identity::from_seed([1; 32]), random) } else { true_keys };
    let mut relay = Relay::new(NodeKeys::new(&identity, random), Default::default(), random);
    let mut landmark = Relay::new(keys.clone(), Default::default(), random);
    let mut endpoint = Endpoint::<()>::new(keys, Default::default(), random);

    let (now, timer) = (world.now, &mut world.machines[0].running.as_mut().unwrap().1);
    let way = Way { through: vec![volunteer; volunteers], to: vec![key(1)], is_last };
    timer.heed(now, &Briefing { ways: [(key(0), vec![way])].into(), ..Briefing::default() }).unwrap();
    let (mut from, mut line) = (timer_at, Line(timer.sound(now).unwrap()));
    for _ in 0..=2 * volunteers {
        let (to, mut bytes) = line.0.clone();
        let packet = Incoming { from: std::mem::replace(&mut from, to), bytes: &mut bytes, tag: 0 };
        if to == volunteer.address {
            relay.receive(now, packet, &mut line);
        } else if is_last {
            endpoint.receive(now, packet, |_| Decision::Refuse { reason: Vec::new() });
            endpoint.transmit(now, &mut |packet| line.send(packet));
        } else {
            landmark.receive(now, packet, &mut line);
        }
    }
    assert_eq!(line.0.0, timer_at);
    assert_eq!(timer.sounded(now + Duration::from_micros(rtt_us), from, &line.0.1).is_some(), !is_forged);
    world.run(2)
}

#[test]
fn a_way_that_truly_beats_light_stops_both_ends_and_no_reporter_or_volunteer_can_feign_one() {
    for (volunteers, is_last) in [(1, false), (3, false), (1, true), (4, true)] {
        assert_eq!(stopped(volunteers, is_last, 2_000, false), [0, 1]);
        assert_eq!(stopped(volunteers, is_last, 5_000, false), [0; 0]);
        assert_eq!(stopped(volunteers, is_last, 2_000, true), [0; 0]);
    }
}
