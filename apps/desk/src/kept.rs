//! An editor's copies of her replies: their words, and for a while their parcels, which she cannot open herself.
//!
//! Each is a folder that appears whole. A reply and a fetch may run side by side, so no file in it is ever rewritten.

use std::fs::{self, File};
use std::io::{ErrorKind, Seek};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use alibi_base::{Hash, files};
use alibi_parcel::{Draft, ids_in};
use alibi_protocol::mail::{ItemId, Label};
use alibi_protocol::upload::measure;
use alibi_records::receipts::Day;
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::Desk;
use crate::desk::{read_json, write_json};
use crate::marks::unless_gone;
use crate::watch::unix_ms;

pub const REPLIES: &str = "replies";
pub const PARCEL: &str = "reply.sealed";
const ADDRESS: &str = "address.json";
/// It is there until she removes it, or the item. Releases up to 0.8.0 kept none.
const WORDS: &str = "words.json";
/// Ends a folder's name once it has no parcel.
const OLD: &str = ".old";
/// It is there until some bureau is known to have stored the reply.
const UNSTORED: &str = "unstored";
/// A keyed hash of what she wrote. It is there until she has seen that the reply is stored, or can hardly be trying it again.
const UNCONFIRMED: &str = "unconfirmed.json";
/// The bureau at which she was told that it is stored.
const CONFIRMED_AT: &str = "confirmed-at.json";
/// It is there once a bureau has said that it removed the reply on purpose.
const REMOVED: &str = "removed.json";
/// The day of the first fetch that found it.
const SINCE: &str = "since.json";
/// Nothing tells an editor when a reporter has her reply.
const KEPT_DAYS: u16 = 90;
const TRIES_LAST: Duration = Duration::from_secs(24 * 3600);

#[derive(Serialize, Deserialize)]
struct Address {
    label: Label,
    item: Option<ItemId>,
    /// Release 0.7.0 stored none.
    sha256: Option<Hash>,
    /// Where it was first meant to go. Release 0.7.0 needs it, and had no [`CONFIRMED_AT`].
    bureau: Option<String>,
    /// She wrote first, so the item only says where it goes.
    #[serde(default)]
    is_first: bool,
    /// Releases up to 0.8.0 stored none.
    written_ms: Option<u64>,
}

/// What she wrote.
#[derive(Debug, Serialize, Deserialize)]
pub struct Words {
    pub message: String,
    /// Each one's name and size.
    pub files: Vec<(String, u64)>,
}

/// A reply that has just been sealed.
pub struct Sealed {
    pub label: Label,
    pub item: ItemId,
    pub bureau: String,
    pub is_first: bool,
    pub words: Words,
    /// It is the same for another try at the same reply.
    pub hash: Hash,
}

pub struct Kept {
    folder: PathBuf,
    address: Address,
}

impl Kept {
    /// The recent ones. One that cannot be read holds up no other.
    pub fn all(desk: &Desk) -> anyhow::Result<Vec<anyhow::Result<Self>>> {
        Ok(ids_in(&desk.data.join(REPLIES), "")?.into_iter().map(|id| Self::of(desk, id)).collect())
    }

    pub fn of(desk: &Desk, id: ItemId) -> anyhow::Result<Self> {
        Self::at(desk.data.join(REPLIES).join(id.to_string()))
    }

    pub fn at(folder: PathBuf) -> anyhow::Result<Self> {
        let address =
            read_json(&folder.join(ADDRESS)).with_context(|| damaged(&folder))?.with_context(|| damaged(&folder))?;
        Ok(Self { folder, address })
    }

    /// Of all, however old.
    pub fn folders(desk: &Desk) -> anyhow::Result<Vec<(ItemId, PathBuf)>> {
        let all = desk.data.join(REPLIES);
        let entries = unless_gone(all.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>));
        let named = |entry: &fs::DirEntry| {
            Some((entry.file_name().to_str()?.trim_end_matches(OLD).parse().ok()?, entry.path()))
        };
        Ok(entries.with_context(|| all.display().to_string())?.iter().filter_map(named).collect())
    }

    /// Keeps the draft's parcel, unless an earlier try at the same reply is still open. It blocks.
    pub fn keep(desk: &Desk, draft: Draft, sealed: Sealed) -> anyhow::Result<Self> {
        let Sealed { label, item, bureau, is_first, words, hash } = sealed;
        let _alone = files::take_turn(&desk.data.join("keeping.lock"))?;
        let open = Self::folders(desk)?.into_iter().filter(|(_, folder)| folder.join(UNCONFIRMED).exists());
        let mut open = open.filter_map(|(_, folder)| Self::at(folder).ok());
        if let Some(earlier) = open.find(|it| it.is_a_try_at(hash) && it.parcel().is_ok()) {
            return Ok(earlier);
        }
        let (_, sha256) = measure(File::open(draft.path().join(PARCEL))?)?;
        let written_ms = Some(unix_ms(SystemTime::now()));
        let address =
            Address { label, item: Some(item), sha256: Some(sha256), bureau: Some(bureau), is_first, written_ms };
        write_json(&draft.path().join(ADDRESS), &address)?;
        write_json(&draft.path().join(WORDS), &words)?;
        write_json(&draft.path().join(UNCONFIRMED), &hash)?;
        File::create_new(draft.path().join(UNSTORED))?;
        Ok(Self { folder: draft.finish(&label.id.to_string())?, address })
    }

    fn is_a_try_at(&self, words: Hash) -> bool {
        !self.is_long_stored() && read_json(&self.folder.join(UNCONFIRMED)).is_ok_and(|it| it == Some(words))
    }

    fn is_long_stored(&self) -> bool {
        self.was_stored() && self.written().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > TRIES_LAST))
    }

    pub fn label(&self) -> Label {
        self.address.label
    }

    /// The item to whose sender it goes.
    pub fn item(&self) -> Option<ItemId> {
        self.address.item
    }

    pub fn answers(&self) -> Option<ItemId> {
        self.item().filter(|_| !self.address.is_first)
    }

    pub fn words(&self) -> Result<Option<Words>, alibi_base::BadInput> {
        read_json(&self.folder.join(WORDS))
    }

    /// Words that cannot be read are still there.
    pub fn has_words(&self) -> bool {
        !matches!(self.words(), Ok(None))
    }

    pub fn forget_words(&self) -> anyhow::Result<()> {
        self.unmark(WORDS)
    }

    pub fn written_ms(&self) -> u64 {
        self.address.written_ms.unwrap_or_else(|| self.written().map_or(0, unix_ms))
    }

    fn written(&self) -> std::io::Result<SystemTime> {
        self.folder.join(ADDRESS).metadata()?.modified()
    }

    /// Fails unless it is as it was sealed.
    pub fn parcel(&self) -> anyhow::Result<File> {
        let mut parcel = File::open(self.folder.join(PARCEL)).with_context(|| damaged(&self.folder))?;
        let (_, found) = measure(&parcel)?;
        ensure!(self.address.sha256.is_none_or(|sealed| sealed == found), damaged(&self.folder));
        parcel.rewind()?;
        Ok(parcel)
    }

    pub fn was_stored(&self) -> bool {
        self.folder.join(UNSTORED).try_exists().is_ok_and(|is_there| !is_there)
    }

    pub fn confirmed_at(&self) -> Option<String> {
        read_json(&self.folder.join(CONFIRMED_AT)).ok().flatten().or_else(|| self.address.bureau.clone())
    }

    pub fn note_stored(&self) -> anyhow::Result<()> {
        self.unmark(UNSTORED)
    }

    /// In doubt it is, so that it is not stored again.
    pub fn is_removed(&self) -> bool {
        self.folder.join(REMOVED).try_exists().unwrap_or(true)
    }

    /// From now on it is stored nowhere again, and the same words make another reply.
    pub fn note_removed(&self, bureau: &str) -> anyhow::Result<()> {
        write_json(&self.folder.join(REMOVED), &bureau)?;
        self.end_tries()
    }

    pub fn note_confirmed(&self, bureau: &str) -> anyhow::Result<()> {
        write_json(&self.folder.join(CONFIRMED_AT), &bureau)?;
        self.note_stored()
    }

    /// From now on the same words make another reply.
    pub fn end_tries(&self) -> anyhow::Result<()> {
        self.unmark(UNCONFIRMED)
    }

    /// Drops the parcel if it is old by all of these `dates`, any one of which may be wrong.
    pub fn unless_old(self, dates: [Day; 2]) -> anyhow::Result<Option<Self>> {
        let [one, other] = dates;
        self.is_long_stored().then(|| self.end_tries().ok());
        match read_json::<Day>(&self.folder.join(SINCE)).ok().flatten() {
            Some(since) if one.min(other).0.saturating_sub(since.0) > KEPT_DAYS => {
                self.unmark(PARCEL)?;
                let mut old = self.folder.clone().into_os_string();
                old.push(OLD);
                return Ok(alibi_base::system::rename(&self.folder, old).map(|()| None)?);
            }
            Some(_) => {}
            // If this fails, it is only kept longer.
            None => _ = write_json(&self.folder.join(SINCE), &one.max(other)),
        }
        Ok(Some(self))
    }

    fn unmark(&self, name: &str) -> anyhow::Result<()> {
        match fs::remove_file(self.folder.join(name)) {
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| alibi_base::system::sync(&self.folder)),
        }
        .with_context(|| self.folder.display().to_string())
    }
}

fn damaged(folder: &std::path::Path) -> String {
    format!("your copy of a reply is damaged; write the reply again, and remove {}", folder.display())
}

#[cfg(test)]
mod tests {
    use alibi_protocol::mail::{Kind, Shelf};

    use super::*;

    fn kept(scratch: &tempfile::TempDir) -> Kept {
        let (folder, label) =
            (scratch.path().join("reply"), Label { kind: Kind::Reply, id: ItemId([1; 16]), shelf: Shelf([2; 16]) });
        fs::create_dir_all(&folder).unwrap();
        Kept {
            folder,
            address: Address {
                label,
                item: None,
                bureau: None,
                sha256: Some(Hash::of_parts(&[b"sealed"])),
                is_first: false,
                written_ms: None,
            },
        }
    }

    #[test]
    fn one_wrong_date_drops_no_copy() {
        let scratch = tempfile::tempdir().unwrap();
        let stays = |dates: [u16; 2]| kept(&scratch).unless_old(dates.map(Day)).unwrap().is_some();
        for name in [PARCEL, WORDS] {
            fs::write(kept(&scratch).folder.join(name), "").unwrap();
        }
        let fetches = [[0, 1000], [1365, 1000], [1000, 1365], [1090, 1090], [1091, 1091]];
        assert_eq!(fetches.map(stays), [true, true, true, true, false]);
        assert!(!scratch.path().join("reply").exists());
        assert_eq!([PARCEL, WORDS].map(|name| scratch.path().join("reply.old").join(name).exists()), [false, true]);
    }

    #[test]
    fn words_that_arrived_unconfirmed_long_ago_make_a_new_reply() {
        let scratch = tempfile::tempdir().unwrap();
        let kept = kept(&scratch);
        write_json(&kept.folder.join(UNCONFIRMED), &Hash::ZERO).unwrap();
        let address = File::create(kept.folder.join(ADDRESS)).unwrap();
        assert!(kept.is_a_try_at(Hash::ZERO));
        address.set_modified(SystemTime::now() - 2 * TRIES_LAST).unwrap();
        assert!(!kept.is_a_try_at(Hash::ZERO));
        File::create(kept.folder.join(UNSTORED)).unwrap();
        assert!(kept.is_a_try_at(Hash::ZERO));
    }

    #[test]
    fn a_damaged_copy_is_given_to_no_bureau() {
        let scratch = tempfile::tempdir().unwrap();
        let kept = kept(&scratch);
        let is_given = |bytes| fs::write(kept.folder.join(PARCEL), bytes).map(|()| kept.parcel().is_ok()).unwrap();
        assert_eq!(["sealed", "sealer"].map(is_given), [true, false]);
    }
}
