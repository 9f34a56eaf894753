//! One run of an anchor, as it times the others. It has no I/O: [`Surveys`], answers and the time go in, and challenges
//! and [`Dispatch`]es come out.
//!
//! Only the holder of a run's circuit key can answer its challenges. So a time is a fact about two boots, which can prove
//! a disc for one of them, or contradict their discs.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Bound;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::surveys::{Boot, Conflict, Dispatch, Place, Progress, Surveys, Timing};
use alibi_onion::NodeKeys;
use alibi_onion::client::Hop;
use alibi_onion::survey::{Answer, Bond, Pass, SURVEY_BYTES};
use alibi_planner::Briefing;
use alibi_records::registration::Standing;
use alibi_records::snapshot::CircuitKey;
use foldhash::HashMap;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{CryptoRng, Rng, SeedableRng};

use crate::places::{beats_light, rtt_us};
use crate::sounding::Sounding;

/// A busy machine can only make an answer late, so news of an anchor has it challenged several times.
const VOLLEYS: u8 = 5;
const VOLLEY_GAP: Duration = Duration::from_millis(30);
/// Light goes to the far side of the Earth and back in less, so no later answer can be too soon.
const LAST_ANSWER: Duration = Duration::from_millis(200);
/// After that it challenges one anchor in this time, each in turn.
const ROUND_GAP: Duration = Duration::from_millis(500);
/// Longer than any real link's RTT.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Time enough for an error that jitter mostly hides to show.
const SEASONED_AFTER: Duration = Duration::from_secs(600);

pub struct Timer {
    key: PublicKey,
    keys: NodeKeys,
    boot: Boot,
    is_first_boot: bool,
    started: Stamp,
    /// The directory's, with the conflicts that it has yet to hear of.
    surveys: Surveys,
    conflicts: Vec<Conflict>,
    /// The number of its own survey and its contested place, and since when it has had them.
    own: (u64, Option<Place>),
    own_since: Stamp,
    /// The volleys that are left of its trial, and when the last one left.
    trial: (u8, Stamp),
    targets: BTreeMap<PublicKey, Target>,
    /// Those of them that have volleys left, and those whose discs are no survey's. Usually there are none.
    eager: Vec<PublicKey>,
    unsurveyed: Vec<PublicKey>,
    /// By nonce.
    waiting: HashMap<u64, (PublicKey, Stamp)>,
    next_volley: Stamp,
    /// When the next of the round is due, and who was the last.
    round: (Stamp, PublicKey),
    detour: Option<Detour>,
    random: StdRng,
}

/// The latest challenge by way of volunteers.
struct Detour {
    sounding: Box<Sounding>,
    target: (PublicKey, CircuitKey),
    unsent: Option<(SocketAddr, Vec<u8>)>,
    sent: Stamp,
}

struct Target {
    address: SocketAddr,
    /// Its time is the least so far.
    timing: Timing,
    place: Option<Place>,
    bond: Bond,
    pass: Pass,
    volleys: u8,
}

impl Timer {
    /// `conflicts` are those that an earlier run left [unheard](Self::conflicts).
    pub fn new(
        now: Stamp,
        (key, keys): (PublicKey, NodeKeys),
        (boot, is_first_boot): (Boot, bool),
        conflicts: Vec<Conflict>,
        random: &mut impl CryptoRng,
    ) -> Self {
        let (surveys, own, targets, waiting) = Default::default();
        Self {
            key,
            keys,
            boot,
            is_first_boot,
            started: now,
            surveys,
            conflicts,
            own,
            own_since: now,
            trial: (VOLLEYS, now),
            targets,
            eager: Vec::new(),
            unsurveyed: Vec::new(),
            waiting,
            next_volley: now,
            round: (now, key),
            detour: None,
            random: StdRng::from_rng(random),
        }
    }

    /// Takes the directory's answer to a dispatch.
    pub fn follow(&mut self, now: Stamp, mut surveys: Surveys) {
        self.conflicts.retain(|conflict| surveys.contradict(&self.key, conflict));
        self.surveys = surveys;
        self.aim(now);
    }

    /// Why this run must carry nothing, if it must not.
    pub fn doubt(&self, now: Stamp) -> Option<Standing> {
        if now.slept_since(self.started) {
            return Some(Standing::Unconfirmed);
        }
        let doubt = self.surveys.place(&self.key).err();
        if self.is_declared() {
            doubt
        } else {
            doubt.filter(|it| *it == Standing::Contradicted).or(Some(Standing::Unchecked))
        }
    }

    /// Whether this run is on a machine that the operator has stated steady.
    pub fn is_steady(&self) -> bool {
        self.is_declared() && self.surveys.is_steady(&self.key)
    }

    /// What it has found and the directory has not recorded. Keep it on disk, so that a restart clears nothing.
    pub fn conflicts(&self) -> &[Conflict] {
        &self.conflicts
    }

    /// What to tell the directory, and whether any of that is news. `is_listed` is whether its snapshot has this run.
    pub fn dispatch(&self, now: Stamp, is_listed: bool) -> (Dispatch, bool) {
        let proves = |timing: &Timing| is_listed && self.surveys.proved_by(&self.key, timing).is_some();
        let dispatch = Dispatch {
            run: CircuitKey(self.keys.circuit_key()),
            boot: self.boot,
            is_first_boot: self.is_first_boot,
            pass: Pass::of(&self.keys),
            number: self.own.0,
            progress: self.progress(now),
            timings: self.unsurveyed.iter().map(|key| self.targets[key].timing).filter(proves).collect(),
            conflicts: self.conflicts.clone(),
        };
        let has_progressed = self.surveys.get(&self.key).is_some_and(|own| own.progress() < dispatch.progress);
        let has_found = !dispatch.timings.is_empty() || !dispatch.conflicts.is_empty();
        (dispatch, !self.is_declared() || has_progressed || has_found)
    }

    /// When to call [`Self::poll`].
    pub fn deadline(&self) -> Stamp {
        let is_eager = self.trial.0 > 0 || !self.eager.is_empty();
        if is_eager { self.next_volley.min(self.round.0) } else { self.round.0 }
    }

    /// The challenges that are due. They must leave no earlier than `now`.
    pub fn poll(&mut self, now: Stamp) -> Vec<(SocketAddr, [u8; SURVEY_BYTES])> {
        self.waiting.retain(|_, (_, sent)| now < *sent + TIMEOUT);
        let mut due = Vec::new();
        if self.next_volley <= now {
            self.next_volley = now + VOLLEY_GAP;
            self.trial = self.trial.0.checked_sub(1).map_or(self.trial, |left| (left, now));
            due.clone_from(&self.eager);
            self.eager.retain(|key| {
                let volleys = &mut self.targets.get_mut(key).expect("it is a target").volleys;
                *volleys -= 1;
                *volleys > 0
            });
        }
        if self.round.0 <= now {
            let mut later = self.targets.range((Bound::Excluded(self.round.1), Bound::Unbounded));
            let next = later.next().or_else(|| self.targets.first_key_value()).map(|(key, _)| key);
            self.round = (now + ROUND_GAP, *next.unwrap_or(&self.key));
            due.extend(next);
        }
        let challenge = |key| {
            let (nonce, Target { address, bond, pass, .. }) = (self.random.random(), &self.targets[&key]);
            self.waiting.insert(nonce, (key, now));
            (*address, bond.challenge(*pass, nonce))
        };
        due.into_iter().map(challenge).collect()
    }

    /// Takes an answer that arrived no later than `now`. `None` if it answers no challenge of this timer's.
    pub fn answered(&mut self, now: Stamp, answer: &Answer) -> Option<()> {
        let &(key, sent) = self.waiting.get(&answer.nonce).filter(|_| !now.slept_since(self.started))?;
        let target = self.targets.get_mut(&key).filter(|target| target.bond.is_answered_by(answer))?;
        self.waiting.remove(&answer.nonce);
        let rtt_us = rtt_us(sent, now);
        target.timing.rtt_us = target.timing.rtt_us.min(rtt_us);
        self.check(now, key, rtt_us);
        Some(())
    }

    /// Makes ready to time one of the ways that reporters call too fast. That takes a while, so it is done beforehand.
    pub fn heed(&mut self, now: Stamp, briefing: &Briefing) -> Option<()> {
        let is_due = self.detour.as_ref().is_none_or(|last| last.sent + ROUND_GAP <= now);
        let way = briefing.ways.get(&self.key).filter(|_| is_due)?.choose(&mut self.random)?;
        let (&key, target) = self.targets.get_key_value(way.to.choose(&mut self.random)?)?;
        let anchor = Hop { key, address: target.address, circuit_key: Some(target.timing.run.0) };
        let (sounding, create) = Sounding::new(now, &way.through, anchor, way.is_last, &mut self.random)?;
        let (sounding, target) = (sounding.into(), (key, target.timing.run));
        self.detour = Some(Detour { sounding, target, unsent: Some(create), sent: now });
        Some(())
    }

    /// The challenge that [`Self::heed`] made ready. It must leave no earlier than `now`.
    pub fn sound(&mut self, now: Stamp) -> Option<(SocketAddr, Vec<u8>)> {
        let detour = self.detour.as_mut()?;
        detour.unsent.take().inspect(|_| detour.sent = now)
    }

    /// Takes a datagram that arrived no later than `now`, and may answer that challenge.
    pub fn sounded(&mut self, now: Stamp, from: SocketAddr, bytes: &[u8]) -> Option<()> {
        let detour = self.detour.as_mut().filter(|_| !now.slept_since(self.started))?;
        let ((key, run), sent) = (detour.target, detour.sent);
        self.targets.get(&key).filter(|it| it.timing.run == run && detour.sounding.is_answered_by(now, from, bytes))?;
        self.check(now, key, rtt_us(sent, now));
        Some(())
    }

    /// Notes a conflict, if the target's run has answered too soon.
    fn check(&mut self, now: Stamp, key: PublicKey, rtt_us: u32) {
        let (Some(own), Some(other)) = (&self.own.1, &self.targets[&key].place) else { return };
        let places = [own, other];
        let conflict = Conflict { target: key, roots: places.map(|place| (place.root.anchor, place.root.survey)) };
        if beats_light(places[0].disc.distance(places[1].disc), rtt_us) && self.surveys.contradict(&self.key, &conflict)
        {
            self.conflicts.push(conflict);
            self.aim(now);
        }
    }

    /// The boot that the directory has on record for this run.
    pub fn declared_boot(&self) -> Option<Boot> {
        let run = self.surveys.get(&self.key)?.run.filter(|run| run.circuit_key.0 == self.keys.circuit_key())?;
        Some(run.declared?.0)
    }

    fn is_declared(&self) -> bool {
        self.declared_boot().is_some()
    }

    /// Silent neighbours hold up no trial: it only looks for an error in the survey, which is trusted.
    fn progress(&self, now: Stamp) -> Progress {
        let is_surveyed = self.own.1.is_some() && self.surveys.stated_place(&self.key).is_ok_and(|it| !it.is_proved);
        if !is_surveyed || self.trial.0 > 0 || now < self.trial.1 + LAST_ANSWER {
            Progress::Untried
        } else if now < self.own_since + SEASONED_AFTER {
            Progress::Tried
        } else {
            Progress::Seasoned
        }
    }

    /// Times every anchor while it has a place itself. It forgets what it measured under an earlier survey of either.
    fn aim(&mut self, now: Stamp) {
        let number = self.surveys.get(&self.key).map_or(0, |own| own.number);
        let own = (number, self.surveys.contested_place(&self.key).ok().filter(|_| self.is_declared()));
        let mut old = std::mem::take(&mut self.targets);
        if own != self.own {
            (self.own, self.own_since, self.trial) = (own, now, (VOLLEYS, now));
            old.clear();
        }
        let mut kept = Vec::new();
        for (&key, anchor) in self.surveys.iter().filter(|(key, _)| **key != self.key && self.own.1.is_some()) {
            let Some((run, (_, pass))) = anchor.run.and_then(|run| Some((run, run.declared?))) else { continue };
            let timing = Timing { target: key, number: anchor.number, run: run.circuit_key, rtt_us: u32::MAX };
            let (address, place) = (run.address, self.surveys.contested_place(&key).ok());
            if let Some(was) = old.remove(&key).filter(|was| Timing { rtt_us: u32::MAX, ..was.timing } == timing) {
                let volleys = if (was.address, &was.place) == (address, &place) { was.volleys } else { VOLLEYS };
                self.targets.insert(key, Target { address, place, volleys, ..was });
                kept.push(key);
            } else if let Some(bond) = Bond::new(&self.keys, run.circuit_key.0) {
                self.targets.insert(key, Target { address, timing, place, bond, pass, volleys: VOLLEYS });
            }
        }
        self.waiting.retain(|_, (key, _)| kept.binary_search(key).is_ok());
        let those = |are: fn(&Target) -> bool| self.targets.iter().filter(|it| are(it.1)).map(|it| *it.0).collect();
        self.eager = those(|target| target.volleys > 0);
        self.unsurveyed = those(|target| target.place.as_ref().is_none_or(|it| it.is_proved));
    }
}

#[cfg(test)]
mod tests;
