//! Joins what clients tell with the routes that the wire saw, and gives each finished round trip to the judge.
//! It holds only the round trips that are under way.

use std::io::{self, Write};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_earth::{NodeId, Trail};
use alibi_judge::{Judge, Outcome, Sent, Trip, TripId};
use alibi_net::clock;
use alibi_proof::Verdict;
use alibi_records::receipts::{ClaimId, SessionId};
use alibi_world::{Action, Policy};
use foldhash::{HashMap, HashSet};

use super::output::Sink;
use crate::load::talk::{News, What};
use crate::stage::cast::Part;
use crate::stage::physics;
use crate::stage::scenery::Scenery;
use crate::timeline::Timeline;

/// A trail that no round trip has claimed for this long is of a stray cell, or of another host's client.
const TRAIL_LIFETIME: Duration = Duration::from_secs(5);

pub enum Input {
    News(Vec<News>),
    /// An event took effect at this reading of the raw clock.
    Applied(u64, Action),
}

pub struct Recorder<'a> {
    stage: &'a Scenery,
    pub timeline: Timeline,
    pub judge: Judge,
    history: Sink,
    /// For each client, whether its round trips are written out.
    kept: &'a [bool],
    policies: Vec<Policy>,
    relays: HashMap<PublicKey, usize>,
    open: HashMap<u64, Trip>,
    tags: HashMap<TripId, u64>,
    pub settled: HashSet<usize>,
    pub sessions: HashSet<SessionId>,
    /// When a client was first told of a Proved receipt, on the raw clock.
    pub first_proved_ns: Option<u64>,
}

pub fn trip_id(id: ClaimId) -> TripId {
    TripId { session: u128::from_be_bytes(id.session.0), seq: id.seq }
}

fn claim_id(id: TripId) -> ClaimId {
    ClaimId { session: SessionId(id.session.to_be_bytes()), seq: id.seq }
}

impl<'a> Recorder<'a> {
    pub fn new(stage: &'a Scenery, history: Sink, kept: &'a [bool]) -> Self {
        let relays = (0..stage.world.relays.len()).map(|relay| (stage.cast.member(stage.cast.relay(relay)).key, relay));
        Self {
            stage,
            timeline: Timeline::at(0.0),
            judge: Judge::new(stage.world.clone()),
            history,
            kept,
            policies: stage.world.clients.iter().map(|client| client.policy).collect(),
            relays: relays.collect(),
            open: HashMap::default(),
            tags: HashMap::default(),
            settled: HashSet::default(),
            sessions: HashSet::default(),
            first_proved_ns: None,
        }
    }

    /// Records until every sender is gone.
    pub fn record_all(&mut self, inputs: Receiver<Input>) -> io::Result<()> {
        let mut swept = Instant::now();
        for input in inputs {
            self.record(input)?;
            if swept.elapsed() > TRAIL_LIFETIME {
                // The age counts back from the news in hand, which may itself be old.
                let age = TRAIL_LIFETIME + self.backlog();
                self.forget_strays(clock::raw_ns().saturating_sub(age.as_nanos() as u64));
                swept = Instant::now();
            }
        }
        self.end()
    }

    /// Forgets the routes from before this time that belong to no round trip under way.
    pub fn forget_strays(&self, before_ns: u64) {
        self.stage.wire.forget_trails(before_ns, |tag| self.open.contains_key(&tag));
    }

    /// What is still under way has no known outcome.
    pub fn end(&mut self) -> io::Result<()> {
        let mut unfinished: Vec<_> = self.open.iter().map(|(&tag, trip)| (trip.offered_us, tag)).collect();
        unfinished.sort_unstable();
        unfinished.into_iter().try_for_each(|(_, tag)| self.finish(tag))?;
        self.history.flush()
    }

    /// How long ago the newest round trip under way was offered.
    fn backlog(&self) -> Duration {
        let newest_s = self.open.values().map(|trip| trip.offered_us).max().map(|us| us as f64 / 1e6);
        Duration::from_secs_f64(newest_s.map_or(0.0, |newest_s| (self.timeline.now_s() - newest_s).max(0.0)))
    }

    pub fn record(&mut self, input: Input) -> io::Result<()> {
        match input {
            Input::News(news) => return news.into_iter().try_for_each(|news| self.hear(news)),
            Input::Applied(at_ns, action) => self.judge.applied(self.timeline.micros(at_ns), &action),
        }
        Ok(())
    }

    pub fn hear(&mut self, News { client, at_ns, what }: News) -> io::Result<()> {
        let (at_us, policy) = (self.timeline.micros(at_ns), self.policies[client]);
        match what {
            What::Asks(policy) => self.policies[client] = policy,
            What::Settled => drop(self.settled.insert(client)),
            What::Offered { tag } => {
                let trip =
                    Trip { client, policy, outcome: Outcome::Refused, reason: None, offered_us: at_us, sent: None };
                self.open.insert(tag, trip);
            }
            What::Refused { tag, cause } => {
                self.trip(tag).reason = Some(cause);
                self.finish(tag)?;
            }
            What::Sent { tag, id, relays, snapshot } => {
                let sent = self.sent(client, trip_id(id), relays, snapshot, at_us);
                self.tags.insert(sent.id, tag);
                self.sessions.insert(id.session);
                let trip = self.trip(tag);
                (trip.policy, trip.outcome, trip.sent) = (policy, Outcome::Unknown, Some(sent));
            }
            What::Replied { tag, intact } => {
                self.note(tag, |sent| (sent.replied_us, sent.reply_wrong) = (Some(at_us), !intact))
            }
            What::Counted { tag } => self.note(tag, |sent| sent.judged_us = sent.judged_us.or(Some(at_us))),
            What::Ended { tag, last_payload_ns, verdict } => {
                let last_payload_us = self.timeline.micros(last_payload_ns);
                self.note(tag, |sent| sent.last_payload_us = last_payload_us);
                if let (Some(trip), Verdict::Unproved(reason)) = (self.open.get_mut(&tag), verdict) {
                    (trip.outcome, trip.reason) = (Outcome::Unproved, Some(reason.name().into()));
                }
            }
            What::Saved { id, verdict, restarted } => return self.saved(trip_id(id), verdict, restarted, at_ns),
        }
        Ok(())
    }

    fn trip(&mut self, tag: u64) -> &mut Trip {
        self.open.get_mut(&tag).expect("a client refuses or sends only what it was offered, and only once")
    }

    fn note(&mut self, tag: u64, change: impl FnOnce(&mut Sent)) {
        self.open.get_mut(&tag).and_then(|trip| trip.sent.as_mut()).map(change);
    }

    fn sent(&self, client: usize, id: TripId, relays: [PublicKey; 3], snapshot: u64, sent_us: i64) -> Sent {
        let key = self.stage.cast.member(self.stage.cast.client(client)).key;
        let shards = self.stage.world.settings.infrastructure.shards as u16;
        Sent {
            id,
            shard: alibi_records::receipts::Session::start(key, [0; 16], shards, None).shard.into(),
            relays: relays.map(|key| self.relays[&key]),
            endpoint: self.stage.world.clients[client].endpoint,
            snapshot,
            sent_us,
            last_payload_us: sent_us,
            replied_us: None,
            judged_us: None,
            saved_us: None,
            injected_us: 0,
            reply_wrong: false,
            legs: Default::default(),
        }
    }

    /// A client on an old disk may be told again of a round trip that is finished.
    fn saved(&mut self, id: TripId, verdict: Verdict, restarted: bool, at_ns: u64) -> io::Result<()> {
        let Some(&tag) = self.tags.get(&id) else { return Ok(()) };
        let (at_us, proved) = (self.timeline.micros(at_ns), verdict.is_proved());
        self.note(tag, |sent| {
            sent.saved_us = Some(at_us);
            // After a restart its circuit is gone, so being told is all the counting there is.
            sent.judged_us = sent.judged_us.or((restarted && !proved).then_some(at_us));
        });
        let trip = self.trip(tag);
        trip.outcome = if proved { Outcome::Proved } else { Outcome::Unproved };
        trip.reason = verdict.reason().map(|reason| reason.name().into());
        self.first_proved_ns = self.first_proved_ns.or(proved.then_some(at_ns));
        self.finish(tag)
    }

    fn finish(&mut self, tag: u64) -> io::Result<()> {
        let mut trip = self.open.remove(&tag).expect("it is under way");
        let mut id = claim_id(TripId { session: 0, seq: 0 });
        let mut trail = Trail::default();
        if let Some(sent) = &mut trip.sent {
            self.tags.remove(&sent.id);
            id = claim_id(sent.id);
            trail = self.stage.wire.take_trail(tag);
            add_truth(self.stage, trip.client, trip.policy, sent, &trail);
        }
        // A long run keeps no history, and could not be repeated packet for packet.
        if self.judge.trip(&trip) && trip.outcome == Outcome::Proved {
            tracing::error!(?trip, ?trail, "a Proved round trip broke its policy");
        }
        if self.kept[trip.client] {
            trip.write_history(&self.stage.world, id, id.session, &mut self.history)?;
        }
        Ok(())
    }
}

fn add_truth(stage: &Scenery, client: usize, policy: Policy, sent: &mut Sent, trail: &Trail) {
    let reached = trail.0.iter().find_map(|crossing| match stage.cast.member(crossing.to).part {
        Part::Endpoint(index) => Some((crossing.to, index)),
        _ => None,
    });
    let endpoint = reached.map_or(NodeId::MAX, |(id, _)| id);
    sent.endpoint = reached.map(|(_, index)| index).or(sent.endpoint);
    let [entry, middle, exit] = sent.relays.map(|relay| stage.cast.relay(relay));
    let path = [stage.cast.client(client), entry, middle, exit, endpoint];
    sent.legs = trail
        .legs(path)
        .map(|leg| leg.into_iter().map(|route| route.into_iter().map(physics::place).collect()).collect());

    let links = path.windows(2).flat_map(|link| [(link[0], link[1]), (link[1], link[0])]);
    let cell_us: u32 = links.filter_map(|(from, to)| trail.crossing(from, to)).map(|crossing| crossing.delay_us).sum();
    // A never-twice cell waits for a doorbell and a token before it leaves for either end. Those carry no tag, so
    // only their least delay is taken off, and the rest counts as the product's overhead.
    let outer = [(path[0], entry), (entry, path[0]), (exit, endpoint), (endpoint, exit)];
    let doorbells = outer.into_iter().filter(|_| policy.never_twice).filter_map(|(from, to)| trail.crossing(from, to));
    let service_us = sent.endpoint.map_or(0.0, |endpoint| stage.world.endpoints[endpoint].service_ms * 1e3);
    sent.injected_us =
        i64::from(cell_us + doorbells.map(|crossing| crossing.floor_us).sum::<u32>()) + service_us as i64;
}
