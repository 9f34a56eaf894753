//! What one store has. A store that cannot be read has no [`Stock`], so nothing can be concluded from it.

use std::collections::BTreeSet;

use super::flaws::Notes;
use crate::item::Name;

/// What a store that was read has of an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Holding {
    /// The item and its record, in which no flaw is known.
    Copy,
    /// No copy, and a note that somebody removed the item on purpose.
    Removed,
    /// Something in the item's place that has changed, or that the store cannot give.
    Spoilt,
    /// Nothing, whether the item never came or has vanished.
    Missing,
}

impl Holding {
    /// Whether it shows that the item is not lost.
    pub fn accounts(self) -> bool {
        match self {
            Self::Copy | Self::Removed => true,
            Self::Spoilt | Self::Missing => false,
        }
    }
}

/// How much it means that a store lacks an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It has its `format`, which it gets only once it has caught up with the others.
    Marked,
    /// The same, in the format of releases up to 0.7.0.
    Released,
    /// It was empty with a majority, while another store was unread. The inbox is new, unless that one has its items.
    Founded,
    /// It has items, but may not have caught up.
    Filling,
    /// The same, and an earlier release wrote one of its records. So it has not been emptied since the upgrade.
    Inherited,
    /// It has nothing. Its disk is new, or is not mounted.
    Blank,
}

impl Standing {
    /// Whether it is a store of an earlier release, which marked only an inbox's own folder.
    pub fn counted_before(self, all: &[Self]) -> bool {
        if all.contains(&Self::Released) {
            return matches!(self, Self::Released | Self::Filling | Self::Inherited);
        }
        // That folder is dead. The others are marked together, since one beside a marked store may have lost its own mark.
        self == Self::Inherited && all.iter().filter(|it| **it == self).count() > 1 && !all.contains(&Self::Marked)
    }
}

/// What a store had, at some time after it was asked.
pub struct Stock {
    pub standing: Standing,
    pub recorded: BTreeSet<Name>,
    pub removed: BTreeSet<Name>,
    pub present: BTreeSet<Name>,
    pub spoilt: BTreeSet<Name>,
    pub arriving: BTreeSet<Name>,
    pub notes: Notes,
}

impl Stock {
    pub fn holding(&self, name: &Name) -> Holding {
        let is_listed = self.recorded.contains(name) && self.present.contains(name);
        match (is_listed, self.spoilt.contains(name), self.removed.contains(name)) {
            (true, false, _) => Holding::Copy,
            (.., true) => Holding::Removed,
            (true, ..) => Holding::Spoilt,
            (false, ..) => Holding::Missing,
        }
    }

    pub fn has_copy(&self, name: &Name) -> bool {
        self.holding(name) == Holding::Copy
    }

    pub fn copies(&self) -> impl Iterator<Item = &Name> {
        self.recorded.intersection(&self.present).filter(|name| !self.spoilt.contains(name))
    }
}

/// Whether stores of these standings, out of `all`, have every stored item between them, unless it is lost.
pub fn are_enough(read: &[Standing], all: usize) -> bool {
    let marked =
        read.iter().filter(|it| matches!(it, Standing::Marked | Standing::Founded) || it.counted_before(read)).count();
    2 * marked >= all || read.len() == all && !read.contains(&Standing::Blank)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stores_are_enough_to_read_just_if_they_meet_every_majority() {
        for (all, read) in (1..8).flat_map(|all| (0..=all).map(move |read| (all, read))) {
            assert_eq!(are_enough(&vec![Standing::Marked; read], all), read + (all / 2 + 1) > all);
        }
    }
}
