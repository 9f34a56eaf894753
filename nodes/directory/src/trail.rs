//! A hash chain of the orders and joinings since the last restore.
//!
//! A directory on old disks counts on from them, so no count shows what it has lost. But it can never again have a link
//! that came after them: each link holds all before it.

use std::io;

use alibi_base::Hash;
use alibi_replica::Files;
use serde::{Deserialize, Serialize};

/// It ends with the trail's first links. There is one for each joining, which is too many for a save.
const FILE: &str = "trail-1";

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// Where the last restore had positions count on from.
    start: u64,
    links: Vec<u64>,
    /// How many links are in the file.
    filed: usize,
}

/// The end of a trail, as it once was.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Footprint {
    start: u64,
    links: usize,
    last: u64,
}

impl Trail {
    pub fn from(start: u64) -> Self {
        Self::of(start, Vec::new())
    }

    pub fn of(start: u64, links: Vec<u64>) -> Self {
        Self { start, links, filed: 0 }
    }

    pub fn file(&mut self, files: &Files) {
        files.append(FILE, &Vec::from_iter(self.links[self.filed..].iter().flat_map(|link| link.to_le_bytes())));
        self.filed = self.links.len();
    }

    /// What a save holds, which is of use only once [`Self::with_filed`] has completed it.
    pub fn without_filed(&self) -> Self {
        Self { links: self.links[self.filed..].into(), ..*self }
    }

    pub fn with_filed(self, files: &Files) -> io::Result<Self> {
        let length = self.filed * size_of::<u64>();
        let bytes = files.read(FILE, files.len(FILE).saturating_sub(length as u64), length)?;
        let filed = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        Ok(Self { links: filed.chain(self.links).collect(), ..self })
    }

    pub fn extend(&mut self, change: &impl Serialize) {
        let hash = Hash::of("alibi trail 1", &(self.end(), change));
        self.links.push(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer")));
    }

    pub fn end(&self) -> Footprint {
        self.after(self.links.len())
    }

    /// Whether this trail once ended so.
    pub fn has(&self, end: Footprint) -> bool {
        self.after(end.links.min(self.links.len())) == end
    }

    fn after(&self, links: usize) -> Footprint {
        Footprint { start: self.start, links, last: self.links[..links].last().copied().unwrap_or(self.start) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trail(start: u64, changes: &[u8]) -> Trail {
        let mut trail = Trail::from(start);
        changes.iter().for_each(|change| trail.extend(change));
        trail
    }

    #[test]
    fn no_later_change_hides_a_lost_one() {
        let seen = trail(5, &[1, 2, 3]).end();
        assert!(trail(5, &[1, 2, 3]).has(seen) && trail(5, &[1, 2, 3, 4]).has(seen));
        for old in
            [trail(5, &[]), trail(5, &[1, 2, 4]), trail(5, &[1, 4, 3]), trail(5, &[1, 3, 2, 4]), trail(4, &[1, 2, 3])]
        {
            assert!(!old.has(seen), "{old:?}");
        }
    }
}
