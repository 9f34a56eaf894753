//! What a client asks to have proved.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Country, Disc, LEAST_MARGIN_PPM, Margin, Reason};

/// An avoidance policy. The default asks for nothing, and so proves nothing.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// Countries that no payload may touch.
    pub never: BTreeSet<Country>,
    /// No country may carry both the entry leg and the exit leg.
    pub never_twice: bool,
    /// Groups that never-twice treats as one country each.
    pub alliances: Vec<Alliance>,
    /// The client's own regions, which no payload may touch.
    pub areas: Vec<Disc>,
    pub margin_ppm: u32,
}

/// Countries that are assumed to share what they see.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Alliance {
    pub name: String,
    pub members: BTreeSet<Country>,
}

/// Every policy is some reporter's, and can identify her, so none prints.
impl std::fmt::Debug for Policy {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        alibi_base::Private(self).fmt(out)
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            never: BTreeSet::new(),
            never_twice: false,
            alliances: Vec::new(),
            areas: Vec::new(),
            margin_ppm: LEAST_MARGIN_PPM,
        }
    }
}

impl Policy {
    /// Its countries in which some of the disc may lie.
    pub fn countries_touched(&self, disc: Disc) -> Vec<Country> {
        let regions = |country| crate::Borders::current().regions(&Self::new([country], false));
        self.never.iter().copied().filter(|&country| regions(country).is_ok_and(|it| it.touches(disc))).collect()
    }

    /// These limits keep an encoded policy under 4.5 KB.
    pub const MOST_AREAS: usize = 256;
    pub const MOST_ALLIANCES: usize = 8;
    pub const MOST_ALLIED: usize = 256;
    pub const LONGEST_ALLIANCE_NAME: usize = 40;

    pub fn new(never: impl IntoIterator<Item = Country>, never_twice: bool) -> Self {
        Self { never: never.into_iter().collect(), never_twice, ..Self::default() }
    }

    /// The same for all policies that differ only in the names of their alliances, or in the order of their parts.
    #[must_use]
    pub fn canonical(&self) -> Self {
        let unnamed = |alliance: &Alliance| Alliance { name: String::new(), members: alliance.members.clone() };
        Self {
            alliances: Vec::from_iter(BTreeSet::from_iter(self.alliances.iter().map(unnamed))),
            areas: Vec::from_iter(BTreeSet::from_iter(self.areas.iter().copied())),
            ..self.clone()
        }
    }

    /// Whether anything is forbidden outright.
    pub fn never_once(&self) -> bool {
        !self.never.is_empty() || !self.areas.is_empty()
    }

    /// Checks all that does not depend on a border set, and returns the margin.
    pub fn check(&self) -> Result<Margin, Reason> {
        if self.asks_nothing() {
            return Err(Reason::EmptyPolicy);
        }
        if self.areas.len() > Self::MOST_AREAS
            || self.alliances.len() > Self::MOST_ALLIANCES
            || self.alliances.iter().map(|alliance| alliance.members.len()).sum::<usize>() > Self::MOST_ALLIED
            || self.alliances.iter().any(|alliance| alliance.name.len() > Self::LONGEST_ALLIANCE_NAME)
        {
            return Err(Reason::PastLimits);
        }
        Margin::from_ppm(self.margin_ppm)
    }

    /// Whether a proof under this policy shows all that the other asks. It compares what is named, not land: `US`
    /// does not cover `PR`, and an area covers only the same area.
    pub fn covers(&self, other: &Self) -> bool {
        let allied = |theirs: &Alliance| self.alliances.iter().any(|ours| ours.members.is_superset(&theirs.members));
        self.margin_ppm >= other.margin_ppm
            && self.never.is_superset(&other.never)
            && other.areas.iter().all(|area| self.areas.contains(area))
            && (!other.never_twice || self.never_twice && other.alliances.iter().all(allied))
    }
}
