//! A certificate to hand on, which leaves out the reporter's name. The log signs the name, so it must give its word anew.

use std::path::{Path, PathBuf};

use alibi_base::files;
use alibi_protocol::mail::ItemId;
use alibi_records::word::Word;
use alibi_verify::Listing;
use anyhow::{Context, ensure};

use crate::Desk;
use crate::certify::Certifier;
use crate::folder::Folder;
use crate::memory::Memory;
use crate::renewing::{NAMELESS_ASIDE, copy_aside};

pub const FILE: &str = "certificate-without-name.json";

impl Desk {
    /// Writes one in the folder of an item that she has fetched, and returns its path.
    pub async fn certify_without_name(&self, path: &Path) -> anyhow::Result<PathBuf> {
        let listing = Listing::read(path)?;
        let (shards, memory) = (self.connect(Vec::new()).await?.shards, Memory::of(self)?);
        let desk = &self.reopened()?;
        let folder = Folder::at(desk, path.into(), ItemId::new(&listing.statement.sender, listing.statement.item));
        let certifier = Certifier::new(&shards, &desk.network, &memory, tokio::time::Instant::now());
        let (certificate, word) =
            certifier.without_name(listing, &folder).await?.context("the log has no word on this item for you")?;
        ensure!(word.sender_name.is_none(), "the log has named her all the same");
        ensure!(
            folder.word().is_none_or(|kept| !Word { sender_name: None, ..kept }.shows_more_than(&word)),
            "the log no longer has all that the item's certificate shows, as after a pruning, so nothing was written"
        );
        let path = path.join(FILE);
        let json = certificate.to_json();
        let is_same = std::fs::read(&path).is_ok_and(|old| old == json.as_bytes());
        let aside = if is_same { Ok(()) } else { copy_aside(&path, NAMELESS_ASIDE) };
        aside
            .and_then(|()| files::write_durably(&path, json.as_bytes()))
            .with_context(|| path.display().to_string())?;
        Ok(path)
    }
}
