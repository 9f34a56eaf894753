//! What an inbox still knows of the uploads of releases up to 0.6.0, whose sessions named no item to the log.

use std::io;

use alibi_base::{Hash, files};
use alibi_protocol::upload::{Counted, Manifest, Recalled};

use crate::disk::Folders;
use crate::item::Name;
use crate::partial::{self, unless_gone};
use crate::stores::KEPT;

/// It leaves out the uploads of which it has nothing to tell.
pub fn recall(folders: &Folders, sha256: Hash, uploads: &[Counted]) -> io::Result<Vec<Recalled>> {
    let mut told = Vec::new();
    for &Counted { id, ref attempts, bytes } in uploads {
        // An editor may have taken the file, but not its record.
        let record = folders.0.join(KEPT).join(Name::of_file(id).to_string());
        let (mut manifest, mut noted) = (files::read_toml::<Manifest>(&record).ok(), Vec::new());
        let mut held_bytes = manifest.as_ref().map_or(0, |manifest| manifest.size);
        for folder in [folders.stored(id), folders.checked(id), folders.upload(id)] {
            if let Some(begun) = unless_gone(partial::read_begun(&folder))? {
                held_bytes = held_bytes.max(begun.manifest.size.saturating_sub(partial::lacking_bytes(&folder)));
                noted.extend(begun.tag.iter().flat_map(|tag| tag.to_be_bytes()));
                manifest = Some(begun.manifest);
            }
        }
        // Release 0.6.0 noted each attempt here, before any of its bytes left.
        noted.extend(unless_gone(std::fs::read(folders.0.join("begun").join(id.to_string())))?.unwrap_or_default());
        let is_hers = |tag: &[u8]| attempts.iter().any(|own| own.to_be_bytes() == tag);
        let has_more = held_bytes > bytes || !noted.chunks(size_of::<u32>()).all(is_hers);
        let has_contents = manifest.is_some_and(|manifest| manifest.sha256 == sha256);
        told.extend((has_more || has_contents).then_some(Recalled { id, has_contents, has_more }));
    }
    Ok(told)
}
