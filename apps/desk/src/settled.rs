//! The items that a page's fetches may pass over, so that a new one waits for none of her old ones.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use alibi_protocol::mail::{ItemId, Shelf};
use alibi_records::Network;
use alibi_records::word::Word;
use alibi_verify::Certificate;

use crate::memory::Memory;

/// A fetch looks at every item again after this long, and mends what her disk has damaged.
const LASTS: Duration = Duration::from_secs(900);

/// Those that an earlier fetch left with a certificate that no later one would better. Nothing is shown on its word.
#[derive(Default)]
pub struct Settled {
    since: Option<(Instant, Arc<Network>)>,
    items: HashMap<ItemId, Entry>,
}

struct Entry {
    word: Word,
    fetched: Shelf,
    stamp: Stamp,
}

/// A certificate's time and size.
pub type Stamp = (SystemTime, u64);

pub fn stamp(folder: &Path) -> Option<Stamp> {
    let about = folder.join(Certificate::FILE).metadata().ok()?;
    Some((about.modified().ok()?, about.len()))
}

impl Settled {
    /// Call it as a fetch begins. It returns whether that one must look at everything.
    pub fn begin(&mut self, network: &Arc<Network>) -> bool {
        let is_over = self.since.as_ref().is_none_or(|(began, then)| began.elapsed() > LASTS || then != network);
        if is_over {
            *self = Self { since: Some((Instant::now(), network.clone())), items: HashMap::new() };
        }
        is_over
    }

    pub fn add(&mut self, id: ItemId, word: &Word, fetched: Shelf, stamp: Stamp) {
        self.items.insert(id, Entry { word: Word { circuits: Vec::new(), ..word.clone() }, fetched, stamp });
    }

    /// The shelf of her word that she has the item, unless its certificate has changed, or the log has shown another attempt.
    pub fn get(&self, id: ItemId, out: &Path, memory: &Memory) -> Option<Shelf> {
        let entry = self.items.get(&id).filter(|entry| !memory.outdates(&entry.word))?;
        (stamp(&out.join(id.to_string())) == Some(entry.stamp)).then_some(entry.fetched)
    }
}
