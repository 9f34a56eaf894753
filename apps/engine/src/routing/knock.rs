//! A single call on any bureau outside her forbidden regions: to redeem an invitation, to see whether a key is let in, or for contacts.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, Stamp, wire};
use alibi_onion::client::Event;
use alibi_onion::{LinkId, Outgoing};
use alibi_proof::Policy;
use alibi_protocol::{Contacts, Dismissal, Down, Redemption, Up};
use alibi_records::receipts::Link;

use super::circuit::{Circuit, Role};
use super::dial::{Call, Dialer};
use super::way::UDP_PATIENCE;
use crate::turn::{DriverState, Turn};
use crate::{Hiding, Refusal};

const STAGGER: Duration = Duration::from_millis(300);
const ANSWER_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Errand {
    None,
    Redeem(Redemption),
    Contacts,
}

pub struct Knock {
    identity: Identity,
    errand: Errand,
    dialer: Dialer,
    policy: Policy,
    ipv6_only: bool,
    circuits: Vec<Circuit>,
    ask_at: Stamp,
    /// When it also dials by TCP.
    tcp_at: Option<Stamp>,
    until: Stamp,
    /// Those that it went for, once a snapshot has vouched for them.
    pub contacts: Option<Contacts>,
    pub outcome: Option<Result<(), Refusal>>,
}

impl Knock {
    pub fn new(
        identity: Identity,
        contacts: Arc<Contacts>,
        hidden_from: Option<Hiding>,
        errand: Errand,
        ipv6_only: bool,
        until: Stamp,
    ) -> Self {
        let policy = hidden_from.as_ref().map(|hiding| hiding.policy.clone()).unwrap_or_default();
        let (dialer, circuits) = (Dialer::new(contacts, None, hidden_from, STAGGER), Vec::new());
        Self {
            identity,
            errand,
            contacts: None,
            policy,
            ipv6_only,
            circuits,
            ask_at: Stamp::default(),
            tcp_at: None,
            until,
            outcome: dialer.out_of_reach(ipv6_only).map(Err),
            dialer,
        }
    }

    pub fn receive(&mut self, id: LinkId, datagram: &mut [u8], now: Stamp) {
        if let Some(circuit) = self.circuits.iter_mut().find(|circuit| circuit.id() == id) {
            circuit.wire.receive(now, datagram);
        } else {
            self.dialer.receive(datagram, now);
        }
    }

    /// Returns when to call it again. No packet leaves.
    pub fn advance(&mut self, now: Stamp, shared: &mut DriverState) -> Stamp {
        let (turn, not_enrolled) = (&mut Turn::new(now, shared), Refusal::Dismissed(Dismissal::NotEnrolled));
        for circuit in &mut self.circuits {
            circuit.wire.tick(now);
            while let Some(event) = circuit.wire.next_event() {
                match event {
                    Event::Ready { .. } if matches!(self.errand, Errand::None) => self.outcome = Some(Ok(())),
                    Event::Control(bytes) => match (wire::read(&bytes), self.errand) {
                        (Ok(Down::Redeemed { accepted }), Errand::Redeem(_)) => {
                            self.outcome.get_or_insert(accepted.then_some(()).ok_or(not_enrolled.clone()));
                        }
                        (Ok(Down::VouchedContacts(sent)), Errand::Contacts) => {
                            self.contacts =
                                sent.check(|head| turn.shared.heads.admit(head, self.dialer.invited_at()).ok());
                            self.outcome.get_or_insert(Ok(()));
                        }
                        _ => {}
                    },
                    Event::Closed(ending) => {
                        self.dialer.failed(circuit.link(), &circuit.relays, &ending);
                        circuit.role = Role::Gone;
                    }
                    _ => {}
                }
            }
        }
        let is_calling = !self.circuits.is_empty();
        let open = self.circuits.iter_mut().find(|circuit| circuit.is_open());
        if self.dialer.is_turned_away() {
            self.outcome.get_or_insert(Err(not_enrolled));
        } else if let Some(cause) = self.dialer.has_nowhere_to_go(turn).filter(|_| !is_calling) {
            self.outcome.get_or_insert(Err(cause));
        } else if turn.reached(self.until) {
            self.outcome.get_or_insert(Err(if open.is_some() {
                Refusal::NoLease
            } else {
                self.dialer.trouble(self.ipv6_only, now).unwrap_or(Refusal::NoCircuit)
            }));
        } else if let Some(circuit) = open {
            let question = match self.errand {
                Errand::None => None,
                Errand::Redeem(redemption) => Some(Up::Redeem(redemption)),
                Errand::Contacts => Some(Up::VouchedContacts),
            };
            if let Some(question) = question.filter(|_| turn.reached(self.ask_at)) {
                circuit.say(&question, now);
                self.ask_at = turn.after(ANSWER_WAIT + 2 * circuit.rtt());
            }
        } else {
            let call = Call {
                from: None,
                policy: &self.policy,
                bureaus: &Vec::new,
                ipv6_only: self.ipv6_only,
                suspects: None,
                newest_used: 0,
            };
            let by_tcp = turn.shared.has_tcp && turn.reached(*self.tcp_at.get_or_insert(now + UDP_PATIENCE));
            for link in [Link::Udp].into_iter().chain(by_tcp.then_some(Link::Tcp)) {
                let under_way = self.circuits.iter().filter(|it| it.link() == link).map(|it| &it.relays[..]);
                let route = self.dialer.dial(&call, link, under_way, turn);
                self.circuits
                    .extend(route.and_then(|route| Circuit::bootstrap(&route, link, &self.identity, None, turn)));
            }
        }
        if self.outcome.is_some() {
            self.circuits.iter_mut().for_each(Circuit::close);
        }
        turn.wake
    }

    /// Hands out the packets to send, and returns when its circuits next need it to advance.
    pub fn transmit(&mut self, now: Stamp, shared: &mut DriverState, out: &mut impl FnMut(Outgoing<'_>)) -> Stamp {
        let turn = &mut Turn::new(now, shared);
        self.circuits.iter_mut().for_each(|circuit| circuit.transmit(now, out));
        self.dialer.transmit(now, out);
        for gone in self.circuits.extract_if(.., |circuit| circuit.role == Role::Gone) {
            turn.forget(gone.id());
            turn.wake = now;
        }
        self.circuits.iter().filter_map(|circuit| circuit.wire.deadline()).fold(turn.wake, Stamp::min)
    }
}
