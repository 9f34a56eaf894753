//! Joins what clients tell with the routes that the Earth saw, and gives each finished round trip to the judge.
//! It holds only the round trips that are under way.

use std::io::{self, Write};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_client::RestNews;
use alibi_earth::{NodeId, Trail};
use alibi_judge::{Judge, Outcome, Probe, Rests, Sent, Trip, TripId};
use alibi_net::clock;
use alibi_proof::Verdict;
use alibi_records::receipts::{ClaimId, SessionId};
use alibi_world::{Action, Policy};
use foldhash::{HashMap, HashSet};

use super::output::Sink;
use crate::load::talk::{News, What};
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
    instances: HashMap<PublicKey, (usize, usize)>,
    open: HashMap<u64, Trip>,
    tags: HashMap<TripId, u64>,
    /// For each attempt at an offer that has more than one, the first one's tag.
    firsts: HashMap<u64, u64>,
    retried: HashMap<u64, Attempts>,
    /// By each uploading client and its circuit's sorted relays.
    rests: HashMap<(usize, Vec<PublicKey>), Resting>,
    pub settled: HashSet<usize>,
    pub sessions: HashSet<SessionId>,
    /// When a client was first told of a Proved receipt, on the raw clock.
    pub first_proved_ns: Option<u64>,
}

/// The attempts at one offer.
#[derive(Default)]
struct Attempts {
    /// How many are under way, besides one.
    others: usize,
    finished: Vec<Trip>,
}

/// What a client has told of a circuit's rests since its latest round trip, which was of this session.
#[derive(Default)]
struct Resting {
    session: u128,
    told: Rests,
    probes_left_us: HashMap<u32, i64>,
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
        let instances = (0..).zip(&stage.cast.members).filter_map(|(id, it)| Some((it.key, stage.cast.instance(id)?)));
        Self {
            stage,
            timeline: Timeline::at(0.0),
            judge: Judge::new(stage.world.clone()),
            history,
            kept,
            policies: stage.world.clients.iter().map(|client| client.policy).collect(),
            relays: relays.collect(),
            instances: instances.collect(),
            open: HashMap::default(),
            tags: HashMap::default(),
            firsts: HashMap::default(),
            retried: HashMap::default(),
            rests: HashMap::default(),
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
        self.stage.earth.forget_trails(before_ns, |tag| self.open.contains_key(&tag));
    }

    /// What is still under way has no known outcome.
    pub fn end(&mut self) -> io::Result<()> {
        let mut unfinished: Vec<_> = self.open.iter().map(|(&tag, trip)| (trip.offered_us, tag)).collect();
        unfinished.sort_unstable();
        unfinished.into_iter().try_for_each(|(_, tag)| self.finish(tag))?;
        self.stage.served.repeated().into_iter().for_each(|tag| self.judge.ran_twice(tag));
        self.stage
            .links
            .addresses_shown()
            .into_iter()
            .for_each(|(client, node)| self.judge.address_shown(client, node));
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
            What::Offered { tag, cargo } => {
                drop(self.open.insert(tag, Trip { cargo, ..Trip::offered(client, policy, at_us) }))
            }
            What::Refused { tag, cause } => {
                let trip = self.trip(tag);
                (trip.reason, trip.refused_us) = (Some(cause), Some(at_us));
                self.finish(tag)?;
            }
            What::Sent { tag, id, relays, instance, snapshot, shard, waived } => {
                let meant_for = self.instances.get(&instance).copied();
                let mut sent = Sent {
                    shard: shard.into(),
                    meant_for,
                    waived,
                    ..self.sent(client, trip_id(id), &relays, snapshot, at_us)
                };
                if self.stage.world.clients[client].uploads {
                    let (session, resting) = (sent.id.session, self.resting(client, relays));
                    let told = std::mem::take(&mut resting.told);
                    if std::mem::replace(&mut resting.session, session) == session {
                        sent.rests = told;
                    }
                }
                self.tags.insert(sent.id, tag);
                self.sessions.insert(id.session);
                let trip = self.trip(tag);
                (trip.policy, trip.outcome, trip.sent) = (policy, Outcome::Unknown, Some(sent));
            }
            What::Replied { tag, intact } => {
                self.note(tag, |sent| (sent.replied_us, sent.reply_wrong) = (Some(at_us), !intact))
            }
            What::Failed { tag } => self.note(tag, |sent| (sent.replied_us, sent.service_failed) = (Some(at_us), true)),
            What::Counted { tag } => self.note(tag, |sent| sent.judged_us = sent.judged_us.or(Some(at_us))),
            What::Ended { tag, last_payload_ns, verdict, cells, retry } => {
                let last_payload_us = self.timeline.micros(last_payload_ns);
                self.note(tag, |sent| (sent.last_payload_us, sent.cells) = (last_payload_us, cells));
                retry.into_iter().for_each(|next| self.retry(tag, next));
                if let (Some(trip), Verdict::Unproved(reason)) = (self.open.get_mut(&tag), verdict) {
                    (trip.outcome, trip.reason) = (Outcome::Unproved, Some(reason.name().into()));
                }
            }
            What::Rest { relays, news } => {
                let Resting { told, probes_left_us, .. } = self.resting(client, relays);
                match news {
                    RestNews::Began => told.began_us.push(at_us),
                    RestNews::ProbeLeft(probe) => _ = probes_left_us.insert(probe, at_us),
                    RestNews::ProbeCame { probe, in_time } => {
                        let left_us = probes_left_us.remove(&probe);
                        told.probes.extend(left_us.map(|left_us| Probe { left_us, came_us: at_us, in_time }));
                    }
                }
            }
            What::Saved { id, verdict, restarted } => return self.saved(trip_id(id), verdict, restarted, at_ns),
        }
        Ok(())
    }

    fn resting(&mut self, client: usize, mut relays: Vec<PublicKey>) -> &mut Resting {
        relays.sort_unstable();
        self.rests.entry((client, relays)).or_default()
    }

    fn retry(&mut self, tag: u64, next: u64) {
        let &mut Trip { client, policy, offered_us, ref cargo, .. } = self.trip(tag);
        let again = Trip { cargo: cargo.clone(), ..Trip::offered(client, policy, offered_us) };
        self.open.insert(next, again);
        let first = *self.firsts.entry(tag).or_insert(tag);
        self.firsts.insert(next, first);
        self.retried.entry(first).or_default().others += 1;
    }

    fn trip(&mut self, tag: u64) -> &mut Trip {
        self.open.get_mut(&tag).expect("a client refuses or sends only what it was offered, and only once")
    }

    fn note(&mut self, tag: u64, change: impl FnOnce(&mut Sent)) {
        self.open.get_mut(&tag).and_then(|trip| trip.sent.as_mut()).map(change);
    }

    fn sent(&self, client: usize, id: TripId, relays: &[PublicKey], snapshot: u64, sent_us: i64) -> Sent {
        Sent {
            id,
            relays: relays.iter().map(|key| self.relays[key]).collect(),
            endpoint: self.stage.world.clients[client].endpoint,
            snapshot,
            sent_us,
            last_payload_us: sent_us,
            ..Sent::default()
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
        if let Some(sent) = &mut trip.sent {
            self.tags.remove(&sent.id);
            let trail =
                self.stage.earth.take_trail(tag, sent.replied_us.map(|at_us| self.timeline.end_of_micro(at_us)));
            add_truth(self.stage, trip.client, sent, &trail);
        }
        let Some(first) = self.firsts.remove(&tag) else { return self.judge_offer(&[trip]) };
        let mut attempts = self.retried.remove(&first).expect("an attempt at it was under way");
        // A later attempt that never left is no round trip.
        attempts.finished.extend(Some(trip).filter(|trip| trip.sent.is_some()));
        if let Some(others) = attempts.others.checked_sub(1) {
            self.retried.insert(first, Attempts { others, ..attempts });
            return Ok(());
        }
        attempts.finished.sort_by_key(|trip| trip.sent.as_ref().map(|sent| sent.sent_us));
        let mut each = attempts.finished.iter_mut().filter_map(|trip| trip.sent.as_mut());
        let first_id = each.next().map(|sent| sent.id);
        each.for_each(|sent| sent.retry_of = first_id);
        self.judge_offer(&attempts.finished)
    }

    fn judge_offer(&mut self, attempts: &[Trip]) -> io::Result<()> {
        // A long run keeps no history, and could not be repeated packet for packet.
        if self.judge.offer(attempts) {
            tracing::error!(?attempts, "a Proved round trip broke its policy");
        }
        let spell = |id: TripId| (claim_id(id).to_string(), claim_id(id).session.to_string());
        let mut kept = attempts.iter().filter(|trip| self.kept[trip.client]);
        kept.try_for_each(|trip| trip.write_history(&self.stage.world, spell, &mut self.history))
    }
}

fn add_truth(stage: &Scenery, client: usize, sent: &mut Sent, trail: &Trail) {
    let reached = trail.crossings.iter().find_map(|crossing| Some((crossing.to, stage.cast.instance(crossing.to)?)));
    let endpoint = reached.map_or(NodeId::MAX, |(id, _)| id);
    if let Some((_, (bureau, instance))) = reached {
        (sent.endpoint, sent.instance) = (Some(bureau), Some(instance));
    }
    sent.lost_cell = trail.lost_cell;
    let relays = sent.relays.iter().map(|&relay| stage.cast.relay(relay));
    let path = Vec::from_iter([stage.cast.client(client)].into_iter().chain(relays).chain([endpoint]));
    let places =
        |leg: Vec<Vec<_>>| leg.into_iter().map(|route| route.into_iter().map(physics::place).collect()).collect();
    sent.legs = trail.legs(&path).into_iter().map(places).collect();

    let links = path.windows(2).flat_map(|link| [(link[0], link[1]), (link[1], link[0])]);
    let cell_us: u32 = links.filter_map(|(from, to)| trail.crossing(from, to)).map(|crossing| crossing.delay_us).sum();
    let service_us = sent.endpoint.map_or(0.0, |endpoint| stage.world.endpoints[endpoint].service_ms * 1e3);
    sent.injected_us = i64::from(cell_us) + service_us as i64;
}
