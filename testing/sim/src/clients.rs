//! A client's core, with a disk that takes time.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use alibi_base::{Peer, Stamp, codec};
use alibi_earth::NodeId;
use alibi_engine::{Action, Core, DriverState, Wiring};
use alibi_engine::{Kept, Slot};
use alibi_lab::parts::{Change, NODE_PORT, Reporter, Uploads, What};
use alibi_onion::LinkId;

use crate::groups::SYNC;
use crate::host;
use crate::network::Network;
use crate::simulation::Simulation;
use crate::tcp::{self, Tcp};

/// About how long a write that nobody waits for gathers others.
const GATHER: Duration = Duration::from_millis(125);

pub enum Input {
    /// It fell due at this true time.
    Offer {
        tag: u64,
        at_ns: u64,
    },
    Change(Change),
    Close,
    /// Its disk has written all that waited.
    Synced,
}

/// What outlasts a client's program.
pub struct Home {
    pub reporter: Reporter,
    pub disk: Kept,
    pub backup: Kept,
}

pub struct Client {
    id: NodeId,
    index: usize,
    core: Core,
    uploads: Uploads,
    /// If her network blocks UDP. Any other blocks TCP.
    tcp: Option<Tcp>,
    unwritten: Vec<Action>,
    /// When its disk next writes.
    sync_due: Option<Stamp>,
    due: Stamp,
}

impl Client {
    pub fn start(id: NodeId, index: usize, now: Stamp, simulation: &mut Simulation<'_>) -> Self {
        let contacts = simulation.contacts[index % simulation.contacts.len()].clone();
        let Home { reporter, disk, .. } = &simulation.homes[index];
        let core =
            Core::new(reporter.profile(contacts), disk, Some(reporter.address.into()), now, &mut simulation.shared);
        simulation.tell(index, What::Asks(reporter.policy));
        let blocked =
            |clients: usize| (clients as f64 * simulation.scenery.world.settings.network.udp_blocked) as usize;
        let tcp = (blocked(index) < blocked(index + 1)).then(Tcp::default);
        let mut client =
            Self { id, index, core, uploads: Uploads::default(), tcp, unwritten: Vec::new(), sync_due: None, due: now };
        client.carry_out(now, simulation);
        client
    }

    pub fn is_closed(&self) -> bool {
        self.core.is_closed()
    }

    /// Returns its next deadline.
    pub fn take(&mut self, now: Stamp, input: host::Input, simulation: &mut Simulation<'_>) -> Stamp {
        let stirred = match input {
            host::Input::Packet(frame, bytes) if frame.to.port() == tcp::PORT => {
                let tcp = self.tcp.as_mut().expect("only a client that has connected is sent segments");
                tcp.receive(now, (&frame, &bytes), false, &mut simulation.network, |link, heard, _| {
                    self.core.receive_by_tcp(link, heard, now);
                });
                true
            }
            host::Input::Packet(frame, mut bytes) => {
                if !LinkId::of(&bytes).is_some_and(|link| self.core.receive(link, &mut bytes, now)) {
                    simulation.network.courier.decline(&frame);
                }
                true
            }
            host::Input::Client(input) => self.obey(now, *input, simulation),
            _ => false,
        };
        if stirred || self.due <= now {
            let Simulation { shared, network, homes, .. } = simulation;
            let address = SocketAddrV4::new(homes[self.index].reporter.address, NODE_PORT);
            shared.has_tcp = self.tcp.is_some();
            self.core.advance(now, shared);
            self.due = match &mut self.tcp {
                None => self.core.transmit(now, shared, &mut |packet| network.send(address, packet)),
                Some(tcp) => {
                    rewire(tcp, address, shared, network);
                    let due = self.core.transmit(now, shared, &mut |packet| tcp.send(packet.bytes, packet.tag));
                    rewire(tcp, address, shared, network);
                    tcp.flush(now, network).map_or(due, |resend| resend.min(due))
                }
            };
        }
        self.carry_out(now, simulation);
        self.due
    }

    /// Returns whether the core needs a turn.
    fn obey(&mut self, now: Stamp, input: Input, simulation: &mut Simulation<'_>) -> bool {
        let Simulation { homes, shared, .. } = simulation;
        let Home { reporter, disk, .. } = &mut homes[self.index];
        match input {
            Input::Offer { tag, at_ns } => {
                let (offer, what) = self.uploads.offer(reporter, tag);
                let stirred = self.core.offer(offer, now, shared);
                simulation.tell_of(at_ns, self.index, what);
                return stirred;
            }
            Input::Change(Change::Rate(_)) => {}
            Input::Change(Change::Policy(asked)) => {
                self.core.set_policy(reporter.policy(), now, shared);
                simulation.tell(self.index, What::Asks(asked));
            }
            Input::Change(Change::Travel(address)) => self.core.see_address(Some(address.into())),
            Input::Change(Change::Confirm(town)) => self.core.confirm(Some(town), now, shared),
            Input::Close => self.core.close(),
            Input::Synced => return self.sync_due.take_if(|due| *due <= now).is_some() && self.write(disk),
        }
        true
    }

    /// Returns whether the core waited for any of it.
    fn write(&mut self, disk: &mut Kept) -> bool {
        let mut awaited = false;
        for action in self.unwritten.drain(..) {
            awaited |= !matches!(action, Action::Write(..));
            match action {
                Action::Write(slot, Some(value)) => drop(disk.insert(slot, value)),
                Action::Write(slot, None) => drop(disk.remove(&slot)),
                Action::StoreSnapshot { number, .. } => {
                    disk.insert(Slot::Snapshot, codec::encode(&number));
                    self.core.snapshot_stored(number);
                }
                Action::Tell(..) | Action::Listen(_) | Action::Forget(_) => {}
            }
        }
        awaited
    }

    fn carry_out(&mut self, now: Stamp, simulation: &mut Simulation<'_>) {
        for action in std::mem::take(&mut simulation.shared.actions) {
            match action {
                Action::Tell(_, event) => {
                    let mut what = self.uploads.news(&simulation.homes[self.index].reporter, event);
                    if let Some(What::Ended { last_payload_ns, .. }) = &mut what {
                        *last_payload_ns = simulation.hosts[self.id as usize].clock.first_read_at(*last_payload_ns);
                    }
                    what.into_iter().for_each(|what| simulation.tell(self.index, what));
                }
                Action::Listen(_) | Action::Forget(_) => {}
                write => {
                    let urgent = matches!(write, Action::StoreSnapshot { urgent: true, .. });
                    self.sync_within(if urgent { SYNC } else { GATHER + SYNC }, now, simulation);
                    self.unwritten.push(write);
                }
            }
        }
    }

    fn sync_within(&mut self, wait: Duration, now: Stamp, simulation: &mut Simulation<'_>) {
        if self.sync_due.is_none_or(|due| now + wait < due) {
            self.sync_due = Some(now + wait);
            let synced = host::Input::Client(Input::Synced.into());
            simulation.hosts[self.id as usize].later(wait, synced, &mut simulation.network);
        }
    }
}

fn rewire(tcp: &mut Tcp, own: SocketAddrV4, shared: &mut DriverState, network: &mut Network) {
    for wiring in shared.wirings.drain(..) {
        match wiring {
            Wiring::Connect(link, Peer { address: SocketAddr::V4(relay), .. }) => tcp.connect(link, own, relay),
            Wiring::Ask(link) => tcp.ask(link),
            Wiring::Reset(link) => tcp.reset(link, network),
            Wiring::Connect(..) | Wiring::NewPort => {}
        }
    }
}
