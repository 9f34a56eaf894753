//! One circuit, as the client sees it: its role, its round trips, and whether it is still alive.

use std::time::Duration;

use alibi_base::{Hash, Identity, Peer, PublicKey, Stamp, wire};
use alibi_onion::client::{Route, Trip};
use alibi_onion::crowd::Tolerance;
use alibi_onion::{Binding, ClientCircuit, LinkId, Outgoing};
use alibi_proof::{Policy, Reason, Timing, Timings};
use alibi_protocol::{Hello, Up};
use alibi_prover::{Calendar, Course, Gate, Moment, Outcome, Session, Tuning};
use alibi_records::credential::Credential;
use alibi_records::receipts::Link;
use alibi_records::snapshot::Entry;
use foldhash::HashMap;

use super::health::Health;
use super::lookout::Lookout;
use super::schedule::Ride;
use crate::Outlook;
use crate::attempt::{Attempt, Flight, Memory};
use crate::congestion::budget::Budget;
use crate::congestion::own_link::Service;
use crate::congestion::path::Path;
use crate::congestion::slack::{Slack, slack_us};
use crate::congestion::slowness::Slowness;
use crate::routing::chooser::Choice;
use crate::turn::{Turn, time};

/// The first probes of a new circuit, beside which its hops may be pinged.
const PINGED_PROBES: u32 = 2;
const JUST_HEARD: Duration = Duration::from_secs(1);
/// How long cues alone keep a circuit from being taken for dead.
const LATE_CUES: Duration = Duration::from_secs(6);
/// What busy machines add now and then, on top of her link's jitter.
const NO_QUEUE_US: u32 = 6_000;
/// A cell is late at her endpoint past this and so much of her jitter's reach. It is queued past so many times that, and half her slack.
const LATE_US: f32 = 1_000.0;
const LATE_REACH: f32 = 0.3;
const UNKNOWN_SLACK_US: f32 = 30_000.0;
const QUEUED_TIMES: f32 = 2.5;
/// The least and the most that cells may wait to share an echo, which spares packets and spends slack.
const ECHO_WAITS: [Duration; 2] = [Duration::from_micros(500), Duration::from_millis(5)];

/// In the order in which circuits are taken for control messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// The only role in which a round trip starts.
    Active,
    /// It has passed its probes, and is kept in case the active one fails.
    Standby,
    /// For control messages and the last replies: a bootstrap circuit, or one that will carry no more payload.
    Spare,
    /// Being built, or probed for the first time.
    Trying,
    /// Closed, with perhaps a last packet to send.
    Gone,
}

pub struct Circuit {
    pub wire: ClientCircuit,
    pub role: Role,
    pub relays: Vec<PublicKey>,
    pub endpoint: PublicKey,
    /// `None` on a bootstrap circuit.
    pub proving: Option<Box<Proving>>,
    pub health: Health,
    /// Once it has opened.
    pub calendar: Option<Calendar>,
    pub built: Stamp,
    /// The context that the endpoint is known to hold for this circuit.
    pub carried: Option<Hash>,
    pub entry: Peer,
    link: Link,
    /// Whether its TCP connection has failed.
    pub is_cut: bool,
    /// Whether it only asks if its endpoint is there, beside a circuit that works. Its failure says nothing of the network.
    pub is_call: bool,
    /// Whether it is left although it works, so that requests which have begun may finish.
    pub finishes_requests: bool,
}

/// What a circuit needs in order to prove.
pub struct Proving {
    pub course: Course,
    pub gate: Gate,
    pub hops: Vec<Entry>,
    pub instance: Peer,
    pub flights: HashMap<Trip, Flight>,
    /// Those of them that are timed, and wait for the word of both kernels.
    pub unsettled: Vec<(Trip, Outcome)>,
    pub cells_per_s: u32,
    pub choice: Choice,
    pub memory: Memory,
    pub service: Service,
    pub slowness: Slowness,
    pub lookout: Lookout,
    /// The cells of its latest reply.
    pub reply_cells: u32,
    /// The last round trip of which a reply cell has come.
    pub last_replied: Trip,
    pub least_rtt_us: u32,
    /// The latest times of a probe or round trip.
    pub last: Option<Timings>,
}

impl Proving {
    fn new(course: Course, nodes: &[Entry], choice: Choice) -> Box<Self> {
        let (endpoint, hops) = nodes.split_last().expect("a circuit has an endpoint");
        Box::new(Self {
            memory: Memory { process: course.process(), record: 0 },
            course,
            gate: Gate::default(),
            hops: hops.to_vec(),
            instance: endpoint.peer(),
            flights: HashMap::default(),
            unsettled: Vec::new(),
            cells_per_s: hops.iter().map(|hop| hop.capacity).fold(u32::MAX, u32::min),
            choice,
            service: Service::default(),
            slowness: Slowness::default(),
            lookout: Lookout::default(),
            reply_cells: 1,
            last_replied: 0,
            least_rtt_us: u32::MAX,
            last: None,
        })
    }

    /// Notes a probe's or round trip's times, and returns its slack.
    pub fn timed(&mut self, timings: Timings, slack: &mut Slack) -> Option<i32> {
        (self.least_rtt_us, self.last) = (self.least_rtt_us.min(timings.rtt_us), Some(timings));
        if let Some((stage, ..0)) = self.course.terms().tightest(&timings).filter(|_| timings.stages.len() > 1) {
            self.choice.late_stage = Some(stage as u8);
        }
        let fast_stage = self.course.terms().too_fast(&timings).map(|stage| stage as u8);
        self.choice.fast_stage = self.choice.fast_stage.or(fast_stage);
        self.slowness.note(timings.rtt_us - self.least_rtt_us);
        slack.measure(&self.course, &timings)
    }

    /// How long an answer spent in queues, beyond what jitter explains. On a crowded route they are its relays' own, and
    /// those do their own shedding.
    pub fn queue(&self, timings: &Timings, slack: &Slack) -> Duration {
        if self.choice.is_crowded() {
            return Duration::ZERO;
        }
        time(timings.rtt_us.saturating_sub(self.least_rtt_us)).saturating_sub(no_queue(slack))
    }

    /// Whether its verdicts may come late. One that has lost several is near its count, and must hear of the next at once.
    pub fn has_served_well(&self) -> bool {
        self.service.lost + self.service.narrow + self.service.unexplained < 2
    }

    /// The cells of an attempt's longer direction, if its reply is like the latest.
    pub fn paced_cells(&self, attempt: &Attempt) -> u32 {
        let (request, cells) = (&attempt.offer.request, |bytes: usize| 1 + (bytes / self.course.chunk_bytes()) as u32);
        let back = match request.room() {
            _ if attempt.is_message() => self.reply_cells,
            room if request.cargo().is_empty() => cells(room as usize),
            room => self.reply_cells.min(cells(room as usize)),
        };
        cells(request.cargo().len()).max(back)
    }

    pub fn outlook(&self, path: &Path, cue: Duration, link: Link) -> Outlook {
        let sealed = self.course.context();
        let max_rtt_us =
            |last: Timings| Some(last.rtt_us.saturating_add_signed(self.course.terms().tightest(&last)?.1 as i32));
        Outlook {
            bureau: sealed.context().endpoint_name.clone(),
            relays: sealed.relays().to_vec(),
            rtt: time(self.least_rtt_us),
            max_rtt: self.last.filter(|_| !self.course.is_anyway()).and_then(max_rtt_us).map(time),
            waived: sealed.context().session.waived.clone(),
            landmarks: sealed.context().landmarks().count(),
            link,
            cue,
            timing: self.course.timing(),
            bytes_per_s: [path.slow_rate(), path.greatest_rate(u32::MAX)]
                .map(|rate| (rate * f64::from(path.cell_bytes)) as u64),
        }
    }
}

/// How much later than the quickest an answer may be that met no queue.
pub fn no_queue(slack: &Slack) -> Duration {
    time(NO_QUEUE_US + slack.reach_us() as u32)
}

/// What a circuit that is to carry payload is built from.
pub struct Draw<'a> {
    pub session: &'a Session,
    /// Her policy, and her [bounds](crate::Profile::bounds).
    pub policies: [&'a Policy; 2],
    /// Its relays, and then its endpoint.
    pub nodes: &'a [Entry],
    pub choice: Choice,
    pub tuning: Tuning,
    pub slack: Slack,
}

fn hello(identity: &Identity, credential: Option<Credential>, sender: u64) -> impl FnOnce(&Binding) -> Vec<u8> {
    move |binding| Hello::new(identity, credential, &binding.0, sender).encode()
}

impl Circuit {
    /// A circuit for control messages alone. `None` if a hop's key is no key.
    pub fn bootstrap(
        route: &Route,
        link: Link,
        identity: &Identity,
        credential: Option<Credential>,
        turn: &mut Turn,
    ) -> Option<Self> {
        let hello = hello(identity, credential, turn.shared.sender);
        let wire = ClientCircuit::new(turn.now, &mut turn.shared.random, route, hello).ok()?;
        let entry = Peer { key: route.hops[0].key, address: route.hops[0].address };
        Some(Self::new(
            wire,
            (link, entry),
            route.hops.iter().map(|hop| hop.key).collect(),
            None,
            Slack::default(),
            turn,
        ))
    }

    pub fn for_payload(
        draw: Draw<'_>,
        identity: &Identity,
        credential: Option<Credential>,
        turn: &mut Turn,
    ) -> Result<Self, Reason> {
        let (Draw { session, policies, nodes, choice, tuning, slack }, hello) =
            (draw, hello(identity, credential, turn.shared.sender));
        let (course, wire) =
            Course::build(session.record(), policies, nodes, tuning, turn.now, &mut turn.shared.random, hello)?;
        let proving = Proving::new(course, nodes, choice);
        let entry = nodes[0].as_entry(tuning.ipv6_only).ok_or(Reason::PastLimits)?;
        Ok(Self::new(
            wire,
            (tuning.link, entry),
            nodes.iter().map(|node| node.key).collect(),
            Some(proving),
            slack,
            turn,
        ))
    }

    fn new(
        wire: ClientCircuit,
        (link, entry): (Link, Peer),
        mut relays: Vec<PublicKey>,
        proving: Option<Box<Proving>>,
        slack: Slack,
        turn: &mut Turn,
    ) -> Self {
        turn.open(wire.id(), link, entry);
        let endpoint = relays.pop().expect("a circuit has an endpoint");
        let health = Health::new(slack, relays.len(), proving.is_some(), turn.now);
        let role = if proving.is_some() { Role::Trying } else { Role::Spare };
        Self {
            wire,
            role,
            relays,
            endpoint,
            proving,
            health,
            calendar: None,
            built: turn.now,
            carried: None,
            entry,
            link,
            is_call: false,
            is_cut: false,
            finishes_requests: false,
        }
    }

    pub fn id(&self) -> LinkId {
        self.wire.id()
    }

    pub fn link(&self) -> Link {
        self.link
    }

    /// Her own bulk's queues are left to her pace, and a crowded relay's to its shedding.
    fn tolerance(&self) -> Option<Tolerance> {
        let slack = &self.health.slack;
        let jitter_us = LATE_US + LATE_REACH * slack.reach_us();
        let spare_us = Some(slack.mean_us() as f32).filter(|&us| us > 0.0).unwrap_or(UNKNOWN_SLACK_US);
        let slack_us = (QUEUED_TIMES * jitter_us).max(spare_us / 2.0);
        let is_telling = !self.is_crowded() && !self.carries_bulk();
        is_telling.then_some(Tolerance { jitter_us: jitter_us as u16, slack_us: slack_us as u16 })
    }

    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        self.wire.set_tolerance(self.tolerance());
        match &mut self.proving {
            Some(proving) => proving.course.transmit(&mut self.wire, now, out),
            None => self.wire.transmit(now, out),
        }
    }

    pub fn rtt(&self) -> Duration {
        self.wire.rtt()
    }

    pub fn is_open(&self) -> bool {
        self.role != Role::Gone && self.wire.is_open()
    }

    /// Whether it carries payload, or may yet. At most one circuit has each of those roles.
    pub fn is_chosen(&self) -> bool {
        matches!(self.role, Role::Active | Role::Standby | Role::Trying)
    }

    pub fn is_crowded(&self) -> bool {
        self.proving.as_ref().is_some_and(|proving| proving.choice.is_crowded())
    }

    /// Whether an answer that should have come has not, or has come late, and her own bulk does not explain that.
    pub fn is_in_doubt(&self) -> bool {
        self.is_open()
            && (self.wire.has_query() || self.health.is_silent() || self.health.is_late())
            && !self.carries_bulk()
    }

    pub fn carries_bulk(&self) -> bool {
        self.proving.iter().flat_map(|it| it.flights.values()).any(|flight| flight.attempt.is_bulk())
    }

    pub fn has_flights(&self) -> bool {
        self.proving.as_ref().is_some_and(|proving| !proving.flights.is_empty())
    }

    /// Whether its lookout has yet to learn if it stays late.
    pub fn is_watched(&self) -> bool {
        self.is_open() && self.proving.as_ref().is_some_and(|proving| proving.lookout.is_looking())
    }

    /// Shows its lookout a probe's or round trip's times, whatever its role.
    pub fn watch(&mut self, timings: Timings, now: Stamp) {
        if let Some(proving) = &mut self.proving
            && let Some(slack_us) = slack_us(&proving.course, &timings)
        {
            proving.lookout.timed(timings.stages, slack_us, self.health.slack, now);
        }
    }

    /// Now, by her clocks and by its endpoint's date, once it has opened.
    pub fn moment(&self, now: Stamp) -> Option<Moment> {
        self.calendar?.moment(&self.wire, now)
    }

    /// What the pace needs to know of it.
    pub fn path(&self) -> Option<Path> {
        let (proving, slack, seconds) = (self.proving.as_ref()?, &self.health.slack, |us: u32| f64::from(us) / 1e6);
        let is_echoed = proving.course.timing() == Timing::Echo;
        // A cell may bring a question and an answer, until cells come so fast that they share those.
        let echoes = if is_echoed { (2.0 / self.echo_wait().as_secs_f64()) as u32 } else { 0 };
        Some(Path {
            link: Some(self.id()),
            least_rtt_s: seconds(proving.least_rtt_us),
            rtt_s: seconds(proving.least_rtt_us) + 2.0 * self.wire.cue_time().as_secs_f64(),
            nearest_s: seconds(proving.choice.pings_us[0].unwrap_or(proving.last?.stages[0])),
            slack_s: seconds(slack.mean_us()),
            first_slack_s: seconds(slack.first_us()),
            jitter_s: seconds(slack.jitter_us() as u32),
            capacity: proving.cells_per_s,
            cells_per_s: proving.cells_per_s - echoes.min(proving.cells_per_s / 3 * 2),
            cell_bytes: proving.course.chunk_bytes() as u32,
            is_tcp: self.link() == Link::Tcp,
            is_echoed,
            ..Path::default()
        })
    }

    /// Lets cells wait for an echo for a quarter of the time that it usually has to spare.
    pub fn spend_slack(&mut self) {
        self.wire.set_echo_wait(self.echo_wait());
        self.wire.set_cue_life(Duration::from_secs_f64(self.path().map_or(0.0, |path| path.cue_s())));
    }

    fn echo_wait(&self) -> Duration {
        (time(self.health.slack.mean_us()) / 4).clamp(ECHO_WAITS[0], ECHO_WAITS[1])
    }

    pub fn ride(&self, now: Stamp) -> Ride {
        Ride(self.wire.next_cell_within(now))
    }

    /// Queues a control message. One that finds no room is as good as lost, and whoever asks asks again.
    pub fn say(&mut self, message: &Up, deadline: Stamp) {
        for bytes in [wire::write(message)].into_iter().chain(wire::planted_kind()) {
            self.wire.send_control(bytes, deadline).ok();
        }
        // A cell holds two anchors' entries with their paths, or one and the head.
        self.wire.send_early(if let Up::Lease(request) = message { 1 + request.landmarks.len() as u8 / 2 } else { 1 });
    }

    /// Gives up a round trip of which no cell has left.
    pub fn take_back(&mut self, trip: Trip) -> Option<Attempt> {
        let proving = self.proving.as_mut().filter(|_| self.wire.take_back(trip))?;
        proving.flights.remove(&trip).map(|flight| flight.attempt)
    }

    /// Ends its payload for good, resends included.
    pub fn retire(&mut self) {
        if !self.finishes_requests {
            self.wire.stop_payload();
        }
        self.health.excuse();
        if self.role != Role::Gone {
            self.role = Role::Spare;
        }
    }

    pub fn close(&mut self) {
        self.wire.close();
        self.role = Role::Gone;
    }

    /// Takes word that a control message's answer is late. If the endpoint has just been heard, the delay is behind
    /// it, and a slow log or planner must not hold payload up.
    pub fn answer_overdue(&mut self, turn: &mut Turn) {
        if !self.was_just_heard(turn.now) {
            self.health.unanswered(turn);
        }
    }

    pub fn doubt_unless_just_heard(&mut self, turn: &mut Turn) {
        if !self.was_just_heard(turn.now) {
            self.health.doubt(turn);
        }
    }

    fn was_just_heard(&self, now: Stamp) -> bool {
        now.at_most_since(self.health.last_heard) <= JUST_HEARD
    }

    /// Lets it ask after overdue replies, if that is allowed. While it is silent, its probes do the asking.
    pub fn mind_queries(&mut self, budget: &mut Budget, turn: &mut Turn) {
        let wanted = self.wire.has_query() && !self.health.is_silent();
        // Bulk can lose so many cells that only its proofs should pay for asking after them.
        let asks = match wanted && self.carries_bulk() {
            true => self.health.queries(self.wire.timeout() / 2, budget, turn),
            false => wanted && budget.take_for_query(turn),
        };
        self.wire.hold_queries(!asks);
    }

    /// Whether it is silent only in that its cues come too late for a probe to leave. Its probes will soon say which stage
    /// is slow, and nothing else can.
    fn is_cued(&self, turn: &mut Turn) -> bool {
        let Some((since, (_, came))) = self.health.silent_since().zip(self.wire.far_reading()) else { return false };
        !self.wire.cue_time().is_zero() && came > since && !turn.reached((came + JUST_HEARD).min(since + LATE_CUES))
    }

    /// Sends the probe that is due. Returns the first hop that does not answer, once it is given up for dead.
    pub fn probe(
        &mut self,
        any_heard: Option<Stamp>,
        lateness: Duration,
        budget: &mut Budget,
        turn: &mut Turn,
    ) -> Option<usize> {
        self.is_open().then_some(())?;
        let timeout = self.wire.timeout() + 2 * self.wire.cue_time() + lateness;
        if let Some(hop) = self.health.dead_hop(timeout, any_heard, turn).filter(|_| !self.is_cued(turn)) {
            return Some(hop);
        }
        // Its handshakes were allowed, and would only be wasted while its first probe waited.
        let is_first = self.role == Role::Trying && self.health.probes == 0;
        if budget.is_unheard() && self.is_in_doubt() && !budget.is_quiet(turn) {
            // Every other client may be asking too. A ping takes a quarter of a probe's packets, and shows a queue sooner.
            if self.health.hails(timeout, turn) && self.role != Role::Standby {
                self.wire.ping(0);
            }
            if self.health.is_silent() {
                return None;
            }
        }
        // A standby that is prompt shows that the other circuit's trouble is its own.
        let is_first = is_first || self.role == Role::Standby && self.health.probes == 0;
        if self.health.is_due(turn) && (is_first || budget.take(turn)) {
            let pinged = self.health.probe(timeout, any_heard, turn);
            self.wire.probe(turn.now).ok();
            // A ping goes half of the way on average.
            budget.spend(pinged.len() as f32 / 2.0);
            let is_new = self.role == Role::Trying && self.health.probes <= PINGED_PROBES;
            let curious = self.proving.as_ref().filter(|_| is_new).map_or(0, |proving| proving.choice.pinged_hops);
            pinged.chain(0..curious).for_each(|hop| self.wire.ping(hop));
        }
        None
    }
}
