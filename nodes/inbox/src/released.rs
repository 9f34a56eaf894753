//! What an inbox still knows of the uploads of releases up to 0.6.0, whose sessions named no item to the log.

use std::collections::HashSet;
use std::io;

use alibi_base::{Hash, files};
use alibi_protocol::upload::{Counted, Manifest, Recalled, UploadId};

use crate::disk::{Folders, spare_folder};
use crate::item::{FILES, Name};
use crate::partial::{self, unless_gone};
use crate::stores::{KEPT, OWN, Stores, Wait};

const TRACED: &str = "traced";
const END: &str = "end\n";
const BEGUN: &str = "begun";

/// All that is known of such uploads is in the inbox's own folder.
pub struct Earlier {
    stores: Stores,
    /// The uploads of which that had any trace when the inbox last started with it.
    traced: Option<HashSet<UploadId>>,
}

impl Earlier {
    pub fn new(stores: Stores) -> Self {
        let traced = in_own_folder(&stores, |folders| {
            let (root, mut ids) = (&folders.root, HashSet::new());
            for folder in [
                root.join(KEPT).join(FILES),
                root.join(BEGUN),
                folders.files(),
                folders.all_checked(),
                folders.uploads(),
            ] {
                for entry in unless_gone(folder.read_dir())?.into_iter().flatten() {
                    ids.extend(entry?.file_name().to_str().and_then(|name| name.parse::<UploadId>().ok()));
                }
            }
            Ok(ids)
        });
        Self { traced: share(&stores, traced.ok()), stores }
    }

    /// It leaves out the uploads of which it has nothing to tell. While the folder fails, it casts doubt on any that may be there.
    pub fn recall(&self, sha256: Hash, uploads: Vec<Counted>) -> Vec<Recalled> {
        let ids = uploads.iter().map(|it| it.id).filter(|id| self.traced.as_ref().is_none_or(|all| all.contains(id)));
        let doubts = ids.map(|id| Recalled { id, has_contents: true, has_more: true }).collect();
        in_own_folder(&self.stores, move |folders| recall(folders, sha256, &uploads)).unwrap_or(doubts)
    }
}

/// Leaves the list in the other stores, for a start without the inbox's own folder, or else takes it from them.
fn share(stores: &Stores, traced: Option<HashSet<UploadId>>) -> Option<HashSet<UploadId>> {
    let (path, found) = (format!("{}/{TRACED}", spare_folder(stores)), traced.clone());
    let exchange = move |store, member: &crate::stores::Member| {
        if store == OWN {
            return found.clone().ok_or(io::ErrorKind::NotFound.into()).map(Some);
        }
        let text = unless_gone(member.medium.open(&path).and_then(io::read_to_string))?;
        let lines = text.as_deref().and_then(|text| text.strip_suffix(END));
        let kept: Option<HashSet<UploadId>> = lines.and_then(|it| it.lines().map(|id| id.parse().ok()).collect());
        // An inbox on another host may have a folder of the same name, so nothing leaves the list.
        if let Some(found) = found.as_ref().filter(|found| kept.as_ref().is_none_or(|kept| !found.is_subset(kept))) {
            let lines = String::from_iter(found.union(&kept.clone().unwrap_or_default()).map(|id| format!("{id}\n")));
            member.medium.write(&path, (lines + END).as_bytes())?;
        }
        Ok(kept)
    };
    let kept = (stores.all().len() > 2).then(|| stores.by_majority(Wait::SPAN, exchange).unwrap_or_default());
    traced.or_else(|| kept?.into_iter().flatten().reduce(|one, other| &one | &other))
}

fn in_own_folder<T: Send + 'static>(
    stores: &Stores,
    read: impl Fn(&Folders) -> io::Result<T> + Send + Sync + 'static,
) -> io::Result<T> {
    let folders = Folders::of(stores).next().expect("the first store is a folder");
    stores.ask_one(folders.store, Wait::READING, move |own| {
        // A disk that is not mounted reads as empty.
        if !own.probe()? {
            own.medium.try_writing()?;
        }
        read(&folders)
    })
}

fn recall(folders: &Folders, sha256: Hash, uploads: &[Counted]) -> io::Result<Vec<Recalled>> {
    let mut told = Vec::new();
    for &Counted { id, ref attempts, bytes } in uploads {
        // An editor may have taken the file, but not its record.
        let record = folders.root.join(KEPT).join(Name::of_file(id).to_string());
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
        noted.extend(unless_gone(std::fs::read(folders.root.join(BEGUN).join(id.to_string())))?.unwrap_or_default());
        let is_hers = |tag: &[u8]| attempts.iter().any(|own| own.to_be_bytes() == tag);
        let has_more = held_bytes > bytes || !noted.chunks(size_of::<u32>()).all(is_hers);
        let has_contents = manifest.is_some_and(|manifest| manifest.sha256 == sha256);
        told.extend((has_more || has_contents).then_some(Recalled { id, has_contents, has_more }));
    }
    Ok(told)
}
