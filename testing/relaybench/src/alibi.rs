//! Three `alibi relay` processes, between clients and an echoing endpoint that run in this process.
//!
//! Signed runs and their saved notices follow as often as in `fenwater`. Each has a cell of its own, although a real
//! client's run often rides on a request.
//! No log stands behind them, since the relays could not tell.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use alibi_base::{Hash, Home, Identity, Peer, Stamp, codec};
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::client::{Event, Hop, Route};
use alibi_onion::endpoint::{self, Decision};
use alibi_onion::survey::{Answer, Challenge};
use alibi_onion::{ClientCircuit, Endpoint, Incoming, LinkId, NodeKeys};
use alibi_proof::{Timing, Timings, Verdict};
use alibi_protocol::{Claims, Down, Up};
use alibi_records::receipts::{Claim, Run, Saved};
use anyhow::{Context, bail};
use foldhash::HashMap;

use crate::load::{Circuits, Message};
use crate::process::{Process, wait_for};
use crate::{CLIENTS, Contender};

const PORTS: u16 = 22_000;
const TIMEOUT: Duration = Duration::from_secs(5);
/// A little under what the log's benchmark finds for `fenwater`.
const CLAIMS_A_RUN: f64 = 2.7;
/// Between the creates of one client, to stay under a relay's ration for one address.
const CREATE_GAP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    /// Timed by `own`, with each client's circuits on one socket, as each Tor client's share one connection.
    Plain,
    /// Every circuit comes from its own address, so the entry can join no packets to or from clients.
    Scattered,
    /// As plain, with the questions of `echo`. No relay is a landmark, so they go all the way to the endpoint.
    Echo,
}

impl Style {
    pub const ALL: [Self; 3] = [Self::Plain, Self::Scattered, Self::Echo];
}

/// What to run.
pub struct Setup<'a> {
    pub name: String,
    pub program: &'a Path,
    pub style: Style,
    /// How many sets of three relays share the circuits.
    pub triples: u16,
    pub circuits_each: usize,
}

pub struct Network {
    name: String,
    style: Style,
    circuits_each: usize,
    routes: Vec<Route>,
    relays: Vec<Process>,
    clients: Vec<Box<dyn Circuits>>,
}

impl Network {
    /// `number` keeps its ports and homes apart from other networks'.
    pub fn start(setup: Setup<'_>, folder: &Path, number: u16) -> anyhow::Result<Self> {
        let Setup { name, program, style, triples, circuits_each } = setup;
        let address = |triple: u16, hop: u16| {
            SocketAddr::from((
                Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + u32::from(triple)),
                PORTS + 10 * number + hop,
            ))
        };
        let no_directory =
            "format = 1\nname = 'bench'\noperator_keys = []\nsnapshot_keys = []\nlog_keys = []\ndirectory = []";
        std::fs::write(folder.join("network.toml"), no_directory)?;
        let (endpoint, mut relays, mut routes) = (start_endpoint(address(0, 3))?, Vec::new(), Vec::new());
        for triple in 0..triples {
            let mut hops = [endpoint; 4];
            for (hop, slot) in (0..3).zip(&mut hops) {
                let (home, address) =
                    (Home::new(folder.join(format!("relay-{number}-{triple}-{hop}"))), address(triple, hop));
                let options = format!("--network network.toml --place 0,0 --rate-mbit 100000 --listen {address}");
                let mut command = Command::new(program.canonicalize()?);
                command.args(["relay", "--log-level", "error", "--home"]).arg(home.path()).args(options.split(' '));
                relays.push(Process::start(command.current_dir(folder))?);
                *slot = wait_for("a relay", || survey(Peer { key: home.identity().ok()?.public(), address }))?;
            }
            let timing = if style == Style::Echo { Timing::Echo } else { Timing::Own };
            routes.push(Route { timing, ..Route::new(hops) });
        }
        let name = name + ["", ", an address a circuit", ", echo"][style as usize];
        Ok(Self { name, style, circuits_each, routes, relays, clients: Vec::new() })
    }
}

impl Contender for Network {
    /// Builds new circuits, since the last would have idled out while the others ran.
    fn tune(&mut self, setting: usize) -> anyhow::Result<Option<String>> {
        self.clients.clear();
        if setting > 0 {
            return Ok(None);
        }
        for client in 0..CLIENTS {
            self.clients.push(Box::new(Client::connect(&self.routes, self.style, client, self.circuits_each)?));
        }
        Ok(Some(self.name.clone()))
    }

    fn parts(&mut self) -> (&[Process], &mut [Box<dyn Circuits>]) {
        (&self.relays, &mut self.clients)
    }
}

/// Learns a relay's circuit key.
fn survey(relay: Peer) -> Option<Hop> {
    let (socket, mut inbox, mut outbox) =
        (Socket::bind((Ipv4Addr::LOCALHOST, 0).into()).ok()?, Inbox::default(), Outbox::default());
    outbox.push(relay.address, None, 0, &Challenge { node: relay.key, nonce: 0 }.encode());
    socket.send(&mut outbox);
    socket.receive(&mut inbox, Some(Duration::from_millis(10))).ok()?;
    let answer = Answer::decode(inbox.datagrams().next()?.bytes)?;
    Some(Hop { circuit_key: Some(answer.circuit_key), ..relay.into() })
}

/// A run of one claim, and its saved notice, as they travel.
fn receipt_messages() -> (Vec<u8>, Vec<u8>) {
    let measured = Ok(Timings::summed(&[20_000, 30_000]).into());
    let snapshot = alibi_records::snapshot::SnapshotId { number: 100_000, hash: Some([0; 8]) };
    let claim = Claim { seq: 100_000, snapshot, lease_age_ms: 20_000, measured };
    let run = Run::sign(&Identity::generate(), Hash::ZERO, vec![claim]);
    let saved = Down::Saved(Saved::committed(run.id(), vec![Verdict::FORGED].into()));
    (codec::encode(&Up::Claims(Claims { context: None, run, notice_within_ms: 0 })), codec::encode(&saved))
}

fn start_endpoint(address: SocketAddr) -> anyhow::Result<Hop> {
    let (identity, socket, (_, saved)) = (Identity::generate(), Socket::bind(address)?, receipt_messages());
    let keys = NodeKeys::new(&identity, &mut rand::rng());
    let hop = Hop { key: identity.public(), address, circuit_key: Some(keys.circuit_key()) };
    std::thread::spawn(move || {
        let mut table = Endpoint::new(keys, endpoint::Limits::default(), &mut rand::rng());
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        while socket.receive(&mut inbox, table.deadline().map(clock::until)).is_ok() {
            let now = clock::now();
            for datagram in inbox.datagrams() {
                let packet = Incoming { from: datagram.peer, bytes: datagram.bytes, tag: 0 };
                table.receive(now, packet, |_| Decision::Accept { data: (), welcome: Vec::new() });
            }
            while let Some(event) = table.next_event() {
                let _counted_as_lost = match event {
                    endpoint::Event::Request { circuit, trip, request } => table.reply(circuit, trip, request),
                    endpoint::Event::Control { circuit, .. } => table.send_control(circuit, saved.clone(), now),
                    endpoint::Event::Closed { .. } => Ok(()),
                };
            }
            table.transmit(now, &mut |packet| outbox.push(packet.to, None, 0, packet.bytes));
            socket.send(&mut outbox);
        }
    });
    Ok(hop)
}

struct Client {
    socket: Socket,
    inbox: Inbox,
    outbox: Outbox,
    slots: Vec<Slot>,
    by_id: HashMap<LinkId, usize>,
    timers: BTreeSet<(Stamp, usize)>,
    claim: Vec<u8>,
}

struct Slot {
    circuit: ClientCircuit,
    source: Option<IpAddr>,
    timer: Stamp,
    /// Replies that wait for their timings.
    replies: HashMap<u32, Message>,
}

impl Client {
    fn connect(routes: &[Route], style: Style, number: usize, count: usize) -> anyhow::Result<Self> {
        let (socket, (claim, _)) = (Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?, receipt_messages());
        let (inbox, outbox, slots, by_id, timers) = Default::default();
        let mut client = Self { socket, inbox, outbox, slots, by_id, timers, claim };
        for index in 0..count {
            let route = &routes[(number * count + index) % routes.len()];
            let (circuit, due) =
                (ClientCircuit::new(clock::now(), &mut rand::rng(), route, |_| Vec::new())?, clock::now() + CREATE_GAP);
            let source = Ipv4Addr::new(127, 1 + number as u8, (index / 256) as u8, index as u8);
            let source = (style == Style::Scattered).then_some(source.into());
            client.by_id.insert(circuit.id(), index);
            client.slots.push(Slot { circuit, source, timer: Stamp::default(), replies: HashMap::default() });
            client.timers.insert((Stamp::default(), index));
            while !client.slots[index].circuit.is_open() || clock::now() < due {
                client.wait(CREATE_GAP, &mut Vec::new())?;
            }
        }
        Ok(client)
    }

    /// Lets a circuit act. Only a round trip with flawless timings counts as done.
    fn serve(&mut self, now: Stamp, index: usize, done: &mut Vec<(usize, Message)>) -> anyhow::Result<()> {
        let Slot { circuit, source, timer, replies } = &mut self.slots[index];
        circuit.tick(now);
        while let Some(event) = circuit.next_event() {
            match event {
                Event::Replied { trip, reply } => _ = replies.insert(trip, reply[..].try_into()?),
                Event::Finished { trip, outcome, .. } => {
                    done.extend(replies.remove(&trip).filter(|_| outcome.is_ok()).map(|reply| (index, reply)));
                    if rand::random_bool(1.0 / CLAIMS_A_RUN) {
                        circuit.send_control(self.claim.clone(), now)?;
                    }
                }
                Event::Closed(ending) => bail!("a circuit closed: {ending}"),
                _ => {}
            }
        }
        circuit.transmit(now, &mut |packet| self.outbox.push(packet.to, *source, 0, packet.bytes));
        let deadline = circuit.deadline().context("a circuit closed")?;
        if deadline < *timer || *timer <= now {
            self.timers.remove(&(std::mem::replace(timer, deadline), index));
            self.timers.insert((deadline, index));
        }
        Ok(())
    }
}

impl Circuits for Client {
    fn count(&self) -> usize {
        self.slots.len()
    }

    fn send(&mut self, index: usize, request: &Message) -> anyhow::Result<()> {
        let (now, Slot { circuit, source, .. }) = (clock::now(), &mut self.slots[index]);
        circuit.send(now, request.to_vec(), 0, TIMEOUT)?;
        circuit.transmit(now, &mut |packet| self.outbox.push(packet.to, *source, 0, packet.bytes));
        Ok(())
    }

    fn wait(&mut self, timeout: Duration, done: &mut Vec<(usize, Message)>) -> anyhow::Result<()> {
        self.socket.send(&mut self.outbox);
        let timeout = self.timers.first().map_or(timeout, |(timer, _)| clock::until(*timer).min(timeout));
        self.socket.receive(&mut self.inbox, Some(timeout))?;
        let now = clock::now();
        let mut due: Vec<usize> =
            self.timers.iter().take_while(|(timer, _)| *timer <= now).map(|(_, index)| *index).collect();
        for datagram in self.inbox.datagrams() {
            if let Some(&index) = LinkId::of(datagram.bytes).and_then(|id| self.by_id.get(&id)) {
                self.slots[index].circuit.receive(now, datagram.bytes);
                due.push(index);
            }
        }
        due.into_iter().try_for_each(|index| self.serve(now, index, done))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        for Slot { circuit, source, .. } in &mut self.slots {
            circuit.close();
            circuit.transmit(clock::now(), &mut |packet| self.outbox.push(packet.to, *source, 0, packet.bytes));
        }
        self.socket.send(&mut self.outbox);
    }
}
