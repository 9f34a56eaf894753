//! The release that each node named when it last registered at this replica.
//!
//! Nothing rests on it, and every node registers again within minutes, so it is kept only in memory.

use std::sync::Arc;
use std::time::Instant;

use alibi_base::version::Release;
use alibi_base::{InUse, PublicKey};

use crate::calls::Heard;
use crate::listing::MAX_VOLUNTEERS;

#[derive(Clone)]
pub struct Releases(Arc<InUse<PublicKey, (Release, Instant)>>);

impl Default for Releases {
    fn default() -> Self {
        Self(Arc::new(InUse::new(MAX_VOLUNTEERS)))
    }
}

impl Releases {
    pub fn note(&self, node: PublicKey, release: Release) {
        self.0.insert(node, (release, Instant::now()));
    }

    pub fn of(&self, node: PublicKey) -> Option<Heard> {
        self.0.get(&node).map(|(release, at)| Heard { node, release, ago: at.elapsed() })
    }
}
