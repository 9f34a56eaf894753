//! An anchor's watch for answers that other anchors give it too soon, with no I/O.
//!
//! One such answer puts this anchor in doubt at once, until the directory has recorded it and said who is to blame. It
//! counts against the other anchor too if a stop of this one's clock cannot explain it: this one is steady, or several
//! answers in a row are too soon, or the other's own clock shows the same. So each of the two puts the other on trial.
//!
//! A steady anchor also looks out for a stop of its own clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::{Case, Dispute, Sighting, View, holds, same_site};
use alibi_onion::survey::{Answer, Challenge};
use alibi_proof::Point;
use alibi_records::registration::Standing;
use alibi_records::roster::Role;
use alibi_records::snapshot::CircuitKey;
use rand::rngs::StdRng;
use rand::{CryptoRng, Rng, SeedableRng};

use crate::places::{Timed, longest_too_soon_us};
use crate::timekeeping::Timekeeping;

/// So many short times in a row would each need a stop of its own, since their flights do not overlap.
const FIRM_STREAK: u32 = 5;
/// Jitter can hide a small error from most answers, so a trial has many challenges. A look has few.
const TRIAL: u32 = 600;
const LOOK: u32 = 3;
const SPACING: Duration = Duration::from_millis(100);
/// The accused waits this long. A plain error is firm by then, and its honest witnesses need not doubt themselves.
const ACCUSED_WAITS: Duration = Duration::from_secs(3);
/// An unlisted anchor takes no part in the survey, but still times the listed ones this often, and those at a site that it
/// contradicts that often.
const UNLISTED_PERIOD: Duration = Duration::from_secs(30);
const DISPUTED_PERIOD: Duration = Duration::from_secs(2);
/// No later answer is too soon from anywhere.
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Lookout {
    own: PublicKey,
    claimed: Point,
    steady: bool,
    listed: bool,
    position: u64,
    others: BTreeMap<PublicKey, Other>,
    /// The oldest first: nonce, anchor and when it left.
    waiting: VecDeque<(u64, PublicKey, Stamp)>,
    unreported: BTreeMap<PublicKey, Sighting>,
    suspended: Option<Standing>,
    /// See [`Case::fellows`].
    pub(crate) fellows: BTreeSet<PublicKey>,
    timekeeping: Timekeeping,
    random: StdRng,
}

#[derive(Debug, Default)]
struct Other {
    address: Option<SocketAddr>,
    /// The run of it that is listed at its surveyed place.
    listed: Option<CircuitKey>,
    place: Option<Point>,
    too_soon_us: Option<u32>,
    dispute: Option<Dispute>,
    /// The challenges that it is still to get, when the next is due, and whether they are a trial.
    owed: u32,
    due: Stamp,
    on_trial: bool,
    /// Its short times in a row, and when the last of them came.
    streak: u32,
    streak_end: Stamp,
    /// Its answers that were not too soon, since the dispute with it last changed.
    slow: u32,
}

impl Other {
    /// Whether it has accused this anchor, and has yet to let itself be timed.
    fn owes_answers(&self) -> bool {
        self.dispute == Some(Dispute::Accused) && self.slow < FIRM_STREAK
    }

    fn ask(&mut self, from: Stamp, challenges: u32) {
        self.due = if self.owed == 0 { from } else { self.due.min(from) };
        self.owed = self.owed.max(challenges);
    }

    fn try_from(&mut self, from: Stamp) {
        if !std::mem::replace(&mut self.on_trial, true) {
            self.ask(from, TRIAL);
        }
    }

    fn end_trial(&mut self) {
        if std::mem::take(&mut self.on_trial) {
            self.owed = 0;
        }
    }
}

impl Lookout {
    /// `unreported` are the sightings that an earlier run could not report.
    pub fn new(own: PublicKey, claimed: Point, unreported: &[Sighting], random: &mut impl CryptoRng) -> Self {
        let (steady, listed, position, others, waiting, suspended, fellows, timekeeping) = Default::default();
        let unreported = unreported.iter().map(|sighting| (sighting.target, *sighting)).collect();
        let random = StdRng::from_rng(random);
        Self {
            own,
            claimed,
            steady,
            listed,
            position,
            others,
            waiting,
            unreported,
            suspended,
            fellows,
            timekeeping,
            random,
        }
    }

    /// Call this whenever the roster or the listed anchors have changed.
    pub fn follow(&mut self, now: Stamp, view: &View) {
        // One that says that it is elsewhere is not listed, and its times show nothing of its survey.
        let own = view.roster.surveyed(&self.own).filter(|disc| holds(*disc, self.claimed));
        self.steady = view.roster.role(&self.own).is_some_and(Role::is_steady);
        self.listed = view.anchors.get(&self.own).is_some();
        self.position = view.position;
        let mut before = std::mem::take(&mut self.others);
        for member in view.roster.nodes().filter(|member| member.key != self.own) {
            let (Some(own), Some(surveyed)) = (own, member.role.surveyed()) else { continue };
            let (too_soon_us, kept) = (longest_too_soon_us(own.distance(surveyed)), before.remove(&member.key));
            let mut other = kept.filter(|other| other.too_soon_us == too_soon_us).unwrap_or_default();
            let entry = view.anchors.get(&member.key).filter(|entry| entry.surveyed() == Some(surveyed));
            let listed = entry.map(|entry| entry.circuit_key);
            if listed.is_some() && listed != other.listed && !self.listed {
                other.ask(now, LOOK);
            }
            other.address = entry.map(|entry| entry.address).or(other.address);
            self.others.insert(member.key, Other { listed, place: Some(surveyed.centre), too_soon_us, ..other });
        }
    }

    /// Whether the anchor must carry no payload.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt().is_some()
    }

    /// Why it is in doubt, if it is.
    pub fn doubt(&self) -> Option<Standing> {
        let reason = |target: &PublicKey| if *target == self.own { Standing::Unsteady } else { Standing::Contradicted };
        self.suspended.or(self.unreported.keys().next().map(reason))
    }

    /// The disputes in which this anchor may be the one that is misplaced, whomever the directory blames.
    pub fn open_disputes(&self) -> BTreeMap<PublicKey, Dispute> {
        let open = self.others.iter().filter(|(_, other)| other.dispute == Some(Dispute::Firm) || other.owes_answers());
        let unreported = self.unreported.keys().filter(|key| **key != self.own).map(|key| (*key, Dispute::Firm));
        unreported.chain(open.filter_map(|(key, other)| Some((*key, other.dispute?)))).collect()
    }

    pub fn unreported(&self) -> Vec<Sighting> {
        self.unreported.values().copied().collect()
    }

    /// Takes the directory's answer to a report of these sightings, which may be none.
    pub fn hear(&mut self, now: Stamp, reported: &[Sighting], case: &Case) {
        self.unreported.retain(|_, sighting| !reported.contains(sighting));
        self.suspended = case.suspended;
        self.fellows.clone_from(&case.fellows);
        let mut is_newly_firm = false;
        for (key, other) in &mut self.others {
            let told = case.disputes.iter().find(|(peer, _)| peer.key == *key);
            other.address = told.filter(|_| other.listed.is_none()).map(|(peer, _)| peer.address).or(other.address);
            let dispute = told.map(|&(_, dispute)| dispute);
            match dispute {
                _ if dispute == other.dispute => {}
                Some(Dispute::Accused) => other.try_from(now + ACCUSED_WAITS),
                Some(Dispute::Accusing) => other.try_from(now),
                Some(Dispute::Firm) | None => {
                    is_newly_firm |= dispute.is_some();
                    other.end_trial();
                    other.streak = 0;
                }
            }
            if std::mem::replace(&mut other.dispute, dispute) != dispute {
                other.slow = 0;
            }
        }
        if is_newly_firm && self.is_in_doubt() {
            self.look_around(now);
        }
    }

    /// When to call [`Self::poll`].
    pub fn deadline(&self) -> Option<Stamp> {
        self.others.values().filter(|other| self.is_wanted(other)).map(|other| other.due).min()
    }

    /// The challenges that are due. They must leave no earlier than `now`.
    pub fn poll(&mut self, now: Stamp) -> Vec<(SocketAddr, Challenge)> {
        while self.waiting.pop_front_if(|(_, _, sent)| *sent + TIMEOUT <= now).is_some() {}
        let due = self.others.iter().filter(|(_, other)| other.due <= now && self.is_wanted(other));
        let disputed = self.others.values().filter(|other| other.dispute == Some(Dispute::Firm));
        let (disputed, mut challenges) = (Vec::from_iter(disputed.filter_map(|other| other.place)), Vec::new());
        for node in Vec::from_iter(due.map(|(key, _)| *key)) {
            let (nonce, other) = (self.random.random(), self.others.get_mut(&node).expect("it was just found"));
            other.owed = other.owed.saturating_sub(1);
            other.on_trial &= other.owed > 0 || other.owes_answers();
            let is_disputed = || other.place.is_some_and(|place| disputed.iter().any(|&it| same_site(it, place)));
            other.due = now
                + if other.owed > 0 {
                    SPACING
                } else if is_disputed() || other.owes_answers() {
                    DISPUTED_PERIOD
                } else {
                    UNLISTED_PERIOD
                };
            self.waiting.push_back((nonce, node, now));
            challenges.extend(other.address.map(|address| (address, Challenge { node, nonce })));
        }
        challenges
    }

    fn is_wanted(&self, other: &Other) -> bool {
        other.too_soon_us.is_some()
            && (other.owed > 0 || other.owes_answers() || !self.listed && other.listed.is_some())
    }

    /// Takes an answer that arrived no later than `now`, if it is to one of its own challenges.
    pub fn answered(&mut self, now: Stamp, answer: &Answer) {
        let index = self.waiting.iter().rposition(|&(nonce, ..)| nonce == answer.nonce);
        if let Some((_, key, sent)) = index.and_then(|index| self.waiting.remove(index)) {
            self.timed(Timed::new(key, sent, now, answer));
        }
    }

    /// Takes a time that anyone on this anchor measured.
    ///
    /// A run that is not listed may rightly say that it has moved, and checks itself as it starts.
    pub fn timed(&mut self, timed: Timed) {
        if self.others.get(&timed.key).is_some_and(|other| other.on_trial || other.listed == Some(timed.run)) {
            self.weigh(timed);
        }
    }

    /// The same, whichever run answered.
    pub(crate) fn weigh(&mut self, timed: Timed) {
        let Some(other) = self.others.get_mut(&timed.key) else { return };
        if self.steady
            && other
                .place
                .is_some_and(|place| self.timekeeping.has_stopped(timed, place, other.too_soon_us.unwrap_or(0)))
            && self.suspended != Some(Standing::Unsteady)
        {
            self.unreported.entry(self.own).or_insert(Sighting {
                target: self.own,
                firm: true,
                position: self.position,
            });
        }
        if other.too_soon_us < Some(timed.rtt_us()) {
            (other.streak, other.slow) = (0, other.slow.saturating_add(1));
            return;
        }
        if other.streak_end <= timed.sent {
            (other.streak, other.streak_end) = (other.streak + 1, timed.arrived);
        }
        let firm = self.steady || other.streak >= FIRM_STREAK;
        let unreported = self.unreported.get(&timed.key).map(|sighting| dispute_of(sighting.firm));
        if Some(dispute_of(firm)) <= other.dispute.max(unreported) {
            return;
        }
        self.unreported.insert(timed.key, Sighting { target: timed.key, firm, position: self.position });
        if firm {
            other.end_trial();
            self.look_around(timed.arrived);
        } else {
            other.try_from(timed.arrived);
        }
    }

    /// Either of the two may be the one that is misplaced, and the other anchors can tell.
    fn look_around(&mut self, now: Stamp) {
        self.others.values_mut().filter(|other| other.listed.is_some()).for_each(|other| other.ask(now, LOOK));
    }
}

fn dispute_of(firm: bool) -> Dispute {
    if firm { Dispute::Firm } else { Dispute::Accusing }
}
