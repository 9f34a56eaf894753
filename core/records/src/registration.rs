//! How a relay or endpoint gets into the directory: two datagram exchanges, with no connection.
//!
//! It asks for a ticket, which shows that it receives at its address, and sends it back inside a signed
//! descriptor. Requests are padded to be longer than their answers, and the padding ends with the version of cells.

mod stored;

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use alibi_base::version::{CELLS, Mismatch, Release};
use alibi_base::{Identity, PublicKey, Signature, Stamp, codec};
use alibi_proof::Point;
use rand::rngs::StdRng;
use rand::{CryptoRng, Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::snapshot::CircuitKey;
use crate::{Confirmation, Network};

/// The length of every request.
pub const REQUEST_BYTES: usize = 400;
const REGISTER_PURPOSE: &str = "alibi registration 1";
const REGISTER_ANCHOR_PURPOSE: &str = "alibi anchor registration 1";
const ENDORSE_PURPOSE: &str = "alibi relay endorsement 1";

const FIRST_RETRY: Duration = Duration::from_millis(300);
/// How often an anchor looks at its confirmation, and how soon after a standing it may ask again.
const HOLD_POLL: Duration = Duration::from_millis(100);
const ANCHOR_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(5);
/// A node that nobody has challenged for this long may have been dropped, and registers again.
const NEGLECT: Duration = Duration::from_secs(20);
/// How often a node that is being challenged confirms its standing anyway.
const REFRESH: Duration = Duration::from_secs(300);
/// The same for an anchor. Behind a router, only this shows the directory that its address has changed.
const ANCHOR_REFRESH: Duration = Duration::from_secs(15);
/// In the year 6325. Calendars end not long after.
const NO_DATE_S: u64 = 1 << 37;
const INQUIRY_MARK: &[u8] = b"alibi standing?";

/// What a node says of itself. Its IP address is the one that its registration comes from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "stored::Descriptor", into = "stored::Descriptor")]
pub struct Descriptor {
    pub port: u16,
    /// A second address, with the same port.
    pub ipv6: Option<Ipv6Addr>,
    pub circuit_key: CircuitKey,
    pub claimed: Point,
    pub capacity: u32,
    pub endorsement: Endorsement,
}

/// An operator's word that a relay is theirs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    pub operator: PublicKey,
    pub signature: Signature,
}

impl Endorsement {
    pub fn new(operator: &Identity, relay: &PublicKey) -> Self {
        Self { operator: operator.public(), signature: operator.sign(ENDORSE_PURPOSE, &relay.0) }
    }
}

/// The directory's note that an address asked at some point in its history. It dates a registration, so that
/// an old one cannot be replayed over a newer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub position: u64,
    pub seal: [u8; 16],
}

/// How long one process of a replica has run, on its raw clock. Anchors of release 0.9 check their own clocks by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    pub run: u64,
    pub ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub key: PublicKey,
    pub descriptor: Descriptor,
    pub ticket: Ticket,
    signature: Signature,
    /// Whether this run of the node checks its own place. Bare padding reads as false.
    pub checks_place: bool,
}

impl Registration {
    pub fn new(identity: &Identity, descriptor: Descriptor, ticket: Ticket) -> Self {
        Self::signed(identity, descriptor, ticket, false)
    }

    fn signed(identity: &Identity, descriptor: Descriptor, ticket: Ticket, checks_place: bool) -> Self {
        let signature = identity.sign(Self::purpose(checks_place), &codec::encode(&(&descriptor, ticket)));
        Self { key: identity.public(), descriptor, ticket, signature, checks_place }
    }

    fn purpose(checks_place: bool) -> &'static str {
        if checks_place { REGISTER_ANCHOR_PURPOSE } else { REGISTER_PURPOSE }
    }

    /// Whether both the node and its operator signed.
    #[must_use]
    pub fn is_signed(&self) -> bool {
        let Endorsement { operator, signature } = &self.descriptor.endorsement;
        self.key.verifies(
            Self::purpose(self.checks_place),
            &codec::encode(&(&self.descriptor, self.ticket)),
            &self.signature,
        ) && operator.verifies(ENDORSE_PURPOSE, &self.key.0, signature)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Echoed in the answer, so that only someone on the path could forge one.
    pub nonce: u64,
    /// `None` asks for a ticket.
    pub registration: Option<Registration>,
    /// It is only advice, and so is outside the signature.
    pub release: Release,
}

impl Request {
    pub fn new(nonce: u64, registration: Option<Registration>) -> Self {
        Self { nonce, registration, release: Release::own() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        bytes.resize(REQUEST_BYTES - 1, 0);
        // Counted from zero, so that bare padding is version 1.
        bytes.push(CELLS - 1);
        bytes
    }

    /// A request of another version is read no further than its nonce, and gives the answer that refuses it.
    pub fn decode(bytes: &[u8]) -> Option<Result<Self, Answer>> {
        let (version, padded) = bytes.split_last().filter(|_| bytes.len() == REQUEST_BYTES)?;
        Some(match Mismatch::check(CELLS, version.wrapping_add(1)) {
            Ok(()) => Ok(codec::decode_prefix(padded).ok()?.0),
            Err(mismatch) => {
                let (nonce, _) = codec::decode_prefix(padded).ok()?;
                Err(Answer::Standing { nonce, standing: Standing::Version(mismatch) })
            }
        })
    }
}

/// Asks for a node's standing, and changes nothing. A relay that is dropped is not told, and registering would list it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    pub nonce: u64,
    pub key: PublicKey,
}

impl Inquiry {
    pub fn encode(&self) -> Vec<u8> {
        [INQUIRY_MARK, &codec::encode(self)].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes.strip_prefix(INQUIRY_MARK)?).ok()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Ticket {
        nonce: u64,
        ticket: Ticket,
    },
    Standing {
        nonce: u64,
        standing: Standing,
    },
    /// Unasked, from a directory that was restored and may have forgotten the node. Anyone can forge one, so it counts
    /// only if it is as long as the registration that answers it.
    Reminder(Ticket),
}

impl Answer {
    /// A replica's date and uptime follow its answer. A reader skips whatever follows those.
    pub fn encode_dated(&self, wall: Duration, uptime: Uptime) -> Vec<u8> {
        codec::encode(&(self, wall.as_secs(), uptime))
    }

    /// `None` unless this is a ticket for that nonce.
    pub fn date_of_ticket(bytes: &[u8], asked: u64) -> Option<Duration> {
        let ((Self::Ticket { nonce, .. }, date_s), _) = codec::decode_prefix(bytes).ok()? else { return None };
        (nonce == asked && date_s < NO_DATE_S).then(|| Duration::from_secs(date_s))
    }

    pub fn reminder(ticket: Ticket) -> Vec<u8> {
        let mut bytes = codec::encode(&Self::Reminder(ticket));
        bytes.resize(REQUEST_BYTES, 0);
        bytes
    }
}

/// Whether the directory lists a node, and if not, why.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Volunteer,
    Landmark,
    Endpoint,
    /// It stopped answering challenges. Registering again lists it.
    Silent,
    /// The surveyors' timings show that it is not where it says.
    Contradicted,
    /// A landmark or endpoint says that it is outside its surveyed disc.
    NeedsSurvey,
    Banned,
    /// The directory, or this IP address, has all the relays that it may, or those at the address keep restarting.
    Full,
    /// The directory lists only nodes whose cells are of its own version.
    Version(Mismatch),
    /// A landmark or endpoint is in another boot than its survey names, or a restore voided that, and it has no proved disc.
    Unconfirmed,
    /// A volunteer that is listed as a restored directory had it, and has not registered since.
    Unheard,
    /// A landmark or endpoint whose run has yet to check its place. A landmark that was not told to then starts to.
    Unchecked,
    /// It was a landmark or endpoint, and its host is the cooperative's.
    Revoked,
    /// A volunteer registers from an address that would lead into each reporter's own network.
    PrivateAddress,
}

impl Standing {
    pub fn is_listed(self) -> bool {
        matches!(self, Self::Volunteer | Self::Landmark | Self::Endpoint | Self::Unheard)
    }
}

impl std::fmt::Display for Standing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Volunteer => "listed as a volunteer relay",
            Self::Landmark => "listed as a landmark",
            Self::Endpoint => "listed as an endpoint",
            Self::Silent => "not listed: it stopped answering challenges",
            Self::Contradicted => "not listed: it answers too fast to be at its stated place; correct the place",
            Self::NeedsSurvey => {
                "not listed: its place is not the surveyed one; correct its `position`, or `resurvey` it"
            }
            Self::Unconfirmed => {
                "not listed: its survey does not name this boot of its machine, or a restore of the directory voided it, \
                 and no steady anchor in service has timed it; check its place and run `alibi admin resurvey`"
            }
            Self::Unheard => "listed as a volunteer relay, but not heard from since the directory was restored",
            Self::Unchecked => "not listed: it is enrolled as an anchor, and has yet to check its place",
            Self::Revoked => "not listed: the network's operator revoked it, so stop it",
            Self::PrivateAddress => "not listed: it reaches the directory from a private address, which others cannot use",
            Self::Banned => "not listed: the network's operator banned it",
            Self::Full => {
                "not listed: too many relays are registered, in all or at this address, or those at this address have \
                 restarted too often; it will try again"
            }
            Self::Version(mismatch) => return write!(f, "not listed: the directory {mismatch}"),
        })
    }
}

/// The node's side. It has no I/O: send what it returns, from the socket that carries cells.
pub struct Registrar {
    identity: Identity,
    descriptor: Descriptor,
    registries: Vec<SocketAddr>,
    /// Those that were sent the registration, and have given no standing.
    tried: Vec<SocketAddr>,
    nonce: u64,
    /// A ticket that is not yet [cleared](Confirmation::clears_ticket), with whence and when it came.
    waiting: Option<(Ticket, SocketAddr, Stamp)>,
    due: Stamp,
    /// Until then it ignores reminders.
    reminded: Stamp,
    retry: Duration,
    /// How long a volunteer's standing lasts. It starts short, since a second address may be slow to come up.
    refresh: Duration,
    /// When the latest standing came; `None` while a registration is under way.
    settled: Option<Stamp>,
    standing: Option<Standing>,
    /// Whether this attempt still waits for its first ticket.
    asking: bool,
    random: StdRng,
    /// For a landmark or endpoint.
    confirmation: Option<Confirmation>,
}

/// What a landmark's or endpoint's survey needs, to keep it from working while its place is in doubt.
pub struct Hold {
    pub run: CircuitKey,
    pub confirmation: Confirmation,
}

impl Registrar {
    pub fn new(network: &Network, identity: Identity, descriptor: Descriptor, random: &mut impl CryptoRng) -> Self {
        let (nonce, due) = (random.random(), Stamp::default());
        Self {
            identity,
            descriptor,
            registries: network.registries(),
            tried: Vec::new(),
            nonce,
            waiting: None,
            due,
            reminded: due,
            retry: FIRST_RETRY,
            refresh: NEGLECT / 2,
            settled: None,
            standing: None,
            asking: false,
            random: StdRng::from_rng(random),
            confirmation: None,
        }
    }

    /// Takes the directory's replicas from a newer file.
    pub fn turn_to(&mut self, network: &Network) {
        self.registries = network.registries();
        self.tried.clear();
    }

    /// From now on it registers as an anchor, and [is held](Self::is_held) until the returned confirmation is set.
    pub fn hold(&mut self) -> Hold {
        let confirmation = self.confirmation.get_or_insert_default().clone();
        self.due = Stamp::default();
        Hold { run: self.descriptor.circuit_key, confirmation }
    }

    /// Sets the second address of its next registration.
    pub fn offer_ipv6(&mut self, address: Option<Ipv6Addr>) {
        self.descriptor.ipv6 = address;
    }

    /// Whether the node must ignore cells, because proofs would rest on a place that is not confirmed.
    pub fn is_held(&self, now: Stamp) -> bool {
        self.confirmation.as_ref().is_some_and(|confirmation| !confirmation.is_confirmed(now))
    }

    pub fn is_anchor(&self) -> bool {
        self.confirmation.is_some()
    }

    /// See [`Confirmation::is_steady`]. No volunteer is.
    pub fn is_steady(&self) -> bool {
        self.confirmation.as_ref().is_some_and(Confirmation::is_steady)
    }

    /// When to call [`Self::poll`].
    pub fn deadline(&self) -> Stamp {
        self.due
    }

    pub fn standing(&self) -> Option<Standing> {
        // One that its survey has yet to place may have been told more by the directory.
        let doubt = self.confirmation.as_ref().and_then(Confirmation::doubt);
        let refusal = self.standing.filter(|standing| !standing.is_listed() && doubt == Some(Standing::Unchecked));
        refusal.or(doubt).or(self.standing)
    }

    /// The datagrams that are due. The first replica to answer gets the registration. If no standing comes of it, that
    /// replica is passed over until the others have had their turns.
    pub fn poll(&mut self, now: Stamp) -> Vec<(SocketAddr, Vec<u8>)> {
        if now < self.due {
            return Vec::new();
        }
        if let Some((ticket, registry, came)) = self.waiting {
            self.waiting.take_if(|_| self.confirmation.as_ref().is_none_or(|it| it.clears_ticket(came, now)));
            self.due = now + if self.waiting.is_some() { HOLD_POLL } else { self.jittered(self.retry) };
            return Vec::from_iter(self.waiting.is_none().then(|| (registry, self.registration(ticket))));
        }
        // An anchor follows the directory, and so can see when it has been dropped.
        let content = self.confirmation.as_ref().is_some_and(Confirmation::is_listed)
            && self.standing.is_some_and(Standing::is_listed)
            && self.settled.is_some_and(|settled| now < settled + ANCHOR_REFRESH);
        if content || self.confirmation.as_ref().is_some_and(Confirmation::is_starting) {
            self.due = now + HOLD_POLL;
            return Vec::new();
        }
        if self.asking || self.tried.len() == self.registries.len() {
            self.tried.clear();
        }
        (self.settled, self.asking) = (None, true);
        self.due = now + self.jittered(self.retry);
        self.retry = (self.retry * 3 / 2).min(LONGEST_RETRY);
        let ask = Request::new(self.nonce, None).encode();
        let untried = self.registries.iter().filter(|registry| !self.tried.contains(registry));
        untried.map(|registry| (*registry, ask.clone())).collect()
    }

    pub fn registries(&self) -> &[SocketAddr] {
        &self.registries
    }

    /// Whether a datagram from this address belongs to [`Self::handle`].
    pub fn is_registry(&self, from: SocketAddr) -> bool {
        self.registries.contains(&from)
    }

    /// Takes a registry's datagram, and returns any to send back to it.
    pub fn handle(&mut self, from: SocketAddr, bytes: &[u8], now: Stamp) -> Option<Vec<u8>> {
        let (answer, _) = codec::decode_prefix(bytes).ok()?;
        match answer {
            Answer::Ticket { nonce, ticket } if nonce == self.nonce && self.asking && !self.tried.contains(&from) => {
                self.asking = false;
                self.tried.push(from);
                if self.confirmation.as_ref().is_some_and(|it| !it.clears_ticket(now, now)) {
                    (self.waiting, self.due) = (Some((ticket, from, now)), now + HOLD_POLL);
                    return None;
                }
                Some(self.registration(ticket))
            }
            Answer::Standing { nonce, standing } if nonce == self.nonce => {
                if matches!(standing, Standing::Version(_)) && self.standing != Some(standing) {
                    tracing::error!("this node is {standing}");
                }
                (self.standing, self.settled) = (Some(standing), Some(now));
                self.refresh = REFRESH.min(2 * self.refresh);
                self.tried.clear();
                let wait = if self.confirmation.is_some() { ANCHOR_RETRY } else { NEGLECT };
                (self.nonce, self.retry, self.due) = (self.random.random(), FIRST_RETRY, now + self.jittered(wait));
                None
            }
            Answer::Reminder(ticket) if bytes.len() == REQUEST_BYTES && !self.is_anchor() && self.reminded <= now => {
                self.reminded = now + FIRST_RETRY;
                Some(self.registration(ticket))
            }
            _ => None,
        }
    }

    fn registration(&self, ticket: Ticket) -> Vec<u8> {
        let registration = Registration::signed(&self.identity, self.descriptor.clone(), ticket, self.is_anchor());
        Request::new(self.nonce, Some(registration)).encode()
    }

    /// Between one and one and a half times as long, so that nodes started together drift apart.
    fn jittered(&mut self, wait: Duration) -> Duration {
        wait.mul_f64(self.random.random_range(1.0..1.5))
    }

    /// Notes a surveyor's challenge, which suggests that the node is still listed.
    pub fn challenged(&mut self, now: Stamp) {
        let listed_volunteer = self.confirmation.is_none() && self.standing.is_some_and(Standing::is_listed);
        if let Some(settled) = self.settled.filter(|_| listed_volunteer) {
            // Relays that started together, or that a restore brought back together, must not stay in step.
            let refresh = self.refresh.mul_f32(0.75 + f32::from(self.nonce as u8) / 512.0);
            self.due = (now + NEGLECT).min(settled + refresh).max(self.due);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_descriptor_without_ipv6_keeps_the_bytes_that_earlier_releases_stored() {
        let (node, claimed) = (Identity::from_seed([1; 32]), "1,2".parse().unwrap());
        let (circuit_key, endorsement) = (CircuitKey([7; 32]), Endorsement::new(&node, &node.public()));
        for port in [0, 1, 7400, u16::MAX] {
            let plain = Descriptor { port, ipv6: None, circuit_key, claimed, capacity: 9, endorsement };
            assert_eq!(codec::encode(&plain), codec::encode(&(port, circuit_key, claimed, 9_u32, endorsement)));
            let both = [Descriptor { ipv6: "2001:db8::1".parse().ok(), ..plain.clone() }, plain];
            assert_eq!(codec::decode(&codec::encode(&both)), Ok(both));
        }
    }

    fn registrar() -> Registrar {
        let (node, claimed) = (Identity::from_seed([1; 32]), "1,2".parse().unwrap());
        let (circuit_key, endorsement) = (CircuitKey([7; 32]), Endorsement::new(&node, &node.public()));
        let descriptor = Descriptor { port: 1, ipv6: None, circuit_key, claimed, capacity: 9, endorsement };
        let replica = |port| {
            let address = ([127, 0, 0, 1], port).into();
            crate::DirectoryReplica { key: node.public(), address, registry: address }
        };
        let ([operator_keys, snapshot_keys, log_keys], directory) =
            (Default::default(), (1..=4).map(replica).collect());
        let network = Network {
            format: Network::FORMAT,
            name: String::new(),
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses: None,
            retired: Vec::new(),
        };
        Registrar::new(&network, node, descriptor, &mut StdRng::seed_from_u64(1))
    }

    /// Answers its registration, and returns how many seconds pass until the next, while it is being challenged.
    fn next_after(registrar: &mut Registrar, standing: Standing) -> u64 {
        let (answer, start) = (Answer::Standing { nonce: registrar.nonce, standing }, registrar.deadline());
        registrar.handle(registrar.registries[0], &codec::encode(&answer), start);
        let asks = |&second: &u64| {
            let now = start + Duration::from_secs(second);
            registrar.challenged(now);
            !registrar.poll(now).is_empty()
        };
        (1..).find(asks).unwrap()
    }

    #[test]
    fn a_listed_anchor_learns_its_standing_at_once_and_keeps_showing_its_address() {
        let mut registrar = registrar();
        registrar.hold().confirmation.set_listed(true);
        assert!(next_after(&mut registrar, Standing::Unchecked) <= 3);
        assert_eq!(next_after(&mut registrar, Standing::Landmark), 15);
    }

    #[test]
    fn an_anchor_registers_only_once_its_survey_has_started() {
        let mut registrar = registrar();
        let confirmation = registrar.hold().confirmation;
        confirmation.set_starting();
        assert!((0..100).all(|_| registrar.poll(registrar.deadline()).is_empty()));
        confirmation.set(Stamp::default(), Some(Standing::Unchecked));
        assert!(!registrar.poll(registrar.deadline()).is_empty());
    }

    #[test]
    fn an_anchor_that_carries_cells_uses_a_ticket_only_once_its_clock_is_vouched_for() {
        for is_vouched_for in [true, false] {
            let mut registrar = registrar();
            let (confirmation, came) = (registrar.hold().confirmation, Stamp::default() + Duration::from_secs(2));
            confirmation.set_vouched(Some(1_000));
            confirmation.set(came, None);
            let (registry, _) = registrar.poll(came)[0];
            let ticket = Answer::Ticket { nonce: registrar.nonce, ticket: Ticket { position: 0, seal: [0; 16] } };
            assert_eq!(registrar.handle(registry, &codec::encode(&ticket), came), None);
            assert!((0..100).all(|_| registrar.poll(registrar.deadline()).is_empty()) && confirmation.holds_a_ticket());
            match is_vouched_for {
                true => confirmation.set_vouched(Some(2_000)),
                false => confirmation.set(came, Some(Standing::Unchecked)),
            }
            let [(to, request)] = &registrar.poll(registrar.deadline())[..] else { panic!("one datagram is due") };
            assert!(*to == registry && Request::decode(request).unwrap().unwrap().registration.is_some());
        }
    }

    #[test]
    fn a_new_volunteer_soon_offers_its_second_address_again() {
        let mut registrar = registrar();
        let waits = [(); 6].map(|()| next_after(&mut registrar, Standing::Volunteer));
        let is_within = |(wait, mean): (&u64, u64)| (mean * 3 / 4..=mean * 5 / 4).contains(wait);
        assert!(waits.iter().zip([24, 40, 80, 160, 300, 300]).all(is_within) && waits[4] != waits[5], "{waits:?}");
    }

    #[test]
    fn a_replica_that_gives_tickets_and_no_standing_is_passed_over() {
        let mut registrar = registrar();
        // They answer in the order of their ports, but for the last, which is dead.
        let attempt = |_| {
            let now = registrar.deadline();
            let mut asked = registrar.poll(now).into_iter().filter(|(registry, _)| registry.port() < 4);
            asked.find_map(|(registry, request)| {
                let nonce = Request::decode(&request)?.ok()?.nonce;
                let ticket = Answer::Ticket { nonce, ticket: Ticket { position: 0, seal: [0; 16] } };
                registrar.handle(registry, &codec::encode(&ticket), now).map(|_| registry.port())
            })
        };
        assert_eq!(Vec::from_iter((0..6).filter_map(attempt)), [1, 2, 3, 1, 2]);
    }

    #[test]
    fn a_node_of_another_version_is_told_which_side_is_older() {
        let request = Request::new(7, None);
        assert_eq!(Request::decode(&request.encode()), Some(Ok(request.clone())));
        for (change, told) in [(1, Mismatch::Older), (-1, Mismatch::Newer)] {
            let mut bytes = request.encode();
            bytes[1..REQUEST_BYTES - 1].fill(0xff);
            bytes[REQUEST_BYTES - 1] = bytes[REQUEST_BYTES - 1].wrapping_add_signed(change);
            let refusal = Answer::Standing { nonce: 7, standing: Standing::Version(told) };
            assert_eq!(Request::decode(&bytes), Some(Err(refusal)));
        }
    }
}
