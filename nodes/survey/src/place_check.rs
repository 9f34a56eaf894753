//! An anchor's standing proof that it has not moved, with no I/O.
//!
//! A move in any direction takes it farther from the anchors behind it, and no delay can bring them nearer again. So
//! for every direction, two of the three nearest sites behind it must keep answering as promptly as they did after its
//! survey. Delay, loss and load can only withhold that confirmation.
//!
//! Routes change far more often than machines move. So a steady anchor that has confirmed its place once keeps it for as
//! long as its machine runs, and hands its new times over to its next run. After a reboot it is held to the old times, since
//! delay could have set the new ones. And any anchor can do without one site, which is silent or whose own routes have
//! grown, but only while its times to all the others are unchanged.
//!
//! An answer that came too soon shows that one of two anchors is misplaced, and the directory may blame the wrong one. So
//! the one that it spares goes on only while most of its other sites find it neither farther nor nearer than it was.
//! If the two once had a time that light allows, one of them has moved, and no count of sites can say which. Then it also
//! needs the word of sites behind it that are in no such dispute, unless it is steady and has run since it first measured that time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::f64::consts::TAU;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::{Dispute, Learned, Recalled, View, same_site};
use alibi_onion::survey::{Answer, Challenge};
use alibi_proof::Point;
use alibi_records::roster::Role;
use alibi_records::snapshot::CircuitKey;
use foldhash::HashMap;

use crate::places::{Timed, longest_too_soon_us};
use crate::witness::{Heard, SILENCE, SPELL, Witness};

/// How long a confirmation lasts, and so how long an anchor that is moved while it runs can go on.
const GOOD_FOR: Duration = Duration::from_secs(8);
/// No machine is carried farther in this time than a move can go unseen in any case.
const BRIEF_LAPSE: Duration = Duration::from_secs(600);
/// A site is asked again this long after a prompt answer. One of the many tries that follow is then enough.
const RENEW_AFTER: Duration = Duration::from_secs(2);
/// Sites that are due within this time are asked together, which saves wake-ups.
const TOGETHER: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_millis(100);
/// The tries thin out once a site has been overdue for this long.
const EAGER_FOR: Duration = Duration::from_secs(20);
/// A steady anchor whose routes have changed hands over its least times of so long.
const HAND_OVER_EVERY: Duration = Duration::from_secs(55);

const DIRECTIONS: usize = 24;
/// A site is behind a direction if it lies within 60° of the opposite one.
const BEHIND_COSINE: f64 = -0.5;
/// Routes are some 1.4 times as long as light's way, so a move makes an answer too soon only within 45° of its sender.
const TOWARD_COSINE: f64 = 0.7;
/// An anchor's rise is its own only if it shows toward this many sites: whoever asks, and three others.
const RISEN_SITES: usize = 4;
/// Of the nearest `JUDGES` sites that answer, `NEEDED` must be prompt. `KNOWN` are timed, so that some can fall silent.
const NEEDED: usize = 2;
const JUDGES: usize = 3;
const KNOWN: usize = 5;

#[derive(Debug, Clone)]
struct Site {
    place: Point,
    /// The cosine of its angle to each direction.
    cosines: [f64; DIRECTIONS],
    /// Whether it is so near that it is behind every direction.
    beside: bool,
    members: Vec<PublicKey>,
    /// When it last gave the answer that the verdict needs of it.
    word: Option<Stamp>,
    /// Whether the last verdict looked at it, and whether it is near enough to be timed.
    consulted: bool,
    wanted: bool,
}

/// What a site's remembered members say together.
#[derive(Clone, Copy)]
enum Voice {
    /// None is remembered yet.
    Unknown,
    /// They have been given up, so farther sites take their place.
    Gone,
    Silent,
    Heard,
}

/// Decides which anchors to challenge, and until when their answers confirm this one's place.
#[derive(Debug, Clone)]
pub(crate) struct PlaceCheck {
    own: PublicKey,
    run: CircuitKey,
    claimed: Point,
    started: Stamp,
    recalled: Recalled,
    learns: bool,
    steady: bool,
    /// When this run first confirmed its place, and whether it has since done so with no witness silent.
    first_confirmed: Option<Stamp>,
    beyond_doubt: bool,
    witnesses: HashMap<PublicKey, Witness>,
    /// See [`Lookout::open_disputes`](crate::Lookout::open_disputes).
    pub disputes: BTreeMap<PublicKey, Dispute>,
    /// See [`Case::fellows`](alibi_directory::Case::fellows).
    pub fellows: BTreeSet<PublicKey>,
    /// The nearest first.
    sites: Vec<Site>,
    /// The latest moment at which the anchor is known to have been in its place.
    confirmed: Option<Stamp>,
    /// The same by its witnesses' answers alone. Only what it measured by then is worth remembering.
    vouched: Option<Stamp>,
    /// When it began to gather the times that it would next hand over.
    gathering: Stamp,
    due: Stamp,
    /// The oldest first: nonce, witness and when it left.
    waiting: VecDeque<(u64, PublicKey, Stamp)>,
}

impl PlaceCheck {
    pub fn new(now: Stamp, own: PublicKey, run: CircuitKey, claimed: Point, recalled: Recalled) -> Self {
        let (learns, steady, first_confirmed, beyond_doubt, witnesses, sites, confirmed, waiting) = Default::default();
        Self {
            own,
            run,
            claimed,
            started: now,
            recalled,
            learns,
            steady,
            first_confirmed,
            beyond_doubt,
            witnesses,
            disputes: BTreeMap::new(),
            fellows: BTreeSet::new(),
            sites,
            confirmed,
            vouched: None,
            gathering: now,
            due: now,
            waiting,
        }
    }

    /// Takes the directory's memory. Call [`Self::follow`] next.
    pub fn recall(&mut self, recalled: Recalled) {
        if recalled.epoch != self.recalled.epoch {
            self.witnesses.values_mut().for_each(Witness::unlearn);
            self.waiting.clear();
        }
        self.recalled = recalled;
    }

    /// Chooses the witnesses anew: every anchor that is remembered or listed.
    pub fn follow(&mut self, view: &View) {
        self.learns = view.anchors.get(&self.own).is_some_and(|entry| entry.circuit_key == self.run);
        self.steady = view.roster.role(&self.own).is_some_and(Role::is_steady);
        let remembered: HashMap<_, _> = self.recalled.rtts_us.iter().map(|known| (known.0.key, *known)).collect();
        let (mut before, mut places) = (std::mem::take(&mut self.witnesses), Vec::new());
        for member in view.roster.nodes().filter(|member| member.key != self.own) {
            let (listed, known) = (view.anchors.get(&member.key), remembered.get(&member.key));
            let peer = listed.map(|entry| entry.peer()).or(known.map(|known| known.0));
            let (Some(peer), Some(surveyed)) = (peer, member.role.surveyed()) else { continue };
            let mut witness = before
                .remove(&peer.key)
                .unwrap_or_else(|| Witness::new(peer, self.recalled.objectors.contains(&peer.key)));
            (witness.peer, witness.listed) = (peer, listed.map(|entry| entry.circuit_key));
            witness.remembered_us = known.map(|known| known.1);
            witness.outdated = self.recalled.outdated.contains(&peer.key);
            witness.too_soon_us =
                view.roster.surveyed(&self.own).and_then(|own| longest_too_soon_us(own.distance(surveyed)));
            self.witnesses.insert(peer.key, witness);
            places.push((self.claimed.approx_distance_m(surveyed.centre), surveyed.centre, peer.key));
        }
        self.due = Stamp::default();
        places.sort_by(|a, b| a.0.total_cmp(&b.0));
        self.sites.clear();
        for (_, place, key) in places {
            match self.sites.iter_mut().find(|site| same_site(site.place, place)) {
                Some(site) => site.members.push(key),
                None => self.sites.push(Site::new(self.claimed, place, key)),
            }
        }
    }

    /// Takes what an earlier run handed over, on a machine that has neither rebooted nor slept since. Call
    /// [`Self::follow`] first.
    pub fn take_over(&mut self, rtts_us: &[(PublicKey, Option<u32>)]) {
        for (key, rtt_us) in rtts_us {
            self.witnesses.entry(*key).and_modify(|it| (it.handed_us, it.missed) = (*rtt_us, rtt_us.is_none()));
        }
    }

    /// Now and then, the times of a steady anchor that only its machine's running keeps in its place. A witness that
    /// it has missed so far has `None`.
    pub fn hand_over(&mut self, now: Stamp) -> Option<Vec<(PublicKey, Option<u32>)>> {
        let is_kept = self.steady && self.beyond_doubt && now < self.confirmed_until() && !self.is_vouched_for(now);
        if is_kept && now < self.gathering + HAND_OVER_EVERY {
            return None;
        }
        self.gathering = now;
        let take = |witness: &mut Witness| match witness.lately_us.take() {
            _ if witness.missed => Some((witness.peer.key, None)),
            lately_us => Some((witness.peer.key, Some(lately_us?))),
        };
        Some(self.witnesses.values_mut().filter_map(take).collect()).filter(|_| is_kept)
    }

    /// When to call [`Self::poll`].
    pub fn deadline(&self) -> Stamp {
        self.due
    }

    /// Weighs the answers so far, and returns the challenges that are due. They must leave no earlier than `now`.
    pub fn poll(&mut self, now: Stamp) -> Vec<(SocketAddr, Challenge)> {
        while self.waiting.pop_front_if(|(_, _, sent)| *sent + 2 * SILENCE <= now).is_some() {}
        if now.slept_since(self.started) {
            // It may have been carried anywhere meanwhile, so it starts again.
            (self.confirmed, self.first_confirmed, self.beyond_doubt, self.started) = (None, None, false, now);
            self.vouched = None;
            self.witnesses.values_mut().for_each(|witness| (witness.heard, witness.handed_us) = Default::default());
            self.waiting.clear();
        }
        for (key, witness) in &mut self.witnesses {
            // A survey that finds the witness where it was ends the dispute, and says nothing for this anchor.
            witness.came_near |= self.disputes.get(key) == Some(&Dispute::Firm);
            witness.came_near &= witness.remembered_us.is_some();
        }
        let (vouched, borne_out) = (self.weigh(now), self.borne_out(now).min(self.came_no_nearer(now)));
        // A site that was away when it started may be the only one that can tell that it had moved by then.
        let is_overruled =
            vouched.is_none() && self.sites.iter().any(|site| site.is_back_and_late(now, &self.witnesses));
        let vouched = vouched.min(borne_out);
        self.first_confirmed = self.first_confirmed.or(vouched.map(|_| now));
        // One lucky answer, or a moment's silence of those who would object, must not last for the whole run.
        let renewed = vouched.zip(self.first_confirmed).is_some_and(|(vouched, first)| first + SILENCE <= vouched);
        let is_silent = |site: &Site| site.consulted && matches!(site.voice(now, true, &self.witnesses), Voice::Silent);
        let settles = !self.beyond_doubt && renewed && !self.sites.iter().any(is_silent);
        self.note_the_missed(now, settles);
        self.beyond_doubt = self.beyond_doubt || settles || self.is_as_handed(now);
        self.vouched = self.vouched.max(vouched);
        // A steady anchor that has run without a suspend since it confirmed its place cannot have moved.
        self.confirmed =
            self.confirmed.max(if self.beyond_doubt && self.steady && !is_overruled { borne_out } else { vouched });
        let is_vouched_for = self.is_vouched_for(now);
        if !is_vouched_for {
            // What it measures in doubt must not be remembered, even if it later comes home.
            self.witnesses.values_mut().for_each(Witness::unlearn);
        }
        let (learns, mut challenges) = (self.learns && is_vouched_for, Vec::new());
        for site in &self.sites {
            for key in site.due(now, self.started, learns, &self.witnesses) {
                let Some(witness) = self.witnesses.get_mut(&key) else { continue };
                let nonce = rand::random();
                witness.ask(now);
                self.waiting.push_back((nonce, key, now));
                challenges.push((witness.peer.address, Challenge { node: key, nonce }));
            }
        }
        let renewals = self.sites.iter().filter_map(|site| site.renewal(now, self.started, &self.witnesses));
        let quiet = challenges.is_empty() && now < self.confirmed_until();
        self.due = (now + RETRY).max(if quiet { renewals.fold(now + RENEW_AFTER, Stamp::min) } else { now });
        challenges
    }

    /// Takes an answer that arrived no later than `now`.
    pub fn answered(&mut self, now: Stamp, answer: &Answer) -> Option<Timed> {
        let index = self.waiting.iter().rposition(|&(nonce, ..)| nonce == answer.nonce)?;
        let (_, key, sent) = self.waiting.remove(index)?;
        let timed = Timed::new(key, sent, now, answer);
        self.witnesses.get_mut(&key)?.answered(sent, timed.rtt_us(), answer, self.learns);
        Some(timed)
    }

    /// The least that its times have risen to every site that it asks, which it tells those who time it.
    pub fn rise_us(&self, now: Stamp) -> u32 {
        let of_site = |site: &Site| site.remembered(&self.witnesses).filter_map(|witness| witness.rise_us(now)).min();
        let rises_us: Vec<u32> = self.sites.iter().filter(|site| site.consulted).filter_map(of_site).collect();
        rises_us.iter().copied().min().filter(|_| rises_us.len() >= RISEN_SITES).unwrap_or(0)
    }

    pub fn confirmed_until(&self) -> Stamp {
        self.confirmed.map_or(Stamp::default(), |confirmed| confirmed + GOOD_FOR)
    }

    /// When it will have had its time to confirm the place, and failed.
    pub fn lapse(&self) -> Stamp {
        self.confirmed.unwrap_or(self.started) + GOOD_FOR
    }

    /// When the place was last confirmed, unless that has run out.
    pub fn confirmed(&self, now: Stamp) -> Option<Stamp> {
        self.confirmed.filter(|_| now < self.confirmed_until())
    }

    /// The witnesses that say that the anchor has moved, if the directory has others on record.
    pub fn new_objectors(&self, now: Stamp) -> Option<BTreeSet<PublicKey>> {
        let objects = |it: &&Witness| now >= self.confirmed_until() && it.remembered_us.is_some() && it.objects();
        let objectors = self.witnesses.values().filter(objects).map(|witness| witness.peer.key).collect();
        Some(objectors).filter(|objectors| *objectors != self.recalled.objectors)
    }

    pub fn last_run(&self) -> Option<CircuitKey> {
        self.recalled.last_run
    }

    pub fn remembered_us(&self) -> Vec<(PublicKey, u32)> {
        self.recalled.rtts_us.iter().map(|&(witness, rtt_us)| (witness.key, rtt_us)).collect()
    }

    /// The times that the directory should remember. None was measured after the place was last confirmed.
    pub fn learned(&self) -> Learned {
        let learned = |witness: &Witness| Some((witness.peer.key, witness.learned_us(self.vouched?)?));
        Learned { epoch: self.recalled.epoch, rtts_us: self.witnesses.values().filter_map(learned).collect() }
    }

    fn is_vouched_for(&self, now: Stamp) -> bool {
        self.vouched.is_some_and(|vouched| now < vouched + GOOD_FOR)
    }

    /// A site that is away when the anchor `settles` beyond doubt is missed until it has once answered in its time.
    fn note_the_missed(&mut self, now: Stamp, settles: bool) {
        for site in &self.sites {
            let is_gone = site.consulted && matches!(site.voice(now, false, &self.witnesses), Voice::Gone);
            let missed = site.last(&self.witnesses, |heard| heard.prompt).is_none() && (is_gone || !settles);
            for key in site.members.iter().filter(|_| settles || !missed) {
                self.witnesses.entry(*key).and_modify(|witness| witness.missed = missed);
            }
        }
    }

    /// Whether it is steady, and most sites, and all that answer, do so in the times that its last run handed over.
    ///
    /// A site that is beside it may be moved along, so it counts only for an anchor that knows no other.
    fn is_as_handed(&self, now: Stamp) -> bool {
        let all = &self.witnesses;
        let was_timed = |site: &&Site| site.remembered(all).any(|witness| witness.handed_us.is_some());
        let is_alone = self.sites.iter().all(|site| site.beside || site.remembered(all).next().is_none());
        let sites = self.sites.iter().filter(|site| site.consulted && (is_alone || !site.beside)).filter(was_timed);
        let word = |site: &Site| site.last(all, |heard| heard.as_handed);
        let mut heard = sites.clone().filter(|site| matches!(site.voice(now, false, all), Voice::Heard));
        self.steady && by_most(sites.map(word)).is_some() && heard.all(|site| word(site).is_some())
    }

    /// The latest moment that the answers vouch for, in every direction.
    fn weigh(&mut self, now: Stamp) -> Option<Stamp> {
        let doubted = now >= self.confirmed_until();
        let voices: Vec<Voice> = self.sites.iter().map(|site| site.voice(now, doubted, &self.witnesses)).collect();
        for site in &mut self.sites {
            (site.consulted, site.wanted, site.word) = (false, false, site.last(&self.witnesses, |heard| heard.prompt));
        }
        let by_all = (0..DIRECTIONS).map(|direction| self.consult(now, &voices, direction)).min().flatten();
        let overdue = by_all.is_none_or(|vouched| vouched + RENEW_AFTER + TOGETHER <= now);
        let vouched = if overdue { by_all.max(self.weigh_without_one(now, &voices)) } else { by_all };
        // An anchor in doubt is not cleared by having outlived all who knew it.
        let all_gone = voices.iter().any(|voice| matches!(voice, Voice::Gone))
            && voices.iter().all(|voice| matches!(voice, Voice::Gone | Voice::Unknown));
        if doubted { vouched.min(self.weigh_without_the_gone(now, &voices)).filter(|_| !all_gone) } else { vouched }
    }

    /// If all the sites behind some direction are gone, the latest moment at which every other was unchanged.
    ///
    /// Delay can make up the time of a site that a move brings nearer. So one must also lie on that side, unless the anchor
    /// was in its place too lately to have been carried far.
    fn weigh_without_the_gone(&mut self, now: Stamp, voices: &[Voice]) -> Option<Stamp> {
        let sites = || self.sites.iter().zip(voices).filter(|(site, _)| !site.beside);
        let is_heard = |site: &Site, voice: &Voice| site.consulted && !site.beside && matches!(voice, Voice::Heard);
        let heard = || sites().filter(|(site, voice)| is_heard(site, voice)).map(|(site, _)| site);
        let is_unwatched = |&direction: &usize| {
            sites().any(|(site, voice)| site.is_behind(direction) && matches!(voice, Voice::Gone))
                && !heard().any(|site| site.is_behind(direction))
        };
        let unwatched = Vec::from_iter((0..DIRECTIONS).filter(is_unwatched));
        if unwatched.is_empty() {
            return Some(now);
        }
        let is_replaced = |direction| heard().any(|site| site.is_astern(direction));
        let is_brief = self.confirmed.is_some_and(|confirmed| now < confirmed + BRIEF_LAPSE);
        (is_brief || unwatched.into_iter().all(is_replaced)).then_some(())?;
        let mut words = Vec::new();
        for (site, _) in self.sites.iter_mut().zip(voices).filter(|(site, voice)| is_heard(site, voice)) {
            site.word = site.last(&self.witnesses, Heard::unchanged);
            words.push(site.word);
        }
        words.into_iter().min().flatten()
    }

    /// The latest moment at which no dispute stood against its place, or most sites that are in none bore it out.
    fn borne_out(&self, now: Stamp) -> Option<Stamp> {
        if self.disputes.is_empty() {
            return Some(now);
        }
        let (all, doubted) = (&self.witnesses, now >= self.confirmed_until());
        let impartial = Vec::from_iter(self.impartial());
        if impartial.is_empty() {
            // Its survey is still taken on trust, if other sites have had their say against its opponent.
            return self.disputes.values().all(|dispute| *dispute == Dispute::Firm).then_some(now);
        }
        let living = impartial.into_iter().filter(|site| !matches!(site.voice(now, doubted, all), Voice::Gone));
        by_most(living.map(|site| site.last(all, Heard::as_before)))
    }

    /// The latest moment at which it is known not to have moved toward any witness whose remembered time has fallen below
    /// light's. One that it never timed may only have been surveyed wrongly, and shows no move.
    fn came_no_nearer(&self, now: Stamp) -> Option<Stamp> {
        let all = &self.witnesses;
        let may_be_own_move = |witness: &Witness| {
            witness.came_near && !(self.steady && self.beyond_doubt && witness.heard.gave_the_standard)
        };
        let by_those_behind = |direction| {
            let is_no_fellow = |site: &&Site| !site.members.iter().any(|key| self.fellows.contains(key));
            let behind = self.impartial().filter(is_no_fellow).filter(|site| site.is_behind(direction));
            behind.filter_map(|site| site.last(all, Heard::as_before)).max()
        };
        let nearer = self.sites.iter().filter(|site| site.remembered(all).any(may_be_own_move));
        let toward = nearer.flat_map(|site| (0..DIRECTIONS).filter(|&it| site.cosines[it] >= TOWARD_COSINE));
        toward.map(by_those_behind).fold(Some(now), Option::min)
    }

    /// The sites that it asks, but for its own and those that it is in dispute with.
    fn impartial(&self) -> impl Iterator<Item = &Site> {
        self.sites.iter().filter(|site| {
            let is_party = site.beside || site.members.iter().any(|key| self.disputes.contains_key(key));
            site.consulted && !is_party && site.remembered(&self.witnesses).next().is_some()
        })
    }

    /// The latest moment that the nearest sites behind a direction vouch for.
    fn consult(&mut self, now: Stamp, voices: &[Voice], direction: usize) -> Option<Stamp> {
        let (mut near, mut living, mut judges) = (0, 0, Vec::new());
        for (site, voice) in self.sites.iter_mut().zip(voices).filter(|(site, _)| site.is_behind(direction)) {
            site.wanted |= near < KNOWN;
            near += usize::from(!matches!(voice, Voice::Gone));
            if judges.len() < JUDGES && living < KNOWN {
                site.consulted = true;
                living += usize::from(matches!(voice, Voice::Silent | Voice::Heard));
                judges.extend(matches!(voice, Voice::Heard).then_some(site.word));
            }
        }
        judges.sort_by(|a, b| b.cmp(a));
        living.min(NEEDED).checked_sub(1).map_or(Some(now), |last_needed| judges.get(last_needed).copied().flatten())
    }

    /// If just one site is silent or has risen, the latest moment at which every other was unchanged.
    ///
    /// Anyone who can delay packets can bring either about. So the others must show more than they usually do.
    fn weigh_without_one(&mut self, now: Stamp, voices: &[Voice]) -> Option<Stamp> {
        let all = &self.witnesses;
        // A start is where a move is likeliest, so it gets no allowance for a witness's own routes.
        let risen = |site: &Site| site.last(all, |heard| heard.risen).filter(|_| self.beyond_doubt);
        let is_missing = |site: &Site, voice: &Voice| {
            matches!(voice, Voice::Silent) || site.remembered(all).all(|witness| witness.is_overdue(now))
        };
        let (odd, others): (Vec<_>, Vec<_>) = (self.sites.iter_mut().zip(voices))
            .filter(|(site, voice)| site.consulted && matches!(voice, Voice::Silent | Voice::Heard))
            .partition(|(site, voice)| is_missing(site, voice) || risen(site) > site.word);
        let [(odd, voice)] = <[_; 1]>::try_from(odd).ok()?;
        let vouched = if is_missing(odd, voice) {
            // Its silence may hide a move of any length, so another must see each move that it would.
            let is_replaced = |direction| others.iter().any(|(other, _)| other.is_astern(direction));
            (0..DIRECTIONS).filter(|&direction| odd.is_astern(direction)).all(is_replaced).then_some(now)?
        } else {
            odd.word = risen(odd);
            odd.word?
        };
        let mut vouched = Some(vouched);
        for (site, _) in others {
            site.word = site.last(all, Heard::unchanged);
            vouched = vouched.min(site.word);
        }
        vouched
    }
}

/// The latest moment that more than half of these have reached.
fn by_most(words: impl Iterator<Item = Option<Stamp>>) -> Option<Stamp> {
    let mut words = Vec::from_iter(words);
    words.sort_by(|a, b| b.cmp(a));
    *words.get(words.len() / 2)?
}

impl Site {
    fn new(own: Point, place: Point, first: PublicKey) -> Self {
        // The place's direction, on the plane that touches the Earth at `own`.
        let ([x, y, z], [a, b, c]) = (own.unit_vector(), place.unit_vector());
        let (sin_lon, cos_lon) = y.atan2(x).sin_cos();
        let (east, north) = (b * cos_lon - a * sin_lon, c * x.hypot(y) - z * (a * cos_lon + b * sin_lon));
        let (bearing, beside) = (east.atan2(north), same_site(own, place));
        let cosines = std::array::from_fn(|direction| (TAU * direction as f64 / DIRECTIONS as f64 - bearing).cos());
        Self { place, cosines, beside, members: vec![first], word: None, consulted: false, wanted: false }
    }

    fn is_behind(&self, direction: usize) -> bool {
        self.beside || self.cosines[direction] <= BEHIND_COSINE
    }

    /// Whether a move that way would lengthen the way to it at all. One that is beside may be moved along.
    fn is_astern(&self, direction: usize) -> bool {
        !self.beside && self.cosines[direction] <= 0.0
    }

    fn remembered<'a>(&'a self, all: &'a HashMap<PublicKey, Witness>) -> impl Iterator<Item = &'a Witness> + Clone {
        self.members.iter().map(|key| &all[key]).filter(|witness| witness.remembered_us.is_some())
    }

    /// An anchor in good standing may itself give a witness up, or each death would stop a small network. While it is
    /// `doubted`, only the directory can, and an objection outlasts the witness that made it.
    fn voice(&self, now: Stamp, doubted: bool, all: &HashMap<PublicKey, Witness>) -> Voice {
        let mut members = self.remembered(all);
        if members.clone().next().is_none() {
            Voice::Unknown
        } else if members.clone().any(|witness| !witness.is_silent(now) || doubted && witness.objects()) {
            Voice::Heard
        } else if members.any(|witness| witness.listed.is_some() && (doubted || !witness.is_lost(now))) {
            Voice::Silent
        } else {
            Voice::Gone
        }
    }

    fn last(&self, all: &HashMap<PublicKey, Witness>, kind: fn(&Heard) -> Option<Stamp>) -> Option<Stamp> {
        self.remembered(all).filter_map(|witness| kind(&witness.heard)).max()
    }

    fn is_back_and_late(&self, now: Stamp, all: &HashMap<PublicKey, Witness>) -> bool {
        self.remembered(all).any(|witness| witness.missed) && matches!(self.voice(now, true, all), Voice::Heard)
    }

    /// When its word needs renewing, unless it has none to give or is long overdue.
    fn renewal(&self, now: Stamp, started: Stamp, all: &HashMap<PublicKey, Witness>) -> Option<Stamp> {
        self.remembered(all).next().filter(|_| self.consulted)?;
        (now < self.word.unwrap_or(started) + EAGER_FOR).then(|| self.word.map_or(now, |word| word + RENEW_AFTER))
    }

    /// The members to challenge: those not yet timed, and one of the others in turn if the site's word is getting old.
    fn due(&self, now: Stamp, started: Stamp, learns: bool, all: &HashMap<PublicKey, Witness>) -> Vec<PublicKey> {
        let asked = self.members.iter().filter_map(|key| all[key].asked).max();
        let rested = asked.is_none_or(|asked| asked + RENEW_AFTER <= now);
        let untimed = |key: &&PublicKey| all[*key].needs_timing() && (rested || !all[*key].is_silent(now));
        let mut due: Vec<_> = self.members.iter().filter(|_| self.wanted && learns).filter(untimed).copied().collect();

        due.extend(self.members.iter().filter(|key| rested && all[*key].came_near));

        let old = self.word.is_none_or(|word| word + RENEW_AFTER <= now + TOGETHER);
        // A site that is usually prompt gets time to answer before it is asked again.
        let usual_us = self.remembered(all).filter_map(|witness| witness.remembered_us).min();
        let answered = |asked: Stamp| asked + Duration::from_micros(usual_us.unwrap_or(0).into()) <= now;
        let eager = now < self.word.unwrap_or(started) + EAGER_FOR && asked.is_none_or(answered);
        // One that is held in reserve is timed now and then, or a delayed first time would stay its standard.
        let is_stale = self.wanted && learns && asked.is_none_or(|asked| asked + SPELL <= now);
        if self.consulted && old && (eager || rested) || is_stale {
            due.extend(self.remembered(all).min_by_key(|witness| witness.asked).map(|witness| witness.peer.key));
        }
        due
    }
}

#[cfg(test)]
mod tests;
