//! All that an endpoint decides about its circuits, with no I/O. What needs another node becomes an [`Errand`].

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, PublicKey, Stamp, wire};
use alibi_directory::calls::Enrolment;
use alibi_directory::{Admissions, View};
use alibi_onion::client::Trip;
use alibi_onion::endpoint::{Decision, Event, Handle, Hello, Limits};
use alibi_onion::watch::Pulse;
use alibi_onion::{Endpoint, Incoming, NodeKeys, Outgoing};
use alibi_planner::Report;
use alibi_protocol::service::{Failure, MessageId, Reply, Request, ServiceList, Welcome};
use alibi_protocol::{Dismissal, Down, Up};
use alibi_records::credential::Admission;
use parking_lot::Mutex;
use rand::CryptoRng;

use crate::caller::Caller;
use crate::control::{self, Answer, Question};
use crate::leases::{self, Directory};
use crate::once::{Progress, Sender, Senders};
use crate::peers::Peers;
use crate::porch::Visitor;
use crate::shares::Shares;
use crate::strangers::Strangers;
use crate::tally::Tally;

/// Answers that may wait for a data cell fall due on this grid, so that many share a wake-up. Most have left by then.
const GRID_NS: u64 = 32_000_000;
/// While it cannot help, a thread spreads its clients' questions to this rate, within these waits.
const ASKS_PER_MS: usize = 1;
const SOONEST_MS: usize = 700;
const LATEST_MS: usize = 3_000;
/// How often a retry looks for the reply to its first attempt, which another thread may have.
const RETRY_LOOK: Duration = Duration::from_millis(10);
const SWEEP_LOOK: Duration = Duration::from_secs(1);
/// Twice the age that a read of the directory reaches while all is well.
const IN_TOUCH: Duration = Duration::from_secs(5);

/// What the directory has said of a caller. A guest has no admission.
type Word = Result<Option<Admission>, Dismissal>;

/// Who is owed a reply.
pub struct Asker {
    pub circuit: Handle,
    trip: Trip,
    /// Where a numbered message's reply is kept for its retries.
    numbered: Option<(Sender, u64)>,
}

/// What a circuit needs from beyond the endpoint.
pub enum Errand {
    /// Have a service answer, and then call [`Reception::reply`].
    Serve { asker: Asker, client: PublicKey, request: Request },
    /// Find the answer, and then call [`Reception::answer`].
    Ask(Question, Waiting),
    /// Pass it on to the planners.
    Feedback(Report),
    /// Ask the directory about this key, and then call [`Reception::looked_up`].
    LookUp(PublicKey),
}

/// A circuit that waits for a control message. It counts against that circuit's errands until it is dropped.
pub struct Waiting {
    circuit: Handle,
    due: Stamp,
    errand: Arc<()>,
}

impl Waiting {
    /// Whether its circuit has closed.
    pub fn has_gone(&self) -> bool {
        Arc::weak_count(&self.errand) == 0
    }
}

/// One thread's circuits.
pub struct Reception {
    key: PublicKey,
    circuit_key: [u8; 32],
    circuits: Endpoint<Caller>,
    admissions: Admissions,
    strangers: Strangers,
    services: ServiceList,
    /// While it is ailing, when it next tells its clients so.
    ailing: Option<Stamp>,
    /// The wall clock, for welcomes.
    date: Duration,
    /// The anchors root under which every circuit was last checked.
    checked_under: Hash,
    senders: Senders,
    peers: Peers,
    shares: Shares,
    /// Those that wait for a message that a service has.
    retries: Vec<(Handle, Trip, Sender, MessageId)>,
    look_at: Stamp,
    /// When a read of the directory began, which may not be the newest.
    read_begun: Option<Stamp>,
    tally: Tally,
}

impl Reception {
    pub fn new(key: PublicKey, keys: NodeKeys, admissions: Admissions, random: &mut impl CryptoRng) -> Self {
        let (senders, retries, look_at) = Default::default();
        let (peers, circuit_key) = (Peers::new(&keys), keys.circuit_key());
        let circuits = Endpoint::new(keys, Limits::default(), random)
            .with_votes(|caller: &Caller| caller.admission.map(|_| caller.key));
        Self {
            key,
            circuit_key,
            circuits,
            admissions,
            strangers: Strangers::default(),
            services: ServiceList::default(),
            ailing: None,
            date: Duration::ZERO,
            checked_under: Hash::ZERO,
            senders,
            peers,
            shares: Shares::default(),
            retries,
            look_at,
            read_begun: None,
            tally: Tally::default(),
        }
    }

    /// Makes it one of several that share a circuit key, any of which a retry may reach. Only the `first` sends their pulse.
    pub fn sharing(mut self, senders: Senders, pulse: Arc<Mutex<Pulse>>, first: bool) -> Self {
        (self.peers.pulse, self.peers.beats) = (pulse, first);
        Self { senders, ..self }
    }

    /// See [`Endpoint::stand`].
    pub fn stand(&mut self, in_place: bool) {
        self.circuits.stand(in_place);
    }

    /// See [`Endpoint::turn_away`].
    pub(crate) fn turn_away(&mut self, now: Stamp, visitor: &Visitor) {
        self.circuits.turn_away(now, visitor.from, visitor.id);
    }

    /// Takes the wall clock. Call it as the endpoint starts, and before each handshake.
    pub fn see_date(&mut self, date: Duration, now: Stamp) {
        self.date = date;
        self.circuits.see_time(now);
    }

    /// See [`Endpoint::see_time`].
    pub fn has_slept(&self) -> bool {
        self.circuits.has_slept()
    }

    /// Has it tell each client what it serves, so that one which may use any bureau can go on to another.
    pub fn serving(self, services: ServiceList) -> Self {
        Self { services, ..self }
    }

    /// Takes word of whether the instance is [ailing](Down::Ailing). Call it often.
    pub fn ail(&mut self, is_ailing: bool, now: Stamp) {
        const TELL_EVERY: Duration = Duration::from_secs(3);
        const RIDE_WAIT: Duration = Duration::from_millis(500);
        self.ailing = is_ailing.then(|| self.ailing.unwrap_or(now));
        if self.ailing.is_some_and(|due| due <= now) {
            self.ailing = Some(now + TELL_EVERY);
            let senders = self.circuits.circuits().filter(|(_, caller)| caller.sender.is_some());
            for circuit in Vec::from_iter(senders.map(|(circuit, _)| circuit)) {
                self.tell(circuit, &Down::Ailing, now + RIDE_WAIT);
            }
        }
    }

    /// Returns whether a circuit took the datagram.
    pub fn receive(&mut self, arrived: Stamp, packet: Incoming<'_>, directory: &impl Directory) -> bool {
        self.peers.vigil.receive(arrived, packet.bytes) || self.take(arrived, packet, None, directory)
    }

    /// Answers the creates that waited for the directory's word on a key. The error is what to tell her in its place.
    pub fn looked_up(
        &mut self,
        key: &PublicKey,
        found: Result<Enrolment, Dismissal>,
        now: Stamp,
        directory: &impl Directory,
    ) {
        let word = found.map(|enrolment| enrolment.admission);
        for mut create in self.strangers.release(key) {
            self.take(now, create.packet(), Some(word), directory);
        }
    }

    fn take(&mut self, arrived: Stamp, packet: Incoming<'_>, word: Option<Word>, directory: &impl Directory) -> bool {
        let mut stranger = None;
        let decide = |hello: Hello<'_>| {
            let (read, view) = (directory.read_begun(), directory.view());
            let caller = match signed(&hello) {
                Ok(greeting) => {
                    let Some(word) = word.or_else(|| known(&greeting, &self.admissions, &view, read, arrived)) else {
                        stranger = Some(greeting.key);
                        return Decision::Defer;
                    };
                    word.and_then(|admission| {
                        Caller::admit(&hello, &greeting, admission, &self.key, &view, &self.senders)
                    })
                    .map(|caller| (caller, greeting.credential))
                }
                Err(dismissal) => Err(dismissal),
            };
            let within_share = |it: (Caller, _)| self.shares.open(it.0.key).then_some(it).ok_or(Dismissal::OverShare);
            let caller = caller.and_then(within_share);
            self.tally.setups.count(caller.as_ref().err().map(Into::into));
            match caller {
                Ok((data, shown)) => {
                    if hello.carries_payload {
                        self.peers.pulse.lock().opened(hello.link);
                    }
                    let record = data.sender.as_ref().map_or(0, |sender| sender.record);
                    let welcome = Welcome {
                        record,
                        date_s: self.date.as_secs(),
                        is_ailing: self.ailing.is_some(),
                        credential: data.admission.map(|it| it.credential).filter(|hers| shown != Some(*hers)),
                        services: self.services.clone(),
                    };
                    Decision::Accept { data, welcome: welcome.encode() }
                }
                Err(dismissal) => Decision::Refuse { reason: wire::write(&dismissal) },
            }
        };
        let is_taken = self.circuits.receive(arrived, Incoming { bytes: &mut *packet.bytes, ..packet }, decide);
        if let Some(key) = stranger {
            self.strangers.hold(key, packet);
        }
        self.keep_to_shares();
        is_taken
    }

    /// What it has done since the last call.
    pub(crate) fn take_tally(&mut self) -> Tally {
        let (mut tally, rejected) = (std::mem::take(&mut self.tally), self.circuits.take_rejected());
        tally.setups.fail("busy", rejected.busy);
        tally.setups.fail("stale_key", rejected.stale_key);
        (tally.circuits, tally.buffered_bytes) = (self.circuits.circuit_count(), self.circuits.buffered_bytes());
        tally
    }

    fn keep_to_shares(&mut self) {
        let buffers = self.circuits.buffers().map(|(caller, bytes)| (caller.key, bytes));
        let greedy = self.shares.greedy(self.circuits.buffered_bytes(), buffers);
        for client in &greedy {
            tracing::warn!(%client, "a reporter held more than her share of memory, and has lost her circuits");
        }
        if !greedy.is_empty() {
            self.dismiss(|_, caller| greedy.contains(&caller.key).then_some(Dismissal::OverShare));
        }
    }

    fn dismiss(&mut self, why: impl Fn(&PublicKey, &Caller) -> Option<Dismissal>) {
        let dismiss = |(circuit, caller): (Handle, &Caller)| Some((circuit, why(&self.key, caller)?));
        let mut dismissed: Vec<_> = self.circuits.circuits().filter_map(dismiss).collect();
        dismissed.sort_unstable_by_key(|(circuit, _)| *circuit);
        for (circuit, dismissal) in dismissed {
            self.circuits.close(circuit, wire::write(&dismissal));
        }
    }

    /// Answers the messages that have arrived, up to the first that it cannot answer by itself.
    pub fn next_errand(&mut self, now: Stamp, directory: &impl Directory) -> Option<Errand> {
        if let Some(stranger) = self.strangers.next_unasked() {
            return Some(Errand::LookUp(stranger));
        }
        loop {
            let errand = match self.circuits.next_event()? {
                Event::Request { circuit, trip, request } => self.request(circuit, trip, &request, now, directory),
                Event::Control { circuit, message } => self.control(circuit, &message, now, directory),
                Event::Closed { data, .. } => {
                    self.peers.pulse.lock().closed(&data.link);
                    self.shares.close(&data.key);
                    None
                }
            };
            if errand.is_some() {
                return errand;
            }
        }
    }

    /// If the circuit is gone or full, the reply is lost like a packet.
    pub fn reply(&mut self, Asker { circuit, trip, numbered }: Asker, reply: &Reply) {
        self.tally.requests.count(if let Reply::Failed(why) = reply { Some(why.into()) } else { None });
        let reply = wire::write(reply);
        numbered.into_iter().for_each(|(sender, number)| sender.finish(number, &reply));
        let _lost = self.circuits.reply(circuit, trip, reply);
        self.keep_to_shares();
    }

    pub fn answer(&mut self, waiting: Waiting, answer: &Down) {
        let due = if matches!(answer, Down::NotSaved(..)) { Stamp::default() } else { waiting.due };
        self.tell(waiting.circuit, answer, due);
    }

    /// If the circuit is gone or full, the message is lost like a packet, and the client asks again.
    pub fn tell(&mut self, circuit: Handle, message: &Down, due: Stamp) {
        self.tally.told(message);
        for bytes in [wire::write(message)].into_iter().chain(wire::planted_kind()) {
            let _lost = self.circuits.send_control(circuit, bytes, due);
        }
        let in_need = match message {
            Down::Lease(lease) => Duration::from_millis(lease.read_age_ms.into()) > leases::OLD_READ,
            other => matches!(other, Down::NoLease { .. } | Down::Plan { answer: None, .. }),
        };
        if in_need {
            let after_ms = (self.circuits.circuit_count() / ASKS_PER_MS).clamp(SOONEST_MS, LATEST_MS) as u16;
            self.tell(circuit, &Down::ComeBack { after_ms }, due);
        }
    }

    /// Closes the circuits that the directory's news rules out. Returns false if it can rule out none.
    pub fn recheck(&mut self, view: &View, roster_changed: bool) -> bool {
        if !roster_changed && self.checked_under == view.anchors.root() {
            return false;
        }
        self.checked_under = view.anchors.root();
        self.peers.follow(&self.key, view);
        self.dismiss(|endpoint, caller| caller.may_stay(endpoint, view).err());
        true
    }

    /// Hands out the packets to send. They must leave after `now` was read.
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        if self.look_at <= now {
            self.senders.sweep(now);
            self.retries.retain(|&(circuit, trip, ref sender, id)| match sender.begin(id) {
                Progress::Done(reply) => {
                    let _lost = self.circuits.reply(circuit, trip, reply);
                    false
                }
                _ => true,
            });
            self.look_at = now + if self.retries.is_empty() { SWEEP_LOOK } else { RETRY_LOOK };
        }
        self.circuits.transmit(now, out);
        if !self.has_slept() {
            self.peers.transmit(now, out);
        }
    }

    /// When to call [`Self::transmit`] at the latest.
    pub fn deadline(&self) -> Option<Stamp> {
        let retry = (!self.retries.is_empty()).then_some(self.look_at);
        [self.circuits.deadline(), retry, self.peers.deadline().filter(|_| !self.has_slept())]
            .into_iter()
            .flatten()
            .min()
    }

    fn request(
        &mut self,
        circuit: Handle,
        trip: Trip,
        request: &[u8],
        now: Stamp,
        directory: &impl Directory,
    ) -> Option<Errand> {
        let (caller, mut asker) = (self.circuits.data(circuit)?, Asker { circuit, trip, numbered: None });
        let (client, request) = (caller.key, Request::decode(request));
        if let (Some((_, Some(id))), Some(sender)) = (&request, caller.sender.clone()) {
            match sender.begin(*id) {
                Progress::New => asker.numbered = Some((sender, id.number)),
                Progress::Running => {
                    self.retries.push((circuit, trip, sender, *id));
                    self.look_at = self.look_at.min(now + RETRY_LOOK);
                    return None;
                }
                Progress::Done(reply) => return self.circuits.reply(circuit, trip, reply).ok().and(None),
            }
        }
        if !leases::knows_revocations(self.read_begun, now) {
            self.read_begun = directory.read_begun();
        }
        let failure = match request {
            _ if !leases::knows_revocations(self.read_begun, now) => Failure::NoDirectory,
            Some((request, _)) => return Some(Errand::Serve { asker, client, request }),
            None => Failure::Malformed,
        };
        self.reply(asker, &Reply::Failed(failure));
        None
    }

    fn control(&mut self, circuit: Handle, message: &[u8], now: Stamp, directory: &impl Directory) -> Option<Errand> {
        let decline = |kind| self.tell(circuit, &Down::Declined { kind }, now);
        let message = Up::read(message).map_err(decline).ok()?;
        let caller = self.circuits.data_mut(circuit)?;
        if let (Up::Claims(_) | Up::TryLog, Some(hers)) = (&message, caller.admission) {
            // The submitter looks for her credential there, and a circuit may outlast that memory.
            self.admissions.admit(&caller.key, Some(hers.credential), &directory.view().revocations, now);
        }
        let due = |within: Duration| {
            let past_grid = Duration::from_nanos((now + within).raw_ns % GRID_NS);
            now + within.saturating_sub(past_grid)
        };
        match control::answer(&self.key, &self.circuit_key, directory, caller, message, now)? {
            Answer::Now(answer, within) => {
                self.tell(circuit, &answer, due(within));
                None
            }
            Answer::Later(question, within, errand) => {
                Some(Errand::Ask(question, Waiting { circuit, due: due(within), errand }))
            }
            Answer::PassOn(feedback) => Some(Errand::Feedback(feedback)),
        }
    }
}

fn signed(hello: &Hello<'_>) -> Result<alibi_protocol::Hello, Dismissal> {
    let greeting = alibi_protocol::Hello::decode(hello.bytes)?;
    greeting.is_signed(&hello.binding.0).then_some(greeting).ok_or(Dismissal::NotEnrolled)
}

/// What can be said of a caller by a view that was `read` then. `None` if the directory must be asked.
///
/// A new circuit needs a credential of the running era, so that it outlasts that era's end.
fn known(
    greeting: &alibi_protocol::Hello,
    admissions: &Admissions,
    view: &View,
    read: Option<Stamp>,
    now: Stamp,
) -> Option<Word> {
    let admission = admissions.admit(&greeting.key, greeting.credential, &view.revocations, now);
    match (read, admission.filter(|it| it.era() == view.revocations.era())) {
        (Some(_), Some(admission)) => Some(Ok(Some(admission))),
        (Some(begun), None) if now.at_most_since(begun) < IN_TOUCH => None,
        _ => Some(Err(Dismissal::NotReady)),
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;
    use alibi_records::Network;

    use super::*;

    #[test]
    fn no_endpoint_by_itself_calls_a_key_unknown_or_admits_one_before_its_first_read() {
        let ([ana, directory], begun) = ([1, 2].map(|seed| Identity::from_seed([seed; 32])), Stamp::default());
        let (name, operator_keys, log_keys, replicas, witnesses) = Default::default();
        let (snapshot_keys, hers) = (vec![directory.public()], Admission::issue(&ana.public(), 0, &directory));
        let network = Network {
            format: 1,
            name,
            operator_keys,
            snapshot_keys,
            log_keys,
            directory: replicas,
            witnesses,
            retired: Vec::new(),
        };
        let said = |credential, read, age_s| {
            let greeting = alibi_protocol::Hello::new(&ana, credential, &[], u64::MAX);
            assert!(greeting.encode().len() <= alibi_onion::MAX_HELLO_BYTES);
            known(&greeting, &Admissions::new(&network), &View::default(), read, begun + Duration::from_secs(age_s))
        };
        assert_eq!([4, 6].map(|age_s| said(None, Some(begun), age_s)), [None, Some(Err(Dismissal::NotReady))]);
        assert_eq!(said(Some(hers.credential), Some(begun), 6), Some(Ok(Some(hers))));
        assert_eq!(said(Some(hers.credential), None, 0), Some(Err(Dismissal::NotReady)));
    }
}
