//! The anchors' discs, numbered, and tables of what holds between every two of them.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use alibi_base::Hash;
use alibi_proof::Disc;

use super::{Spot, Ticks};

/// A *site* is a disc that some anchor has. It keeps its number after its anchors have gone, until a new one takes that.
#[derive(Debug)]
pub(crate) struct Sites {
    discs: Vec<Disc>,
    anchors: Vec<usize>,
    /// The least time of a link, from each to itself and to each before it.
    least: Vec<Vec<Ticks>>,
    /// It changes only when a number comes to mean another disc.
    pub numbering: Hash,
}

impl Default for Sites {
    fn default() -> Self {
        Self { discs: Vec::new(), anchors: Vec::new(), least: Vec::new(), numbering: Hash::ZERO }
    }
}

impl Sites {
    /// Counts an anchor in, and returns its site.
    pub fn join(&mut self, disc: Disc) -> usize {
        let site = self.discs.iter().position(|known| *known == disc).unwrap_or_else(|| {
            let site = self.anchors.iter().position(|&anchors| anchors == 0).unwrap_or_else(|| {
                self.discs.push(disc);
                self.anchors.push(0);
                self.discs.len() - 1
            });
            self.discs[site] = disc;
            self.least.resize(self.discs.len(), Vec::new());
            for (other, known) in self.discs.iter().enumerate() {
                let row = &mut self.least[site.max(other)];
                row.resize(site.max(other) + 1, 0);
                row[site.min(other)] = Spot::from(disc.centre).least_ticks(&known.centre.into());
            }
            self.numbering = Hash::of("alibi plan sites", &self.discs);
            site
        });
        self.anchors[site] += 1;
        site
    }

    pub fn count(&self) -> usize {
        self.discs.len()
    }

    /// No link between two sites is faster than this.
    pub fn least_ticks(&self, one: usize, other: usize) -> Ticks {
        self.least[one.max(other)][one.min(other)]
    }

    pub fn leave(&mut self, site: usize) {
        self.anchors[site] -= 1;
    }
}

/// A time for each two sites and for each by itself, worked out when first wanted. Threads share it with no lock, since two
/// that work out the same time agree.
#[derive(Debug)]
pub(crate) struct SiteTable(Box<[AtomicU16]>);

impl SiteTable {
    pub fn new(sites: &Sites) -> Self {
        Self((0..index(None, sites.discs.len())).map(|_| AtomicU16::new(0)).collect())
    }

    pub fn get(&self, from: Option<usize>, to: usize) -> Option<Ticks> {
        self.0[index(from, to)].load(Relaxed).checked_sub(1).map(u16::cast_signed)
    }

    /// No time is negative.
    #[inline]
    pub fn get_or_insert_with(&self, from: Option<usize>, to: usize, make: impl FnOnce() -> Ticks) -> Ticks {
        self.get(from, to).unwrap_or_else(|| {
            let time = make();
            self.0[index(from, to)].store(time.cast_unsigned() + 1, Relaxed);
            time
        })
    }
}

fn index(from: Option<usize>, to: usize) -> usize {
    let (row, column) = from.map_or((to, 0), |from| (from.max(to), from.min(to) + 1));
    row * (row + 3) / 2 + column
}
