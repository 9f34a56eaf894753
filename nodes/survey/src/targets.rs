//! Whom one surveyor challenges, as the directory changes.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Peer, PublicKey};
use alibi_directory::same_site;
use alibi_planner::Area;
use alibi_proof::{Disc, Point};
use alibi_records::snapshot::{CircuitKey, Entry};
use foldhash::HashMap;

/// How many of its nearest surveyors watch an anchor. As many more watch it from other sites.
const ANCHOR_WATCHERS: usize = 3;
/// The cosine of 200 km. No two surveyors at one site, nor two that share a site with a third, are so far apart.
const NEIGHBOURS: f64 = 0.9995;

#[derive(Debug, Clone)]
pub(crate) struct Target {
    pub peer: Peer,
    pub circuit_key: CircuitKey,
    /// A volunteer's has no radius.
    pub place: Disc,
    pub is_anchor: bool,
    pub is_endpoint: bool,
    pub capacity: u32,
    pub watched: bool,
    pub visits: u32,
    /// Challenges in a row that it has not answered.
    pub misses: u32,
    /// The challenges that are paid for, should it miss more.
    pub repeats: u32,
    /// It creeps up towards later answers, since a route may get longer for good.
    pub least_rtt_us: u32,
    /// What it last said that it sends.
    pub load: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Neighbourhood {
    pub volunteers: Vec<PublicKey>,
    pub visits: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Targets {
    pub nodes: HashMap<PublicKey, Target>,
    pub areas: HashMap<Area, Neighbourhood>,
    /// The direction of each from the Earth's centre.
    pub surveyors: BTreeMap<PublicKey, [f64; 3]>,
    /// The surveyors whose timings do not reach the planners. Each goes on watching, and the next nearest does too.
    pub mute: BTreeSet<PublicKey>,
    /// How many nodes it watches.
    pub watched: u32,
    /// How many endpoint instances each area has. They share the work of one, since they share its links.
    instances: HashMap<Area, u32>,
}

impl Targets {
    /// Adds an entry in place of any with its key. Returns false if that changes nothing.
    pub fn list(&mut self, entry: &Entry) -> bool {
        let place = entry.surveyed().unwrap_or(entry.place().into());
        let same = |old: &Target| (old.peer, old.circuit_key, old.place) == (entry.peer(), entry.circuit_key, place);
        if self.nodes.get(&entry.key).is_some_and(|old| same(old) && old.is_anchor == entry.is_anchor()) {
            return false;
        }
        self.unlist(&entry.key);
        if entry.is_anchor() {
            self.surveyors.insert(entry.key, place.centre.unit_vector());
        } else {
            self.areas.entry(place.centre.into()).or_default().volunteers.push(entry.key);
        }
        let target = Target {
            peer: entry.peer(),
            circuit_key: entry.circuit_key,
            place,
            is_anchor: entry.is_anchor(),
            is_endpoint: entry.endpoint_name().is_some(),
            capacity: entry.capacity,
            watched: false,
            visits: 0,
            misses: 0,
            repeats: 0,
            load: 0,
            least_rtt_us: u32::MAX,
        };
        if target.is_endpoint {
            *self.instances.entry(place.centre.into()).or_default() += 1;
        }
        self.nodes.insert(entry.key, target);
        true
    }

    pub fn unlist(&mut self, key: &PublicKey) {
        let Some(target) = self.nodes.remove(key) else { return };
        self.surveyors.remove(key);
        self.watched -= u32::from(target.watched);
        let area = target.place.centre.into();
        if let Some(count) = self.instances.get_mut(&area).filter(|_| target.is_endpoint) {
            *count -= 1;
        }
        if let Some(neighbourhood) = self.areas.get_mut(&area) {
            neighbourhood.volunteers.retain(|other| other != key);
            if neighbourhood.volunteers.is_empty() {
                self.areas.remove(&area);
            }
        }
    }

    /// Among how many a node's part in timing far links is shared.
    pub fn sharers(&self, key: &PublicKey) -> u32 {
        let endpoint = self.nodes.get(key).filter(|target| target.is_endpoint);
        endpoint.map_or(1, |target| self.instances[&target.place.centre.into()])
    }

    /// Whether a node's answer shows that this surveyor's site is not cut off. An anchor beside it shows nothing, unless
    /// the network has no other site.
    pub fn is_outside(&self, own: &PublicKey, key: &PublicKey) -> bool {
        let Some(own) = self.nodes.get(own) else { return false };
        let is_beside = |key| self.surveyors.contains_key(key) && same_site(own.place.centre, self.centre(key));
        !is_beside(key) || self.surveyors.keys().all(is_beside)
    }

    /// Decides whether this surveyor watches a node. All surveyors rank themselves alike, and so need not confer.
    pub fn assign(&mut self, own: &PublicKey, key: &PublicKey) -> Option<&Target> {
        let target = self.nodes.get(key)?;
        let toward = target.place.centre.unit_vector();
        let rank = |(surveyor, &direction): (&PublicKey, &[f64; 3])| (cosine(direction, toward), *surveyor);
        let own_rank = self.surveyors.get_key_value(own).filter(|_| own != key).map(rank);
        let others = || {
            self.surveyors
                .iter()
                .filter(|&(surveyor, _)| surveyor != key && (surveyor == own || !self.mute.contains(surveyor)))
                .map(rank)
        };
        let watched = own_rank.is_some_and(|own_rank| {
            let mut nearer = others().filter(|&other| other > own_rank);
            if !target.is_anchor {
                return self.watches_volunteer(own, nearer);
            }
            nearer.nth(ANCHOR_WATCHERS - 1).is_none() || self.outside_watchers(key, others().collect()).contains(own)
        });
        let target = self.nodes.get_mut(key)?;
        self.watched = self.watched + u32::from(watched) - u32::from(std::mem::replace(&mut target.watched, watched));
        Some(target)
    }

    /// A volunteer's watchers are its nearest surveyor, and the nearest at another site, which would outlive the first's.
    fn watches_volunteer(&self, own: &PublicKey, mut nearer: impl Iterator<Item = (f64, PublicKey)> + Clone) -> bool {
        let Some((_, some)) = nearer.clone().next() else { return true };
        if nearer.clone().any(|(_, other)| cosine(self.surveyors[&some], self.surveyors[&other]) < NEIGHBOURS) {
            return false;
        }
        let (_, nearest) = nearer.clone().fold((f64::MIN, some), |best, other| if other > best { other } else { best });
        let is_beside = |other: &PublicKey| same_site(self.centre(&nearest), self.centre(other));
        if is_beside(own) {
            return nearer.nth(1).is_none()
                && self.surveyors.keys().filter(|it| !self.mute.contains(it)).all(is_beside);
        }
        nearer.all(|(_, other)| is_beside(&other))
    }

    /// Those that would outlive an anchor's whole site: the nearest of each other site, and then the rest of those sites.
    fn outside_watchers(&self, anchor: &PublicKey, mut ranks: Vec<(f64, PublicKey)>) -> Vec<PublicKey> {
        ranks.sort_by(|a, b| b.0.total_cmp(&a.0).then(b.1.cmp(&a.1)));
        let together = |one: &PublicKey, other: &PublicKey| same_site(self.centre(one), self.centre(other));
        let (mut watchers, mut spare) = (Vec::new(), Vec::new());
        for (_, key) in ranks.into_iter().filter(|(_, key)| !together(key, anchor)) {
            if watchers.iter().any(|watcher| together(watcher, &key)) {
                spare.push(key)
            } else {
                watchers.push(key)
            }
            if watchers.len() == ANCHOR_WATCHERS {
                break;
            }
        }
        watchers.into_iter().chain(spare).take(ANCHOR_WATCHERS).collect()
    }

    fn centre(&self, key: &PublicKey) -> Point {
        self.nodes[key].place.centre
    }
}

fn cosine(one: [f64; 3], other: [f64; 3]) -> f64 {
    one.iter().zip(other).map(|(a, b)| a * b).sum()
}
