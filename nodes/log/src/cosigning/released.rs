//! What a replica of release 0.8 kept, in its home, of the tree that a cosigner last signed.

use std::path::PathBuf;

use alibi_base::{Hash, Home, checksummed};
use alibi_records::merkle;
use serde::Deserialize;

use crate::machine::CosignerId;

const VERSION: u32 = 1;

#[derive(Clone, Deserialize)]
pub struct Bridge {
    pub origin: String,
    pub size: u64,
    /// The first leaf and the leaves' hashes of the tile in which that tree ends.
    tile: Option<(u64, Vec<Hash>)>,
}

impl Bridge {
    pub fn path(home: &Home, cosigner: CosignerId) -> PathBuf {
        home.path().join(format!("cosigned-{cosigner:.16}"))
    }

    /// It goes on without a file that is damaged.
    pub fn open(home: &Home, cosigner: CosignerId) -> Option<Self> {
        checksummed::read(VERSION, &Self::path(home, cosigner)).ok()?
    }

    pub fn node(&self, start: u64, level: u32) -> Option<Hash> {
        let (first, leaves) = self.tile.as_ref()?;
        Some(merkle::root(leaves.get(start.checked_sub(*first)? as usize..)?.get(..1 << level)?))
    }
}
