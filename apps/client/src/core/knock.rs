//! A single call on any bureau: to redeem an invitation, to see whether a key is let in, or to hear the clocks.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, PublicKey, Stamp, codec};
use alibi_onion::client::Event;
use alibi_onion::{LinkId, Outgoing};
use alibi_proof::{Point, Policy};
use alibi_protocol::service::Welcome;
use alibi_protocol::{Contacts, Dismissal, Down, Leads, Redemption, Up};

use super::circuit::{Circuit, Role};
use super::dial::{Call, Dialer};
use super::turn::{DriverState, Turn};
use crate::Refusal;
use crate::confirmation::sightings::Told;

const STAGGER: Duration = Duration::from_millis(300);
const ANSWER_WAIT: Duration = Duration::from_secs(1);

pub struct Knock {
    identity: Identity,
    redemption: Option<Redemption>,
    dialer: Dialer,
    ipv6_only: bool,
    circuits: Vec<Circuit>,
    ask_at: Stamp,
    until: Stamp,
    /// Where she is, what her relays should avoid, and whom to try first, as far as those are known.
    pub from: Option<Point>,
    pub policy: Policy,
    pub first: Option<PublicKey>,
    /// The latest endpoint to open a circuit, its leads, and its steady clock and date then.
    welcomed: Option<(PublicKey, Leads, i64, Duration)>,
    pub outcome: Option<Result<(), Refusal>>,
}

impl Knock {
    pub fn new(
        identity: Identity,
        contacts: Arc<Contacts>,
        redemption: Option<Redemption>,
        ipv6_only: bool,
        until: Stamp,
    ) -> Self {
        let (dialer, circuits) = (Dialer::new(contacts, None, STAGGER), Vec::new());
        Self {
            identity,
            redemption,
            ipv6_only,
            circuits,
            ask_at: Stamp::default(),
            until,
            from: None,
            policy: Policy::default(),
            first: None,
            welcomed: None,
            outcome: dialer.out_of_reach(ipv6_only).map(Err),
            dialer,
        }
    }

    pub fn told(&self) -> Option<Told<'_>> {
        let &(endpoint, ref leads, given_ms, date) = self.welcomed.as_ref()?;
        Some(Told { endpoint, leads, given_ms, steady_ms: given_ms, date })
    }

    pub fn receive(&mut self, id: LinkId, datagram: &mut [u8], now: Stamp) {
        if let Some(circuit) = self.circuits.iter_mut().find(|circuit| circuit.id() == id) {
            circuit.wire.receive(now, datagram);
        } else {
            self.dialer.receive(datagram, now);
        }
    }

    /// Hands out the packets to send, and returns when to call it again.
    pub fn advance(&mut self, now: Stamp, shared: &mut DriverState, out: &mut impl FnMut(Outgoing<'_>)) -> Stamp {
        let (turn, not_enrolled) = (&mut Turn::new(now, shared), Refusal::Dismissed(Dismissal::NotEnrolled));
        for circuit in &mut self.circuits {
            circuit.wire.tick(now);
            while let Some(event) = circuit.wire.next_event() {
                match event {
                    Event::Ready { welcome } => {
                        let [opened_ms, _] = circuit.wire.dates().readings_ms(Duration::ZERO);
                        let date = circuit.date(now).unwrap_or_default();
                        self.welcomed = Some((circuit.endpoint, Welcome::decode(&welcome).leads, opened_ms, date));
                        if self.redemption.is_none() {
                            self.outcome = Some(Ok(()));
                        }
                    }
                    Event::Control(bytes) => {
                        if let Ok(Down::Redeemed { accepted }) = codec::decode(&bytes) {
                            self.outcome.get_or_insert(accepted.then_some(()).ok_or(not_enrolled.clone()));
                        }
                    }
                    Event::Closed(ending) => {
                        self.dialer.failed(circuit.relays, circuit.built, &ending);
                        circuit.role = Role::Gone;
                    }
                    _ => {}
                }
            }
        }
        let (racing, open) = (self.circuits.len(), self.circuits.iter_mut().find(|circuit| circuit.is_open()));
        if self.dialer.is_turned_away() {
            self.outcome.get_or_insert(Err(not_enrolled));
        } else if turn.reached(self.until) {
            self.outcome.get_or_insert(Err(if open.is_some() {
                Refusal::NoLease
            } else {
                self.dialer.trouble(self.ipv6_only, now).unwrap_or(Refusal::NoCircuit)
            }));
        } else if let Some(circuit) = open {
            if let Some(redemption) = self.redemption.filter(|_| turn.reached(self.ask_at)) {
                circuit.say(&Up::Redeem(redemption), now);
                self.ask_at = turn.after(ANSWER_WAIT + 2 * circuit.rtt());
            }
        } else {
            // The first may be dead, so the others take their turns at once.
            let others =
                self.dialer.bureaus().map(|it| it.peer.key).filter(|key| self.first.is_some_and(|it| it != *key));
            let bureaus = Vec::from_iter(self.first.into_iter().chain(others));
            let call = Call {
                from: self.from,
                policy: &self.policy,
                bureaus: &bureaus,
                ipv6_only: self.ipv6_only,
                suspects: None,
            };
            let under_way = self.circuits.iter().map(|circuit| circuit.relays);
            let route = self.dialer.dial(&call, under_way, turn);
            self.circuits.extend(route.and_then(|route| Circuit::build(&route, None, &self.identity, turn)));
        }
        if self.outcome.is_some() {
            self.circuits.iter_mut().for_each(Circuit::close);
        }
        self.circuits.iter_mut().for_each(|circuit| circuit.wire.transmit(now, out));
        self.dialer.roll_call.transmit(now, out);
        self.circuits.retain(|circuit| circuit.role != Role::Gone);
        let wake = if self.circuits.len() < racing { now } else { turn.wake };
        self.circuits.iter().filter_map(|circuit| circuit.wire.deadline()).fold(wake, Stamp::min)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Peer;
    use alibi_proof::Disc;
    use alibi_protocol::Bureau;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn a_call_for_the_date_soon_turns_from_a_dead_bureau_to_another() {
        let peer = |n: u8| Peer { key: Identity::from_seed([n; 32]).public(), address: ([10, 0, 0, n], 9000).into() };
        let place: Point = "48.86,2.35".parse().unwrap();
        let bureau = |n: u8| Bureau { name: n.to_string(), peer: peer(n), place: Disc::new(place, 1_000) };
        let (volunteers, bureaus) = (Vec::from_iter((3..9).map(|n| (peer(n), place))), vec![bureau(1), bureau(2)]);
        let (contacts, start) = (Arc::new(Contacts { volunteers, bureaus, ..Contacts::default() }), Stamp::default());
        let mut knock = Knock::new(Identity::generate(), contacts, None, false, start + Duration::from_secs(3));
        let mut shared = DriverState::new(Vec::new(), StdRng::seed_from_u64(1));
        knock.first = Some(peer(2).key);
        for ms in 0..900 {
            knock.advance(start + Duration::from_millis(ms), &mut shared, &mut |_| {});
        }
        assert_eq!(Vec::from_iter(knock.circuits.iter().take(2).map(|it| it.endpoint)), [peer(2).key, peer(1).key]);
    }
}
