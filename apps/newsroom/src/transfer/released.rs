//! The attempts of release 0.7.0, which tagged a file by its policy as it was typed.
//!
//! Another spelling's tag cannot be made again. But her home has every tag that it used, and the inbox knows under which
//! of them it was offered this file.

use std::collections::BTreeMap;

use alibi_protocol::upload::{Counted, Manifest, UploadId};
use alibi_records::receipts::ItemTag;

use super::record::{self, Kept};
use super::upload::secret;
use alibi_client::Reporter;

#[derive(Default)]
pub struct Spellings {
    /// The records of that release, by the id that each upload would have if it was of this file.
    candidates: BTreeMap<UploadId, (ItemTag, Kept)>,
    /// The other tags under which this file has gone, or may have.
    pub found: BTreeMap<ItemTag, Kept>,
}

impl Spellings {
    /// The `known` tags count without the inbox's word. Her `own` is the file's present one.
    pub fn find(
        reporter: &Reporter,
        manifest: &Manifest,
        own: ItemTag,
        known: impl Iterator<Item = ItemTag>,
    ) -> anyhow::Result<Self> {
        let mut spellings = Self::default();
        for tag in known.filter(|tag| *tag != own) {
            spellings.found.insert(tag, record::Record::open(&reporter.home, tag)?.kept().clone());
        }
        for (tag, kept, _) in record::all(&reporter.home)? {
            if tag != own && !kept.is_canonical {
                spellings.candidates.insert(manifest.id(&secret(reporter, tag, manifest)), (tag, kept));
            }
        }
        Ok(spellings)
    }

    pub fn questions(&self) -> Vec<Counted> {
        self.candidates.keys().map(|&id| Counted { id, attempts: Vec::new(), bytes: u64::MAX }).collect()
    }

    /// Takes an upload that the inbox has recalled, and returns its tag if it is one of these.
    pub fn hear(&mut self, id: UploadId) -> Option<ItemTag> {
        let (tag, kept) = self.candidates.get(&id)?;
        self.found.insert(*tag, kept.clone());
        Some(*tag)
    }
}
