//! What a replica remembers of the tree that a cosigner last signed, so that a proof leads on from there after a prune.
//!
//! A prune leaves only the hashes of whole tiles. A proof from a tree that ends inside one needs that tile's leaves.

use std::path::PathBuf;

use alibi_base::{Hash, checksummed, files};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::calls::Refusal;
use crate::reading::Reading;
use crate::store::TILE_LEAVES;

const VERSION: u32 = 1;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub origin: String,
    pub size: u64,
    /// The first leaf and the leaves' hashes of the tile in which that tree ends, as last read.
    pub tile: Option<(u64, Vec<Hash>)>,
}

pub struct Bridge {
    path: PathBuf,
    held: parking_lot::Mutex<Held>,
    written: Mutex<Held>,
}

impl Bridge {
    /// It goes on without a file that is damaged.
    pub fn open(path: PathBuf) -> Self {
        let held: Held = checksummed::decode(VERSION, &std::fs::read(&path).unwrap_or_default()).unwrap_or_default();
        Self { path, written: held.clone().into(), held: held.into() }
    }

    pub fn held_of(&self, origin: &str) -> Held {
        Some(self.held.lock().clone()).filter(|held| held.origin == origin).unwrap_or_default()
    }

    pub fn signed(&self, origin: &str, size: u64) {
        let mut held = self.held.lock();
        if (&*held.origin, held.size) != (origin, size) {
            *held = Held { origin: origin.into(), size, tile: None };
        }
    }

    /// The same, by another replica's word, which may be late.
    pub fn hear(&self, origin: &str, size: u64) {
        if self.held_of(origin).size < size {
            self.signed(origin, size);
        }
    }

    /// Reads the tile again, since it may have grown, and keeps it. Returns whether it has been pruned.
    pub async fn refresh(&self, log: &Reading) -> bool {
        let mut written = self.written.lock().await;
        let before = self.held.lock().clone();
        let (size, first) = (before.size, before.size - before.size % TILE_LEAVES);
        let tile = match log.with_view(size, move |view| (first < size).then(|| view.tile(first)).transpose()).await {
            Ok(Ok(hashes)) => hashes.map(|hashes| (first, hashes)),
            other => return matches!(other, Ok(Err(Refusal::Pruned(_)))),
        };
        let (now, path) = (Held { tile, ..before.clone() }, self.path.clone());
        if let Some(mut held) = Some(self.held.lock()).filter(|held| **held == before) {
            held.clone_from(&now);
        }
        if *written != now {
            let bytes = checksummed::encode(VERSION, &now);
            if let Ok(Ok(())) = spawn_blocking(move || files::write_durably(&path, &bytes)).await {
                *written = now;
            }
        }
        false
    }
}
