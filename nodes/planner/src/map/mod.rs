//! A planner's picture of the network: who is where, and what has been measured.

mod alarm;
mod blame;
mod briefing;
mod links;
mod node;
mod pairs;
mod places;
mod recent;
mod sites;
mod spread;
mod supply;
mod tables;
mod tick;

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use foldhash::HashMap;

pub use self::alarm::Alarm;
pub use self::blame::Report;
pub use self::briefing::{Briefing, Way};
pub use self::links::Area;
pub(crate) use self::links::{LEAST_PACE, Outlook, Spot};
use self::links::{Links, Source};
pub(crate) use self::node::{Node, Traffic};
use self::places::Places;
pub(crate) use self::places::Ways;
pub(crate) use self::sites::{SiteTable, Sites};
use self::supply::Supplies;
pub(crate) use self::supply::{Offer, Supply};
use self::tables::Tables;
pub(crate) use self::tables::{MANY_PLACES, SOME_PLACES, at_most, end_time};
pub(crate) use self::tick::{NEVER, TICK_US, Ticks, ticks};
use alibi_protocol::advice::{Heard, Hops, Outcome, RelayId, Timing};

/// One surveyor may itself be cut off from a node, so it takes this many to have the node dropped.
const WITNESSES: usize = 2;
/// How long they must have missed it. Dropping an anchor ends every circuit through it, so that waits longer.
const VOLUNTEER_GRACE_S: u32 = 5;
const ANCHOR_GRACE_S: u32 = 45;
/// Any answer clears a node, and a watcher asks several times within this. So after this much longer one surveyor's word is
/// enough: the others are not reporting, or there are none.
const UNCONTRADICTED_S: u32 = 60;
/// A relay with more delay than this says nothing useful about its links.
const CLEAN_DELAY_US: f32 = 1_000.0;

/// The suspicion that even a blameless relay starts with, when blame is shared out.
const BASE_SUSPICION: f32 = 0.05;
/// A relay's weight follows its operator's share, and any suspicion less than that, only so often or when it is timed.
const NOTABLE_SUSPICION: f32 = 0.01;
const RECOUNT_EVERY_S: u32 = 10;
const FEW_PLACES: usize = 256;
/// A large map's tables stand this long, unless more than so many relays fall silent in a second.
const TABLES_STAND_S: u32 = 4;
const FEW_SILENCED: u32 = 16;
/// A refit may rewrite every pair of places, so a large map waits a second more for each lot of this many. A young one
/// waits for no more than this part of its age, since its first times soon give way to better.
const LEAST_REFIT_S: u32 = 3;
const PAIRS_PER_S: usize = 50_000;
const REFITS_PER_AGE: u32 = 4;

/// A change costs the same however many relays there are. Requests between two changes share some work, so it pays to
/// make changes in batches.
#[derive(Debug, Default)]
pub struct Map {
    nodes: HashMap<RelayId, Node>,
    landmarks: BTreeSet<RelayId>,
    endpoints: BTreeSet<RelayId>,
    /// The roster's steady anchors, listed or not.
    enrolled: Vec<Entry>,
    pub(crate) places: Places,
    pub(crate) sites: Sites,
    pub(crate) links: Links,
    supplies: Supplies,
    tables: Tables,
    /// The reports of silence in this second.
    silenced: u32,
    now_s: u32,
    refitted_s: u32,
    listening: briefing::Listening,
    /// When an alarm about a stage from each landmark was last given.
    alarms: HashMap<RelayId, alarm::Raised>,
}

/// A node that is not there, and has room for all.
pub(crate) fn supposed(key: PublicKey, kind: Kind) -> Entry {
    let (address, circuit_key) = (([0; 4], 0).into(), CircuitKey([0; 32]));
    Entry { key, address, circuit_key, operator: key, capacity: 1_000_000, kind }
}

impl Map {
    /// Adds a directory entry, or replaces the one with the same key.
    pub fn list(&mut self, entry: &Entry) {
        let id = RelayId::from(&entry.key);
        let mut blame = blame::Blame::default();
        if let Some(old) = self.nodes.get(&id) {
            // Nobody can push a node out by making a key that starts like its own.
            if old.entry == *entry || old.entry.key != entry.key && !entry.is_anchor() {
                return;
            }
            // A restart does not clear a bad name.
            blame = old.blame;
            self.unlist(&old.entry.key.clone());
        }
        match entry.kind {
            Kind::Volunteer { .. } => {}
            Kind::Landmark { .. } => drop(self.landmarks.insert(id)),
            Kind::Endpoint { .. } => drop(self.endpoints.insert(id)),
        }
        let place = self.places.join(entry.place(), entry.is_anchor(), links::adrift(entry), &self.links);
        self.outdate_tables(entry.is_anchor() || self.places.all()[place].relays == 1);
        let mut node = Node::new(entry.clone(), self.places.all()[place].spot, place);
        (node.blame, node.reported_s) = (blame, self.listening.now_s);
        node.site = entry.surveyed().map_or(0, |disc| self.sites.join(disc));
        self.supplies.add(&mut node);
        self.nodes.insert(id, node);
    }

    pub fn unlist(&mut self, key: &PublicKey) {
        self.outdate_tables(false);
        let Some(id) = self.find(key).map(Node::id) else { return };
        let Some(mut node) = self.nodes.remove(&id) else { return };
        self.places.leave(node.place);
        if node.entry.is_anchor() {
            self.sites.leave(node.site);
        }
        if !self.endpoints.remove(&id) {
            self.landmarks.remove(&id);
            self.supplies.withdraw(&mut node);
        }
    }

    pub fn enrol(&mut self, roster: &Roster) {
        let entry = |member: &Member| {
            let (key, name) = (member.key, member.name.clone());
            let kind = match member.role {
                Role::Landmark { surveyed, steady: steady @ true } => Kind::Landmark { surveyed, steady, root: None },
                Role::Endpoint { surveyed, steady: steady @ true } => {
                    Kind::Endpoint { name, surveyed, steady, root: None }
                }
                _ => return None,
            };
            Some(supposed(key, kind))
        };
        self.enrolled = roster.members().filter_map(entry).collect();
    }

    /// The enrolled anchors that are silent or unlisted.
    pub(crate) fn anchors_down(&self) -> impl Iterator<Item = &Entry> {
        self.enrolled.iter().filter(|entry| self.find(&entry.key).is_none_or(|node| !node.missed_by.is_empty()))
    }

    /// A map with the same links and the nodes that answer, all idle and blameless, on which to try changes.
    pub fn sketch(&self) -> Self {
        let mut sketch = Self { links: self.links.clone(), ..Self::default() };
        self.nodes.values().filter(|node| node.missed_by.is_empty()).for_each(|node| sketch.list(&node.entry));
        sketch
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.nodes.values().map(|node| &node.entry)
    }

    /// Takes what a landmark or endpoint measured.
    pub fn surveyed(&mut self, surveyor: &PublicKey, timings: &[Timing]) {
        self.outdate_tables(false);
        let surveyor = self.find(surveyor).filter(|node| node.entry.is_anchor());
        let Some((witness, from)) = surveyor.map(|node| (node.id(), node.spot)) else { return };
        self.nodes.entry(witness).and_modify(|node| node.reported_s = self.listening.hear());
        for timing in timings {
            let Some(node) = self.nodes.get_mut(&timing.node) else { continue };
            let to = node.spot;
            let (rtt_us, telling) = match timing.heard {
                Heard::Nothing => {
                    if node.missed_by.iter().all(|&(other, _)| other != witness) {
                        node.missed_by.push((witness, self.now_s));
                        self.silenced += 1;
                    }
                    self.supplies.recount(node);
                    continue;
                }
                Heard::Far { rtt_us } => {
                    (rtt_us as f32, node.delay_us(Traffic::Present) < CLEAN_DELAY_US && !node.is_crowded())
                }
                Heard::Near { rtt_us, load } => {
                    // A volunteer that is alone in its area sets that link's time, so its delay counts as the link's.
                    let [.., link_us] = self.links.rtts_us(&from, &to);
                    node.answered((!from.area.is_adrift()).then_some(rtt_us as f32 - link_us), load);
                    (rtt_us as f32, !node.is_crowded())
                }
            };
            if !std::mem::take(&mut node.missed_by).is_empty() || matches!(timing.heard, Heard::Near { .. }) {
                self.supplies.recount(node);
            }
            if telling {
                let source = if node.entry.is_anchor() { Source::Anchors } else { Source::Surveyor };
                self.measure(&from, &to, rtt_us, source);
            }
        }
    }

    /// Takes what a client learned of a circuit.
    pub fn heard(&mut self, report @ Report { feedback, .. }: &Report) {
        self.note_if_too_fast(report);
        self.outdate_tables(false);
        for (relays, pings_us) in feedback.relays.windows(2).zip(feedback.pings_us.windows(2)) {
            self.pinged(relays[0], relays[1], pings_us);
        }
        // Blame goes mostly to a relay that is already suspected, which spares the honest ones beside it. A landmark
        // spoils nothing on purpose, and its surveyors see whatever else is wrong with it.
        let prior = |node: &Node| if node.entry.is_anchor() { 0.0 } else { BASE_SUSPICION + node.blame.suspicion() };
        let mut priors = Hops::from_iter(feedback.relays.iter().map(|&id| self.node(id).map_or(1.0, prior)));
        // Each stage is timed by itself, so a late one clears the relays of the others.
        let mut stage = 0;
        for (id, prior) in feedback.relays.iter().zip(&mut priors) {
            *prior *= f32::from(feedback.late_stage.is_none_or(|late| late == stage));
            stage += u8::from(self.node(*id).is_some_and(|node| node.entry.is_anchor()));
        }
        // A crowd explains a failure too. A spoiler that pleads one gives up as much of its room as it saves in blame.
        let crowded = feedback.relays.iter().filter_map(|&id| self.node(id)).filter(|node| node.is_crowded());
        let unexplained = crowded.map(|node| node.room(Traffic::Present)).fold(1.0, f32::min);
        for (id, prior) in feedback.relays.iter().zip(priors) {
            let Some(node) = self.nodes.get_mut(id).filter(|_| prior > 0.0) else { continue };
            match feedback.outcome {
                Outcome::Good => node.blame.lay(0.0, report),
                Outcome::Spoiled => node.blame.lay(unexplained * prior / priors.iter().sum::<f32>(), report),
                Outcome::Tight | Outcome::TooFast { .. } => {}
            }
            self.supplies.recount(node);
        }
    }

    /// Call this once a second. It returns the nodes that the directory should drop for their silence.
    pub fn tick(&mut self) -> Vec<Entry> {
        self.now_s += 1;
        let has_lost_many = std::mem::take(&mut self.silenced) > FEW_SILENCED;
        self.outdate_tables(has_lost_many || self.now_s.is_multiple_of(TABLES_STAND_S));
        self.listening.tick();
        self.refit_if_due();
        let surveyors = self.landmarks.len() + self.endpoints.len();
        let mut silent = Vec::new();
        let recounts_all = self.now_s % RECOUNT_EVERY_S == 1;
        for node in self.nodes.values_mut() {
            let is_stale = recounts_all || node.blame.suspicion() > NOTABLE_SUSPICION || !node.missed_by.is_empty();
            node.blame.age_one_second();
            let (witnesses, grace_s) = if node.entry.is_anchor() {
                (WITNESSES, ANCHOR_GRACE_S)
            } else {
                (WITNESSES.min(surveyors), VOLUNTEER_GRACE_S)
            };
            let last_needed = witnesses.checked_sub(1).and_then(|index| node.missed_by.get(index));
            let has_lasted = |miss: Option<&(_, u32)>, wait_s| miss.is_some_and(|miss| self.now_s - miss.1 >= wait_s);
            let is_uncontradicted = has_lasted(node.missed_by.first(), grace_s + UNCONTRADICTED_S);
            if has_lasted(last_needed, grace_s) || is_uncontradicted {
                // If the report is lost, the surveyors say so again.
                node.missed_by.truncate(witnesses.saturating_sub(1));
                node.missed_by.iter_mut().for_each(|(_, since_s)| *since_s = self.now_s);
                silent.push(node.entry.clone());
            }
            if is_stale {
                self.supplies.recount(node);
            }
        }
        silent
    }

    /// A large map's are costly, and one timing or relay seldom changes them. So they stand unless they `must` go.
    fn outdate_tables(&mut self, must: bool) {
        if must || self.is_sparse() {
            self.tables = Tables::default();
        }
    }

    fn refit_if_due(&mut self) {
        let wait_s = ((self.places.all().len().pow(2) / PAIRS_PER_S) as u32).min(self.now_s / REFITS_PER_AGE);
        if self.now_s >= self.refitted_s + wait_s.max(LEAST_REFIT_S) {
            self.refitted_s = self.now_s;
            if self.links.refit(self.now_s) {
                self.places.rewrite_all(&self.links);
            }
        }
    }

    /// Whether relays are in so few places that each may matter, and the rarer kinds of circuit are worth seeking.
    pub(crate) fn is_sparse(&self) -> bool {
        self.places.all().len() < FEW_PLACES
    }

    pub(crate) fn now_s(&self) -> u32 {
        self.now_s
    }

    pub(crate) fn node(&self, id: RelayId) -> Option<&Node> {
        self.nodes.get(&id)
    }

    pub(crate) fn find(&self, key: &PublicKey) -> Option<&Node> {
        self.node(key.into()).filter(|node| node.entry.key == *key)
    }

    pub(crate) fn landmarks(&self) -> impl Iterator<Item = &Node> {
        self.landmarks.iter().map(|id| &self.nodes[id])
    }

    pub(crate) fn endpoints(&self) -> impl Iterator<Item = &Node> {
        self.endpoints.iter().map(|id| &self.nodes[id])
    }

    pub(crate) fn supply(&self, traffic: Traffic) -> &Supply {
        self.supplies.under(traffic)
    }

    pub(crate) fn operator_count(&self) -> usize {
        self.supplies.operator_count()
    }

    /// Two neighbouring hops' pings differ by their link, and by what each adds on its way out.
    fn pinged(&mut self, nearer: RelayId, farther: RelayId, pings_us: &[u32]) {
        let (Some(nearer), Some(farther)) = (self.node(nearer), self.node(farther)) else { return };
        let delay_us = nearer.delay_us(Traffic::Present) + farther.delay_us(Traffic::Present);
        let (from, to) = (nearer.spot, farther.spot);
        self.measure(&from, &to, pings_us[1] as f32 - pings_us[0] as f32 - delay_us, Source::Clients);
    }

    fn measure(&mut self, from: &Spot, to: &Spot, rtt_us: f32, source: Source) {
        if self.links.measure(from, to, rtt_us, source, self.now_s) {
            self.places.rewrite_link(from.area, to.area, &self.links);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::{map_of, volunteer};

    #[test]
    fn a_large_map_is_refitted_often_only_while_it_is_young() {
        let refits = |places: u32, seconds: std::ops::Range<u32>| {
            let town = |number: u32| volunteer(number, (f64::from(number / 40), f64::from(number % 40)));
            let mut map = map_of(&Vec::from_iter((0..places).map(town)));
            let times: BTreeSet<u32> = (0..seconds.end).map(|_| (map.tick(), map.refitted_s).1).collect();
            times.range(seconds).count()
        };
        assert_eq!((refits(100, 1..13), refits(1_200, 1..13)), (4, 4));
        assert!(refits(100, 200..500) == 100 && (9..12).contains(&refits(1_200, 200..500)));
    }
}
