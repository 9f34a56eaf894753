//! The instances of the bureaus that she allows, and which of them to try next.
//!
//! Each has one score: the slack that a circuit to it should have, less a little for each that has failed. The slack is
//! a guess from the map until a planner has named it. Slack past [`AMPLE_US`] counts for nothing, so clients that
//! could prove to several bureaus spread over them.
//!
//! One who would go anywhere lets the planner pick, and checks only that she has nothing against its choice.
//!
//! One that says it is ailing comes after those that may be well. Only its own word counts for that, since she cannot
//! tell its losses from her link's, or from those that a relay feigns.
//!
//! One that an earlier command has just left, since it was silent, slow or ailing, starts with a lower score.

use std::cell::Cell;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use alibi_base::{Hash, InUse, Peer, PublicKey, Stamp};
use alibi_proof::{AtLeast, Borders, Country, Disc, Point, Policy, Reason, Stage};
use alibi_protocol::Bureau;
use alibi_protocol::advice::{APART_KM, Cause, Plan, Refusal};
use alibi_protocol::service::{Failure, Reply, Request, ServiceList, Step, UPLOAD_PORT};
use alibi_records::receipts::Session;

use crate::attempt::PATIENCE;

/// Slack that even a mobile link's jitter seldom uses up.
const AMPLE_US: f32 = 25_000.0;
/// Slack that is worth a try, before she looks for more.
const ENOUGH_US: f32 = 3_500.0;
/// Each client likes each instance up to this much better, for no reason.
const WHIM_US: f32 = 2_000.0;
/// Another must be this much better than the one in hand, since moving costs a plan.
const LOYALTY_US: f32 = 2_000.0;
/// What each failed circuit after the first costs, and the Proved round trips that make up for one.
const FAILURE_US: f32 = 3_000.0;
const PROVED_PER_FAILURE: f32 = 10.0;
/// What a round trip on the Internet usually takes: for each kilometre between its ends, and for each end.
const USUAL_US_PER_KM: f32 = 18.0;
const USUAL_END_US: f32 = 4_000.0;
const KEPT_GAPS: usize = 65_536;
/// How long one that was refused or silent is passed over, unless every other is too.
const PASSED_FOR: Duration = Duration::from_secs(30);
/// How long later commands remember one that she has left.
const LEFT_FOR: Duration = Duration::from_secs(300);
/// How long she believes that one which she has turned away from lacks a service. Its operator may add any.
const LACKS_FOR: Duration = Duration::from_secs(300);
/// Once this many are ailing, the trouble is everyone's, and she looks no further.
const MOST_AILING: usize = 4;
const ANSWERS_KEPT: usize = 64;

#[derive(Default)]
pub struct Prospects {
    all: Vec<Prospect>,
    /// The place of the one that was looked up last. Each turn looks for the one in hand.
    latest: Cell<usize>,
    /// Whether any has ever been sought.
    has_sought: bool,
    /// The one in hand has been compared with the rest, and stays until a circuit to it fails.
    settled: bool,
    /// Until when the latest instance that she left for its silence is passed over.
    moved_until: Stamp,
    /// Until when she leaves no choice of bureau to a planner.
    picks_until: Stamp,
    /// Those that she has left, and when by the boot-time clock. After a reboot that only misleads her for as long again.
    left: Vec<(PublicKey, u64)>,
}

struct Prospect {
    bureau: Bureau,
    whim_us: f32,
    slack_us: f32,
    planned: bool,
    failures: f32,
    /// Circuits in a row on which only the endpoint was silent.
    silences: u8,
    passed_until: Stamp,
    refusal: Option<Refusal>,
    /// What it said in its last welcome.
    services: Option<ServiceList>,
    /// When she last turned away from it, unless it has welcomed her since.
    turned_from: Option<Stamp>,
    /// Whether it has each service that she has asked it about, since its welcome could not say.
    asked: Vec<(String, bool)>,
    /// Whether she went to it for a service that no other is known to have, and it was silent.
    is_sought: bool,
    /// From when it first said that it is ailing, until its latest word of that is old.
    ailing: Range<Stamp>,
    /// Whether it lacks the service that she examines. She leaves it as if it ailed, but that is nobody's trouble.
    lacks_examined: bool,
    /// Whether she had left it when it was listed, and has proved nothing there since.
    was_left: bool,
    /// How long its latest bootstrap circuit took to open, or by how much a circuit was late since.
    delay: Duration,
}

/// What limits the choice just now.
#[derive(Clone, Copy)]
pub struct Errand<'a> {
    pub now: Stamp,
    pub current: Option<PublicKey>,
    /// The request that is to leave next.
    pub request: Option<&'a Request>,
    /// Streams are open, and they live at the current instance.
    pub has_streams: bool,
    /// A message has left for the current instance and has no reply yet. No other may be asked for that.
    pub awaits_reply: bool,
}

/// The service that she herself wants. Programs may name one in several ways.
fn service_of(request: &Request) -> Option<&str> {
    match request {
        Request::Message { service, .. } => Some(service),
        Request::Stream { step: Step::Open { host, port: UPLOAD_PORT }, .. } => Some(host),
        Request::Masthead { .. } => Some(alibi_protocol::mail::SERVICE),
        _ => None,
    }
}

impl Prospect {
    fn said_of(&self, service: &str) -> Option<bool> {
        self.asked.iter().find(|(name, _)| name == service).map(|(_, has)| *has)
    }

    /// `None` until she has met it.
    fn may_have(&self, request: &Request) -> Option<bool> {
        let said = service_of(request).and_then(|service| self.said_of(service));
        Some(self.services.as_ref()?.may_serve(request) && said != Some(false))
    }

    fn score_us(&self) -> f32 {
        let grudge_us = if self.was_left { AMPLE_US } else { 0.0 };
        self.slack_us.min(AMPLE_US) + self.whim_us - FAILURE_US * (self.failures - 1.0).max(0.0) - grudge_us
    }
}

impl Prospects {
    /// Takes what [`Self::leave`] last returned.
    pub fn recalling(mut left: Vec<(PublicKey, u64)>, now: Stamp) -> Self {
        left.retain(|(_, at)| now.boot_ns.checked_sub(*at).is_some_and(|age| Duration::from_nanos(age) < LEFT_FOR));
        Self { left, ..Self::default() }
    }

    /// Keeps only which she has left.
    pub fn forget(&mut self, now: Stamp) {
        *self = Self::recalling(std::mem::take(&mut self.left), now);
    }

    /// Takes word that she turns away from one. If it was in trouble, returns what later commands should know.
    pub fn leave(&mut self, key: PublicKey, now: Stamp) -> Option<&[(PublicKey, u64)]> {
        self.get_mut(key)?.turned_from = Some(now);
        let is_ailing = |it: &Prospect| it.ailing.contains(&now) && !it.lacks_examined;
        self.get(key).filter(|it| it.silences > 0 || it.failures > 1.0 || is_ailing(it))?;
        self.note_left(key, now);
        Some(&self.left)
    }

    fn note_left(&mut self, key: PublicKey, now: Stamp) {
        self.left.retain(|(other, _)| *other != key);
        self.left.push((key, now.boot_ns));
    }

    pub fn delayed(&mut self, key: PublicKey, delay: Duration) {
        self.get_mut(key).into_iter().for_each(|it| it.delay = delay);
    }

    /// Takes word that a circuit to it is hopelessly late. If an earlier one to its place was as slow, or silent, the relays
    /// are not to blame. She then leaves the others there too, since they may share its link, and each try is slow.
    pub fn lags(&mut self, key: PublicKey, by: Duration, now: Stamp) {
        let place = self.get(key).map(|it| it.bureau.place);
        let there = || self.all.iter().filter(|it| Some(it.bureau.place) == place);
        if there().all(|it| it.delay < by * 3 / 4 && it.silences == 0) {
            return self.delayed(key, by);
        }
        let mut there = Vec::from_iter(there().map(|it| it.bureau.peer.key));
        let has_other_place = there.len() < self.all.len();
        there.retain(|other| *other == key || has_other_place);
        for other in there {
            self.note_left(other, now);
            self.get_mut(other).into_iter().for_each(|it| it.was_left = true);
        }
        self.ails(key, true, now);
    }

    /// Takes the instances that are known now, and keeps what it has learned of them.
    pub fn list<'a>(
        &mut self,
        known: impl Iterator<Item = &'a Bureau>,
        client: &PublicKey,
        from: Option<Point>,
        policy: &Policy,
    ) {
        let (known, mut earlier): (Vec<_>, _) = (known.collect(), std::mem::take(&mut self.all));
        let has_choice = known.iter().any(|bureau| bureau.place != known[0].place);
        for bureau in known {
            let whim = Hash::of_parts(&[&client.0, &bureau.peer.key.0]).0;
            let new = || Prospect {
                bureau: bureau.clone(),
                whim_us: WHIM_US * (1.0 - f32::from(u16::from_be_bytes([whim[0], whim[1]])) / 65_536.0),
                slack_us: if has_choice { likely_slack_us(from, bureau.place, policy) } else { 0.0 },
                planned: false,
                failures: 0.0,
                silences: 0,
                passed_until: Stamp::default(),
                refusal: None,
                services: None,
                turned_from: None,
                asked: Vec::new(),
                is_sought: false,
                ailing: Range::default(),
                lacks_examined: false,
                delay: Duration::ZERO,
                was_left: self.left.iter().any(|(key, _)| *key == bureau.peer.key),
            };
            self.all.push(earlier.extract_if(.., |it| it.bureau == *bureau).next().unwrap_or_else(new));
        }
        self.favour_own_instances(client);
    }

    /// Of a bureau's instances, she likes best the one in her slot. Her shard is picked the same way, so each instance
    /// sends to few shards, and its batches stay large however many there are of both.
    fn favour_own_instances(&mut self, client: &PublicKey) {
        self.all.sort_by(|Prospect { bureau: one, .. }, Prospect { bureau: other, .. }| {
            (&one.name, one.peer.key).cmp(&(&other.name, other.peer.key))
        });
        for instances in self.all.chunk_by_mut(|one, other| one.bureau.name == other.bureau.name) {
            let own = Session::slot(client, instances.len());
            for other in 0..instances.len() {
                if instances[other].whim_us > instances[own].whim_us {
                    (instances[own].whim_us, instances[other].whim_us) =
                        (instances[other].whim_us, instances[own].whim_us);
                }
            }
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn prefetch(&self) {
        self.all.get(self.latest.get()).into_iter().for_each(alibi_base::prefetch);
    }

    fn place_of(&self, key: PublicKey) -> Option<usize> {
        let is_it = |&place: &usize| self.all.get(place).is_some_and(|it| it.bureau.peer.key == key);
        [self.latest.get()].into_iter().chain(0..self.all.len()).find(is_it).inspect(|&place| self.latest.set(place))
    }

    fn get(&self, key: PublicKey) -> Option<&Prospect> {
        self.place_of(key).map(|place| &self.all[place])
    }

    fn get_mut(&mut self, key: PublicKey) -> Option<&mut Prospect> {
        self.place_of(key).map(|place| &mut self.all[place])
    }

    pub fn name(&self, key: PublicKey) -> Option<&str> {
        self.get(key).map(|prospect| &*prospect.bureau.name)
    }

    /// Whether the current one lacks the service that is wanted.
    pub fn lacks_service(&self, errand: Errand) -> bool {
        let current = errand.current.and_then(|key| self.get(key));
        current.is_some_and(|current| !self.may_serve(current, errand))
    }

    /// An instance's word that it lacks a service speaks for all only if every other has said so too.
    pub fn qualified(&self, from: PublicKey, request: &Request, reply: Reply) -> Reply {
        let may_have = |it: &Prospect| it.bureau.peer.key != from && it.may_have(request) != Some(false);
        match reply {
            Reply::Failed(Failure::Unlisted { listed }) if self.all.iter().any(may_have) => {
                Reply::Failed(Failure::UnlistedHere { listed })
            }
            Reply::Failed(Failure::Unreachable)
                if matches!(request, Request::Message { service, .. } if service == alibi_protocol::mail::SERVICE)
                    && self.all.iter().any(may_have) =>
            {
                Reply::Failed(Failure::UnreachableHere)
            }
            reply => reply,
        }
    }

    /// No service is worth her open streams. One that she has not met may have any, and is tried. If it then has to be
    /// passed over, it stays in question while another instance of its bureau has the service, since that one may give no
    /// lease. Otherwise it is waited for only if no other instance has spoken for its bureau, and the request is her own:
    /// programs ask for names that nobody has, and others wait behind them. One that is unlisted is never waited for.
    fn may_serve(&self, it: &Prospect, errand: Errand) -> bool {
        let Some(request) = errand.request.filter(|_| !errand.has_streams) else { return true };
        let is_recent = it.turned_from.is_none_or(|then| errand.now < then + LACKS_FOR);
        if let Some(may_have) = it.may_have(request).filter(|&may_have| may_have || is_recent) {
            return may_have;
        }
        if it.passed_until <= errand.now {
            return true;
        }
        let kin = || {
            self.all
                .iter()
                .filter(|kin| kin.services.is_some())
                .filter(|kin| kin.bureau.name == it.bureau.name)
                .flat_map(|kin| &kin.services)
        };
        let is_spoken_for = kin().next().is_some();
        let is_unlisted = it.refusal.as_ref().is_some_and(|refusal| refusal.cause == Cause::UnknownEndpoint);
        let is_programs =
            matches!(request, Request::Stream { step: Step::Open { port, .. }, .. } if *port != UPLOAD_PORT);
        let is_likely = kin().any(|services| services.may_serve(request)) || !(is_spoken_for || is_programs);
        is_likely && !is_unlisted
    }

    /// Those that the errand allows. If none has the service, any will do to say so.
    fn eligible(&self, errand: Errand) -> impl Iterator<Item = &Prospect> {
        let bound_to = errand.current.filter(|_| errand.has_streams).and_then(|key| self.name(key));
        let named = self.all.iter().filter(move |it| bound_to.is_none_or(|name| it.bureau.name == name));
        let serves = move |it: &&Prospect| self.may_serve(it, errand);
        let none_serves = !named.clone().any(|it| serves(&it));
        named.filter(move |it| none_serves || serves(it))
    }

    /// Takes an instance's own word on whether it is ailing.
    pub fn ails(&mut self, key: PublicKey, is_ailing: bool, now: Stamp) {
        let Some(it) = self.get_mut(key) else { return };
        let since = if it.ailing.contains(&now) { it.ailing.start } else { now };
        it.ailing = if is_ailing { since..now + PASSED_FOR } else { Range::default() };
    }

    /// Takes word that an instance has failed the trial of a service, perhaps since it `lacks_it`.
    pub fn failed_trial(&mut self, key: PublicKey, lacks_it: bool, now: Stamp) {
        self.ails(key, true, now);
        self.get_mut(key).into_iter().for_each(|it| it.lacks_examined = lacks_it);
    }

    /// The best instance to go to, if the current one is ailing and moving would lose nothing. One that was refused or
    /// silent when last tried is not worth a circuit that works. A busy client always awaits some reply, so replies hold
    /// her only for a while.
    pub fn refuge(&self, errand: Errand, is_listed: impl Fn(&PublicKey) -> bool) -> Option<PublicKey> {
        let is_ailing = |it: &&Prospect| it.ailing.contains(&errand.now);
        let current = self.get(errand.current?).filter(is_ailing)?;
        let is_held = errand.has_streams || errand.awaits_reply && errand.now < current.ailing.start + PATIENCE;
        if is_held || self.all.iter().filter(|it| is_ailing(it) && !it.lacks_examined).count() >= MOST_AILING {
            return None;
        }
        let may_be_well = |it: &&Prospect| {
            !is_ailing(it)
                && !it.lacks_examined
                && it.passed_until <= errand.now
                && it.silences == 0
                && it.refusal.is_none()
        };
        let well = self.eligible(errand).filter(may_be_well).filter(|it| is_listed(&it.bureau.peer.key));
        well.max_by(|one, other| one.score_us().total_cmp(&other.score_us())).map(|it| it.bureau.peer.key)
    }

    /// The most promising first.
    pub fn ranked(&self, errand: Errand) -> Vec<&Bureau> {
        let mut ranked: Vec<_> = self.eligible(errand).collect();
        ranked.sort_by_cached_key(|it| self.rank(it, errand));
        ranked.into_iter().map(|it| &it.bureau).collect()
    }

    pub fn ranked_keys(&self, errand: Errand) -> Vec<PublicKey> {
        self.ranked(errand).iter().map(|bureau| bureau.peer.key).collect()
    }

    pub fn best(&self, errand: Errand) -> Option<PublicKey> {
        self.eligible(errand).min_by_key(|it| self.rank(it, errand)).map(|it| it.bureau.peer.key)
    }

    fn rank(&self, it: &Prospect, errand: Errand) -> impl Ord + use<> {
        let stays = self.settled || errand.has_streams || errand.awaits_reply;
        let (is_current, is_passed) = (Some(it.bureau.peer.key) == errand.current, errand.now < it.passed_until);
        let score_us = it.score_us() + if is_current { LOYALTY_US } else { 0.0 };
        // Whether to leave the current one for that is up to `refuge`.
        let is_shunned = !is_current && it.ailing.contains(&errand.now);
        (is_passed, is_shunned, !(is_current && (stays || is_passed)), (-score_us * 1e3) as i64)
    }

    /// A plan for one instance holds for the others in its place. Each further plan costs the network as much as the
    /// first, so she keeps one that will do until it fails.
    pub fn planned(&mut self, key: PublicKey, plan: &Plan) {
        let Some((place, again)) = self.get(key).map(|it| (it.bureau.place, it.planned)) else { return };
        let slack_us = plan.routes.iter().map(|route| route.slack_us).max().unwrap_or(0) as f32;
        for it in self.all.iter_mut().filter(|it| it.bureau.place == place) {
            (it.slack_us, it.planned, it.refusal) = (slack_us, true, None);
        }
        self.settled = again || slack_us >= ENOUGH_US && self.all.iter().all(|it| it.failures <= 1.0);
    }

    /// Whether nothing but its circuits speaks for one bureau or against another.
    pub fn would_go_anywhere(&self, errand: Errand) -> bool {
        let lacks = |request| self.all.iter().any(|it| it.may_have(request) == Some(false));
        !errand.has_streams
            && !errand.awaits_reply
            && self.picks_until <= errand.now
            && !errand.request.is_some_and(lacks)
    }

    /// Takes a plan for the best of all bureaus, and returns the instance in that place to which she is to go. If she knows
    /// of none there that is likely to be well, she picks for herself for a while.
    pub fn picked(&mut self, key: PublicKey, plan: &Plan, errand: Errand) -> Option<PublicKey> {
        let place = self.get(key).map(|it| it.bureau.place);
        let may_move = self.would_go_anywhere(errand);
        let is_well = |it: &Prospect| {
            let is_passed = errand.now < it.passed_until && (it.silences > 0 || it.refusal.is_some());
            !is_passed && !it.ailing.contains(&errand.now) && !it.lacks_examined && !it.was_left && it.failures <= 1.0
        };
        let will_do = |it: &&Prospect| Some(it.bureau.peer.key) == errand.current || may_move && is_well(it);
        let there = self.all.iter().filter(|it| Some(it.bureau.place) == place).filter(will_do);
        let Some(key) = there.min_by_key(|it| self.rank(it, errand)).map(|it| it.bureau.peer.key) else {
            self.picks_until = errand.now + PASSED_FOR;
            return None;
        };
        self.planned(key, plan);
        self.get_mut(key)?.passed_until = Stamp::default();
        self.settled = true;
        Some(key)
    }

    /// Takes a refusal for the current one. Returns what to tell her, unless another is worth trying first.
    pub fn refused(&mut self, errand: Errand, refusal: Refusal) -> Option<Refusal> {
        // These say nothing of another instance, even in the same place.
        let is_its_own =
            matches!(refusal.cause, Cause::UnknownEndpoint | Cause::UnsteadyEndpoint | Cause::UnsurveyedEndpoint);
        let is_general = matches!(
            refusal.cause,
            Cause::BadPolicy(_) | Cause::ClientInside(_) | Cause::TownInside(_) | Cause::NoPlanner | Cause::OverShare
        );
        let current = errand.current.and_then(|key| self.get(key)).map(|it| it.bureau.clone());
        let Some(current) = current.filter(|_| is_its_own || !is_general && !errand.has_streams) else {
            return Some(refusal);
        };
        // A planner names the best of the other bureaus that would work. Only if its list is full, and has some that she cannot
        // use, might the rest do better. Asking for each of them costs a plan.
        let is_eligible = |name: &String| self.eligible(errand).any(|it| it.bureau.name == *name);
        let is_whole_list =
            !is_its_own && (refusal.bureaus.len() < Refusal::MOST_BUREAUS || refusal.bureaus.iter().all(is_eligible));
        // Each new ping may change the list, so it could lead her on through them all.
        let has_refused = |it: &Prospect| it.refusal.is_some() && errand.now < it.passed_until;
        let bureaus = self.all.chunk_by(|one, other| one.bureau.name == other.bureau.name);
        let is_enough =
            is_whole_list && bureaus.filter(|it| it.iter().any(has_refused)).count() > Refusal::MOST_BUREAUS;
        for it in &mut self.all {
            let is_named = !is_enough && refusal.bureaus.contains(&it.bureau.name);
            if it.bureau == current || it.bureau.place == current.place && !is_its_own {
                (it.passed_until, it.refusal) = (errand.now + PASSED_FOR, Some(refusal.clone()));
                it.slack_us =
                    if is_its_own || refusal.cause == Cause::Busy { it.slack_us } else { it.slack_us.min(0.0) };
            } else if is_named && !it.planned {
                it.slack_us = it.slack_us.max(AMPLE_US / 2.0);
                if it.refusal.is_none() && it.silences == 0 {
                    it.passed_until = Stamp::default();
                }
            } else if is_whole_list && !it.planned {
                it.passed_until = errand.now + PASSED_FOR;
            }
        }
        self.settled = false;
        if self.eligible(errand).any(|it| it.passed_until <= errand.now) {
            return None;
        }
        let refusals = self.eligible(errand).filter_map(|it| Some((it.refusal.as_ref()?, it.score_us())));
        let nearest_miss = refusals.max_by_key(|(refusal, score_us)| (!refusal.cause.is_lasting(), *score_us as i64));
        let mut told = nearest_miss.map_or(refusal, |(refusal, _)| refusal.clone());
        let waivers = self.eligible(errand).filter_map(|it| it.refusal.as_ref()?.waiver.as_ref());
        told.waiver = waivers.min_by_key(|waiver| (waiver.never_twice, waiver.parts())).cloned();
        // She may be the first to notice that a bureau which would prove is down.
        if self.eligible(errand).any(|it| it.silences > 0 && told.bureaus.contains(&it.bureau.name))
            || told.is_for_outage()
        {
            told = told.for_outage();
        }
        told.bureaus.retain(|name| self.all.iter().all(|it| it.bureau.name != *name));
        for it in self.all.iter_mut().filter(|it| it.refusal.as_ref().is_none_or(|it| !it.cause.is_lasting())) {
            it.passed_until = Stamp::default();
        }
        Some(told)
    }

    /// Takes word that circuits now have less to prove, so that neither refusals nor late probes hold any more.
    pub fn forget_refusals(&mut self) {
        for it in self.all.iter_mut().filter(|it| it.silences == 0) {
            (it.passed_until, it.refusal, it.planned, it.failures) = Default::default();
        }
        (self.settled, self.picks_until) = Default::default();
    }

    /// Takes word that a circuit has opened, with what the endpoint says that it serves.
    pub fn welcomed(&mut self, key: PublicKey, services: ServiceList) {
        let Some(it) = self.get_mut(key) else { return };
        it.asked.retain(|_| it.services.as_ref() == Some(&services));
        (it.services, it.turned_from, it.silences) = (Some(services), None, 0);
    }

    /// The service to ask an instance about before this request leaves, if it has too many to name and she has a choice.
    pub fn doubted_service<'a>(&self, key: PublicKey, request: &'a Request) -> Option<&'a str> {
        let it =
            self.get(key).filter(|it| self.len() > 1 && it.services.as_ref().is_some_and(ServiceList::is_filter))?;
        service_of(request).filter(|service| it.said_of(service).is_none())
    }

    pub fn said(&mut self, key: PublicKey, service: String, has_it: bool) {
        let Some(it) = self.get_mut(key) else { return };
        it.asked.truncate(ANSWERS_KEPT - 1);
        it.asked.insert(0, (service, has_it));
    }

    /// Takes word that every relay of a circuit answered and the endpoint did not. The exit could feign that, and
    /// moving would end her streams, so then it takes a second circuit. Returns whether it is passed over.
    pub fn silent(&mut self, key: PublicKey, errand: Errand) -> bool {
        let known = || self.all.iter().flat_map(|it| &it.services);
        let is_lacked =
            errand.request.is_some_and(|request| known().map(|it| it.may_serve(request)).max() == Some(false));
        self.has_sought |= is_lacked;
        let Some(it) = self.get_mut(key) else { return false };
        it.is_sought |= is_lacked;
        it.silences = it.silences.saturating_add(1);
        let is_passed = it.silences > u8::from(errand.has_streams);
        if is_passed {
            it.passed_until = errand.now + PASSED_FOR;
        }
        // If none is left, whichever was passed over longest ago gets its turn.
        let others = self.eligible(errand).filter(|it| it.bureau.peer.key != key);
        let next = others.min_by_key(|it| it.passed_until).map(|it| it.bureau.peer.key).filter(|_| is_passed);
        next.and_then(|next| self.get_mut(next)).map(|next| next.passed_until = Stamp::default()).is_some()
    }

    /// Takes word that its silences so far show nothing against it.
    pub fn excuse(&mut self, key: PublicKey) {
        self.get_mut(key).into_iter().for_each(|it| it.silences = 0);
    }

    /// Takes word that she goes back to one, however it compares. It is not passed over until it is silent once more.
    pub fn try_again(&mut self, key: PublicKey) {
        self.settled = true;
        self.get_mut(key).into_iter().for_each(|it| (it.passed_until, it.silences) = (Stamp::default(), 1));
    }

    /// Those that she passes over, although only they may have a service that she has asked for.
    pub fn sought(&self, now: Stamp) -> impl Iterator<Item = Peer> {
        let unmet = self.all.iter().take_while(|_| self.has_sought).filter(|it| it.is_sought && it.services.is_none());
        unmet.filter(move |it| now < it.passed_until).map(|it| it.bureau.peer)
    }

    /// Takes word that she leaves a silent instance. Returns whether she has not just left another.
    pub fn is_first_move(&mut self, now: Stamp) -> bool {
        std::mem::replace(&mut self.moved_until, now + PASSED_FOR) <= now
    }

    pub fn failed(&mut self, key: PublicKey) {
        self.get_mut(key).into_iter().for_each(|it| it.failures += 1.0);
        self.settled = false;
    }

    pub fn proved(&mut self, key: PublicKey) {
        let Some(it) = self.get_mut(key) else { return };
        (it.failures, it.was_left) = ((it.failures - 1.0 / PROVED_PER_FAILURE).max(0.0), false);
    }
}

/// The slack of an ordinary circuit with no landmark. It is below zero where only a fast one or a landmark will do.
/// Never-twice needs landmarks, so only a planner can tell what it leaves.
fn likely_slack_us(from: Option<Point>, to: Disc, policy: &Policy) -> f32 {
    let way_km = from.map_or(0.0, |from| from.approx_distance_m(to.centre) / 1e3) as f32;
    let way_km = if policy.never_twice { way_km.max(2.0 * APART_KM - way_km) } else { way_km };
    let first = policy.check().and_then(|margin| Ok(Stage::first(to, gap(to.centre, policy)?, margin)));
    let limit_us = first.ok().and_then(|first| first.max_rtt_us()).unwrap_or(0);
    limit_us as f32 - USUAL_US_PER_KM * way_km - 2.0 * USUAL_END_US
}

/// The way from a bureau to the nearest of her regions, if she has any. Each country's is kept for the program's other
/// sessions and policies.
fn gap(bureau: Point, policy: &Policy) -> Result<Option<AtLeast>, Reason> {
    static GAPS: LazyLock<InUse<(Point, Country), AtLeast>> = LazyLock::new(|| InUse::new(KEPT_GAPS));
    let search = |policy: Policy| Ok(Borders::current().regions(&policy)?.gap(bureau));
    let to_countries = policy
        .never
        .iter()
        .map(|&country| GAPS.get_or_insert_with(&(bureau, country), || search(Policy::new([country], false))));
    let to_areas =
        (!policy.areas.is_empty()).then(|| search(Policy { areas: policy.areas.clone(), ..Policy::new([], false) }));
    Ok(to_countries.chain(to_areas).collect::<Result<Vec<_>, _>>()?.into_iter().min())
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    /// She is at the first of these instances, which serves only `wiki`. Returns them, and a request for something else.
    fn at_the_first(bureaus: &[&str]) -> (Prospects, Vec<PublicKey>, Request) {
        let place = Disc::new("48.85,2.35".parse().unwrap(), 0);
        let peer = |number| Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 7400).into() };
        let known =
            Vec::from_iter((1..).zip(bureaus).map(|(n, &name)| Bureau { name: name.into(), peer: peer(n), place }));
        let mut prospects = Prospects::default();
        prospects.list(known.iter(), &PublicKey([0; 32]), None, &Policy::new([], true));
        prospects.welcomed(known[0].peer.key, ServiceList::new([(&"wiki".into(), true)].into_iter()));
        let request = Request::Message { service: "other".into(), body: Vec::new() };
        (prospects, known.iter().map(|it| it.peer.key).collect(), request)
    }

    fn errand(current: PublicKey, request: &Request) -> Errand<'_> {
        let (current, request) = (Some(current), Some(request));
        Errand { now: Stamp::default(), current, request, has_streams: false, awaits_reply: false }
    }

    #[test]
    fn an_unknown_service_is_sought_at_another_instance_unless_she_has_streams_or_it_is_silent() {
        let (mut prospects, keys, request) = at_the_first(&["paris", "paris"]);
        let (here, there) = (errand(keys[0], &request), errand(keys[1], &request));
        assert_eq!(prospects.ranked(Errand { has_streams: true, ..here })[0].peer.key, keys[0]);
        assert_eq!(prospects.ranked(here)[0].peer.key, keys[1]);
        assert!(prospects.silent(keys[1], there));
        assert_eq!([here, there].map(|errand| prospects.ranked(errand)[0].peer.key), [keys[0]; 2]);
    }

    #[test]
    fn a_bureau_that_had_no_web_exit_is_looked_at_again_after_a_while_and_no_sooner() {
        let (mut prospects, keys, _) = at_the_first(&["paris", "berlin"]);
        let page = Request::Stream { id: 1, step: Step::Open { host: "www.example.org".into(), port: 443 } };
        let (mut now, only_wiki) = (Stamp::default(), || ServiceList::new([(&"wiki".into(), true)].into_iter()));
        for (left, current) in [(keys[0], keys[1]), (keys[1], keys[0])] {
            prospects.leave(left, now);
            prospects.welcomed(current, only_wiki());
            prospects.settled = true;
            let best = |now| prospects.best(Errand { now, ..errand(current, &page) }).unwrap();
            assert_eq!([best(now + LACKS_FOR / 2), best(now + LACKS_FOR)], [current, left]);
            now = now + LACKS_FOR;
        }
    }

    #[test]
    fn she_goes_where_a_planner_picks_unless_she_knows_better_and_then_picks_for_herself_for_a_while() {
        let bureau = |number: u8| Bureau {
            name: number.to_string(),
            peer: Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 7400).into() },
            place: Disc::new(Point::from_degrees(50.0, number.into()).unwrap(), 0),
        };
        let (known, mut prospects) = ([1, 2, 3].map(bureau), Prospects::default());
        prospects.list(known.iter(), &PublicKey([0; 32]), None, &Policy::new([], true));
        let [hers, well, silent] = known.map(|it| it.peer.key);
        let (plan, request) = (
            Plan { relays: Vec::new(), routes: Vec::new() },
            Request::Message { service: "wiki".into(), body: Vec::new() },
        );
        let mut errand = errand(hers, &request);
        assert_eq!(prospects.picked(well, &plan, errand), Some(well));
        assert_eq!(prospects.best(Errand { current: Some(well), ..errand }), Some(well));
        for (picked, has_streams) in [(silent, false), (PublicKey([9; 32]), false), (well, true)] {
            prospects.silent(silent, errand);
            assert!(prospects.would_go_anywhere(errand));
            assert_eq!(prospects.picked(picked, &plan, Errand { has_streams, ..errand }), None);
            assert!(!prospects.would_go_anywhere(errand));
            assert_eq!(prospects.picked(hers, &plan, errand), Some(hers));
            errand.now = errand.now + PASSED_FOR;
        }
    }

    #[test]
    fn she_hears_that_there_is_no_such_service_only_once_every_instance_has_said_so() {
        let (mut prospects, keys, request) = at_the_first(&["paris", "paris"]);
        let [nowhere, not_here] =
            [Failure::Unlisted { listed: Vec::new() }, Failure::UnlistedHere { listed: Vec::new() }].map(Reply::Failed);
        assert_eq!(prospects.qualified(keys[0], &request, nowhere.clone()), not_here);
        for (service, told) in [("other", &not_here), ("wiki", &nowhere)] {
            prospects.welcomed(keys[1], ServiceList::new([(&service.into(), true)].into_iter()));
            assert_eq!(prospects.qualified(keys[0], &request, nowhere.clone()), *told);
        }
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_service_that_only_another_instance_has_is_sought_while_she_has_streams() {
        let (prospects, keys, request) = at_the_first(&["paris", "paris"]);
        let errand = Errand { has_streams: true, ..errand(keys[0], &request) };
        assert_eq!(prospects.ranked(errand)[0].peer.key, keys[1], "a known issue");
    }

    #[test]
    fn a_bureau_with_many_services_is_left_for_one_that_it_lacks_and_kept_for_each_that_it_has() {
        let (mut prospects, keys, lacked) = at_the_first(&["paris", "berlin"]);
        let names = Vec::from_iter((0..200).map(|number| format!("service-{number}")));
        prospects.welcomed(keys[0], ServiceList::new(names.iter().map(|name| (name, true))));
        assert!(prospects.lacks_service(errand(keys[0], &lacked)));
        for service in names {
            assert!(!prospects.lacks_service(errand(keys[0], &Request::Message { service, body: Vec::new() })));
        }
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_bureau_with_thousands_of_services_is_left_for_a_programs_that_it_lacks() {
        let (mut prospects, keys, _) = at_the_first(&["paris", "berlin"]);
        let lacked = Request::Stream { id: 1, step: Step::Open { host: "other".into(), port: 80 } };
        let names = Vec::from_iter((0..5000).map(|number| format!("service-{number}")));
        prospects.welcomed(keys[0], ServiceList::new(names.iter().map(|name| (name, true))));
        assert!(prospects.lacks_service(errand(keys[0], &lacked)), "a known issue");
    }

    #[test]
    fn a_silent_bureau_is_waited_for_with_a_message_and_not_with_a_programs_connection() {
        let (mut prospects, keys, message) = at_the_first(&["paris", "berlin"]);
        let connection = Request::Stream { id: 1, step: Step::Open { host: "www.example.org".into(), port: 80 } };
        assert!(prospects.silent(keys[1], errand(keys[1], &connection)));
        let best = [&connection, &message].map(|request| prospects.ranked(errand(keys[1], request))[0].peer.key);
        assert_eq!(best, *keys);
    }

    #[test]
    fn an_unknown_service_is_sought_at_another_bureau_until_that_is_found_unlisted() {
        let (mut prospects, keys, request) = at_the_first(&["paris", "berlin"]);
        assert_eq!(prospects.ranked(errand(keys[0], &request))[0].peer.key, keys[1]);
        let there = errand(keys[1], &request);
        assert_eq!(prospects.refused(there, Cause::UnknownEndpoint.into()), None);
        assert_eq!(prospects.ranked(there)[0].peer.key, keys[0]);
        assert_eq!(prospects.ranked(Errand { now: there.now + PASSED_FOR, ..there })[0].peer.key, keys[1]);
    }

    #[test]
    fn she_leaves_an_ailing_instance_unless_that_would_lose_something() {
        let (mut prospects, keys, _) = at_the_first(&["paris", "paris"]);
        let request = Request::Message { service: "wiki".into(), body: Vec::new() };
        let (here, there) = (errand(keys[0], &request), errand(keys[1], &request));
        (0..10).for_each(|_| prospects.failed(keys[1]));
        assert_eq!(prospects.refuge(there, |_| true), None, "her own losses are no word of its");
        prospects.ails(keys[0], true, here.now);
        assert_eq!(prospects.refuge(here, |_| true), Some(keys[1]));
        assert_eq!(prospects.ranked(there)[0].peer.key, keys[1], "she would go back");
        assert_eq!(prospects.refuge(here, |_| false), None);
        assert_eq!(prospects.refuge(Errand { has_streams: true, ..here }, |_| true), None);
        let awaiting = Errand { awaits_reply: true, ..here };
        assert_eq!(prospects.refuge(awaiting, |_| true), None);
        assert_eq!(prospects.refuge(Errand { now: here.now + PATIENCE, ..awaiting }, |_| true), Some(keys[1]));

        assert!(prospects.silent(keys[1], there));
        assert_eq!(prospects.ranked(there)[0].peer.key, keys[0], "an ailing one is better than a dead one");
        let later = Errand { now: here.now + 2 * PASSED_FOR, ..here };
        prospects.ails(keys[0], true, later.now);
        assert_eq!(prospects.refuge(later, |_| true), None);
    }

    #[test]
    fn she_stops_moving_when_all_are_ailing() {
        let (mut prospects, keys, _) = at_the_first(&["paris"; 9]);
        let request = Request::Message { service: "wiki".into(), body: Vec::new() };
        let visited = std::iter::successors(Some(keys[0]), |&key| {
            prospects.ails(key, true, Stamp::default());
            prospects.refuge(errand(key, &request), |_| true)
        });
        assert_eq!(visited.take(20).count(), MOST_AILING);
    }

    #[test]
    fn an_examination_tries_each_instance_once_for_a_service_that_they_lack() {
        let (mut prospects, keys, request) = at_the_first(&["paris"; 9]);
        let visited = std::iter::successors(Some(keys[0]), |&key| {
            prospects.failed_trial(key, true, Stamp::default());
            prospects.refuge(Errand { request: None, ..errand(key, &request) }, |_| true)
        });
        assert_eq!(visited.take(20).count(), keys.len());
    }

    #[test]
    fn she_tries_the_bureaus_that_refusals_name_and_not_every_other() {
        let names = Vec::from_iter((0..50).map(|number| number.to_string()));
        let (mut prospects, keys, _) = at_the_first(&Vec::from_iter(names.iter().map(String::as_str)));
        (1..).zip(&mut prospects.all).for_each(|(radius_m, it)| it.bureau.place.radius_m = radius_m);
        let refusal = Refusal { bureaus: names[10..13].to_vec(), ..Cause::TooSlow { by_us: 1 }.into() };
        let asked = std::iter::successors(Some(keys[0]), |&key| {
            let (now, current) = (Stamp::default(), Some(key));
            let errand = Errand { now, current, request: None, has_streams: false, awaits_reply: false };
            prospects.refused(errand, refusal.clone()).is_none().then(|| prospects.best(errand))?
        });
        assert_eq!(BTreeSet::from_iter(asked), BTreeSet::from([0, 10, 11, 12].map(|place| keys[place])));
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_she_tries_every_bureau_that_refusals_name() {
        let names = Vec::from_iter((0..8).map(|number| number.to_string()));
        let (mut prospects, keys, _) = at_the_first(&Vec::from_iter(names.iter().map(String::as_str)));
        (1..).zip(&mut prospects.all).for_each(|(radius_m, it)| it.bureau.place.radius_m = radius_m);
        let asked = std::iter::successors(Some(keys[0]), |&key| {
            let (now, current) = (Stamp::default(), Some(key));
            let errand = Errand { now, current, request: None, has_streams: false, awaits_reply: false };
            let bureaus = Vec::from_iter(names.iter().skip(key.0[0].into()).take(1).cloned());
            let refusal = Refusal { bureaus, ..Cause::TooSlow { by_us: 1 }.into() };
            prospects.refused(errand, refusal).is_none().then(|| prospects.best(errand))?
        });
        assert_eq!(asked.take(20).count(), keys.len(), "a known issue");
    }

    #[test]
    fn an_unsteady_bureau_does_not_keep_her_from_another_in_the_same_place() {
        let (mut prospects, keys, _) = at_the_first(&["paris", "paris-2"]);
        let request = Request::Message { service: "wiki".into(), body: Vec::new() };
        assert_eq!(prospects.refused(errand(keys[0], &request), Cause::UnsteadyEndpoint.into()), None);
        assert_eq!(prospects.ranked(errand(keys[0], &request))[0].peer.key, keys[1]);
    }

    #[test]
    fn each_instance_gets_its_share_of_clients_on_few_shards_and_a_dead_ones_spread() {
        const INSTANCES: u8 = 10;
        let (place, shards) = (Disc::new("48.85,2.35".parse().unwrap(), 0), Vec::from_iter(0..16));
        let peer = |number| Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 7400).into() };
        let known =
            Vec::from_iter((0..INSTANCES).map(|number| Bureau { name: "paris".into(), peer: peer(number), place }));
        let errand =
            Errand { now: Stamp::default(), current: None, request: None, has_streams: false, awaits_reply: false };
        let mut clients = BTreeMap::<PublicKey, Vec<(u16, PublicKey)>>::new();
        for number in 0..2000u32 {
            let (client, mut prospects) = (PublicKey(Hash::of_parts(&[&number.to_le_bytes()]).0), Prospects::default());
            prospects.list(known.iter(), &client, None, &Policy::new([], true));
            let (ranked, shard) = (prospects.ranked(errand), Session::start(client, [0; 16], &shards, None).shard);
            clients.entry(ranked[0].peer.key).or_default().push((shard, ranked[1].peer.key));
        }
        let mut pairs = 0;
        for own in clients.values() {
            let (shards, fallbacks): (BTreeSet<_>, BTreeSet<_>) = own.iter().copied().unzip();
            assert!((150..250).contains(&own.len()) && fallbacks.len() == usize::from(INSTANCES - 1));
            pairs += shards.len();
        }
        println!("{pairs} pairs of an instance and a shard");
        assert!(pairs < usize::from(INSTANCES) + shards.len());
    }
}
