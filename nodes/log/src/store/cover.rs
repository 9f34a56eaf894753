//! The one test of what is pruned. Reads, deletions, adoption and salvage all ask it, and nothing else.
//!
//! A prune *covers* a segment by its stamp and its day. A receipt is pruned if any prune covers its segment and does not
//! keep it. That depends on neither the segment's leaves nor the order in which the entries were learned.

use std::collections::BTreeSet;

use alibi_base::{Hash, PublicKey};
use alibi_directory::retention::{Ledger, Place, Prune, Reach};
use alibi_records::receipts::{Day, Matcher, Session};

use super::Segment;
use crate::Filter;

/// What the ledger's prunes mean for one segment.
pub struct Cover {
    pub prunes: Vec<u64>,
    /// Who gave the earliest of them, and when.
    pub ordered: (PublicKey, Day),
    /// Whether release 0.8 has deleted this very segment.
    pub is_sure: bool,
    /// Each distinct list of what a prune keeps of the segment's day.
    keeps: Vec<Vec<(Filter, Matcher)>>,
}

impl Cover {
    /// `None` if no prune takes anything of it. `ends_otherwise` says whether its last tile has another root than the one given.
    pub(super) fn of(
        ledger: &Ledger,
        shard: u16,
        segment: &Segment,
        ends_otherwise: impl Fn(Hash) -> bool,
    ) -> Option<Self> {
        let (mut cover, mut met) = (None::<Self>, Vec::new());
        for (id, prune) in ledger.prunes().filter(|(_, prune)| covers(prune, shard, segment, &ends_otherwise)) {
            let is_sure = matches!(prune.reach, Reach::Segments { is_sure: true, .. });
            let keeps = Vec::from_iter(prune.keeps.iter().filter(|keep| keep.takes_day(segment.day)));
            if !is_sure && includes(&keeps, &Filter::default()) {
                continue;
            }
            let ordered = (prune.by, prune.date);
            let cover = cover.get_or_insert(Self { prunes: Vec::new(), ordered, is_sure, keeps: Vec::new() });
            cover.prunes.push(id);
            cover.ordered = std::cmp::min_by_key(cover.ordered, ordered, |(_, date)| *date);
            cover.is_sure |= is_sure;
            if !met.contains(&keeps) {
                cover.keeps.push(keeps.iter().map(|&keep| (keep.clone(), keep.caseless_matcher())).collect());
                met.push(keeps);
            }
        }
        cover
    }

    pub fn is_pruned(&self, session: &Session) -> bool {
        self.is_sure || self.keeps.iter().any(|keeps| !keeps.iter().any(|(_, keep)| keep.takes_session(session)))
    }

    /// Whether all of the segment is pruned, whatever it has.
    pub fn is_total(&self) -> bool {
        self.is_sure || self.keeps.iter().any(Vec::is_empty)
    }

    /// Whether nothing that the filter takes can be pruned.
    pub fn keeps_all_of(&self, filter: &Filter) -> bool {
        self.keeps.iter().all(|keeps| includes(&Vec::from_iter(keeps.iter().map(|(keep, _)| keep)), filter))
    }

    /// Those of the prunes' keeps that an audit may ask for.
    pub fn keeps(&self) -> impl Iterator<Item = &Filter> {
        self.keeps.iter().flatten().map(|(keep, _)| keep).filter(|keep| keep.sessions.is_none())
    }
}

fn covers(prune: &Prune, shard: u16, segment: &Segment, ends_otherwise: impl Fn(Hash) -> bool) -> bool {
    let (stamp, place) = (segment.stamp, segment.place());
    // A copy may have only the start of a segment.
    let is_among = |places: &BTreeSet<Place>| {
        stamp.time == 0 && places.range(place..=Place { end: u64::MAX, ..place }).next().is_some()
    };
    match &prune.reach {
        Reach::Before { day: before, cuts } => {
            segment.day_by(prune.date) < *before
                && cuts.get(&shard).is_some_and(|cut| stamp.time < cut.time && !is_among(&cut.spared))
        }
        Reach::Days { shard: of, days, spared } => {
            *of == shard && stamp.time == 0 && days.contains(&segment.day) && !is_among(spared)
        }
        Reach::Segments { shard: of, places, .. } => *of == shard && is_among(places),
        Reach::Rivals { shard: of, kept } => {
            *of == shard && stamp.time == 0 && kept.get(&(place.day, place.start)).copied().is_some_and(ends_otherwise)
        }
    }
}

/// Whether the holds, in any letter case and whatever their days, take every session that the filter can.
pub fn includes(holds: &[&Filter], filter: &Filter) -> bool {
    let holds = holds.iter().filter(|hold| hold.sessions.is_none());
    let holds = Vec::from_iter(holds.map(|hold| (*hold, hold.caseless_matcher())));
    // A filter or hold that names no story, or no reporter, is about them all.
    let stories: Vec<_> = filter.stories.as_ref().map_or(vec![None], |all| all.iter().map(|it| Some(&**it)).collect());
    let clients: Vec<_> = filter.clients.as_ref().map_or(vec![None], |all| all.iter().map(Some).collect());
    let has = |hold: &Filter, client: &Option<_>| {
        hold.clients.as_ref().is_none_or(|held| client.is_some_and(|client| held.contains(client)))
    };
    let of_all_clients = Vec::from_iter(holds.iter().filter(|(hold, _)| clients.iter().all(|it| has(hold, it))));
    let of_all_stories =
        Vec::from_iter(holds.iter().filter(|(_, hold)| stories.iter().all(|it| hold.takes_story(*it))));
    stories.iter().all(|story| of_all_clients.iter().any(|(_, hold)| hold.takes_story(*story)))
        || clients.iter().all(|client| of_all_stories.iter().any(|(hold, _)| has(hold, client)))
}
