//! What reporters and editors ask an inbox about *parcels*: sealed items, keys to them, replies, and editors' word that they have an item.
//!
//! A parcel is an ordinary file of the inbox, whose name is its [`Label`]. So stores, refills, backups and the roll keep it
//! like any other. A connection starts with a mark each way, and then carries asks one way and their answers the other.

pub mod custody;
pub mod lock;

use std::collections::BTreeSet;
use std::fmt;
use std::io;

use alibi_base::{BadInput, Hash, PublicKey, wire};
use alibi_records::receipts::{ItemTag, story_key};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::upload::{Manifest, UploadId};

/// The service that keeps a bureau's parcels.
pub const SERVICE: &str = "inbox";
/// Starts a reporter's asks, and all answers.
pub const MARK: &[u8] = b"\0\xffalibi-mail\0\x01";
/// The most bytes of a parcel in one ask or answer.
pub const SPAN_BYTES: u64 = 32 * crate::upload::PIECE_BYTES;
/// The most items that one search names.
pub const MOST_SOUGHT: usize = 4096;
pub const MAX_ASK_BYTES: u32 = 1 << 20;
/// Enough to list a million parcels.
pub const MAX_ANSWER_BYTES: u32 = 64 << 20;

alibi_base::byte_string!(
    /// Names an item or a reply.
    ItemId,
    16
);
alibi_base::byte_string!(
    /// What a parcel is filed under. It is a hash, of a story's label or of a [`ShelfKey`].
    Shelf,
    16
);
alibi_base::byte_string!(
    /// A secret of one reporter's.
    ShelfKey,
    16
);

fn short_hash(domain: &str, value: &impl Serialize) -> [u8; 16] {
    *Hash::of(domain, value).0.first_chunk().expect("a hash is longer")
}

impl ItemId {
    /// So much of an id must be typed.
    pub const LEAST_DIGITS: usize = 6;

    /// Nobody can take another sender's id, and nobody who lacks the tag can tell whose an id is.
    pub fn new(sender: &PublicKey, tag: ItemTag) -> Self {
        Self(short_hash("alibi item id 1", &(sender, tag)))
    }

    /// The one of these that starts as typed, or that the typed path ends in. `which` describes them, for the error.
    pub fn pick(typed: &str, ids: impl IntoIterator<Item = Self>, which: &str) -> Result<Self, BadInput> {
        let start = typed.trim().rsplit(std::path::is_separator).find(|part| !part.is_empty());
        let start = start.unwrap_or_default().to_ascii_lowercase();
        match Vec::from_iter(ids.into_iter().filter(|id| id.to_string().starts_with(&start)))[..] {
            [] => Err(BadInput(format!("{typed:?} is not the id of an item {which}"))),
            [id] if start.len() >= Self::LEAST_DIGITS => Ok(id),
            _ => Err(BadInput(format!("{typed:?} is too little of an item's id; give more of it"))),
        }
    }
}

impl Shelf {
    pub fn of_story(label: &str) -> Self {
        Self(short_hash("alibi story shelf 1", &story_key(label)))
    }
}

impl ShelfKey {
    pub fn derive(purpose: &str, secret: &impl Serialize) -> Self {
        Self(short_hash(purpose, secret))
    }

    pub fn shelf(&self) -> Shelf {
        Shelf(short_hash("alibi shelf 1", self))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// On its story's shelf.
    Item,
    /// On the shelf of its reporter's mailbox.
    Reply,
    /// An empty file. It is on a shelf that only the item's seal names, and so shows that an editor has opened that.
    Fetched,
    /// It opens one parcel of an item for one holder, and is on a shelf that [says which](Held::key_label).
    Key,
    /// A signature, by which one editor tells the others that she has answered an item. Its shelf [says who](Label::answered).
    Answered,
}

/// All that a store knows of a parcel, besides its size.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    pub kind: Kind,
    pub id: ItemId,
    pub shelf: Shelf,
}

const KINDS: [(Kind, &str); 5] = [
    (Kind::Item, "item"),
    (Kind::Reply, "reply"),
    (Kind::Fetched, "fetched"),
    (Kind::Key, "key"),
    (Kind::Answered, "answered"),
];

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}.sealed", KINDS[self.kind as usize].1, self.id, self.shelf)
    }
}

/// The id of a parcel that an editor has stored. No upload has such an id, so no reporter can leave a reply.
pub fn editors_file(manifest: &Manifest) -> UploadId {
    UploadId(short_hash("alibi editor's file 1", manifest))
}

/// Stands for all of an item's parcels, in [`Ask::Inspect`]. An inbox of release 0.9.0 knows of no such file.
pub fn any_parcel_of(id: ItemId) -> UploadId {
    UploadId(short_hash("alibi any parcel of an item 1", &id))
}

impl Label {
    /// That of this editor's sign that she has answered the item.
    pub fn answered(id: ItemId, editor: &PublicKey) -> Self {
        Self { kind: Kind::Answered, id, shelf: Shelf(short_hash("alibi answered 1", &(id, editor))) }
    }

    /// `None` for the name of any other file.
    pub fn parse(name: &str) -> Option<Self> {
        let (kind, rest) = name.strip_suffix(".sealed")?.split_once('-')?;
        let ((kind, _), (id, shelf)) = (KINDS.into_iter().find(|(_, word)| *word == kind)?, rest.split_once('-')?);
        Some(Self { kind, id: id.parse().ok()?, shelf: shelf.split('-').next()?.parse().ok()? })
    }

    /// The file's name, if an editor of this story stores the parcel.
    pub fn name_under(&self, story: Shelf) -> String {
        self.to_string().replace('.', &format!("-{story}."))
    }

    /// The file's id, if the parcel is empty too.
    pub fn empty_file_under(&self, story: Shelf) -> UploadId {
        editors_file(&Manifest { name: self.name_under(story), size: 0, sha256: Hash::of_parts(&[]) })
    }
}

/// A parcel of which some store has a copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub label: Label,
    /// It cannot be guessed, so whoever was told it may read a reply.
    pub file: UploadId,
    pub size: u64,
}

impl Held {
    /// Whether the bureau took these bytes from an editor of this story. It cannot see which story a reply claims.
    pub fn is_from_editor_of(&self, story: &str, sha256: Hash) -> bool {
        // Release 0.7.0 stored replies under their bare labels.
        let names = [self.label.name_under(Shelf::of_story(story)), self.label.to_string()];
        names.into_iter().any(|name| editors_file(&Manifest { name, size: self.size, sha256 }) == self.file)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Search {
    /// These items or replies, the keys to them, and the word that they were fetched or answered.
    Items(Vec<ItemId>),
    /// The replies in one reporter's mailbox.
    Mailbox(ShelfKey),
    /// For editors: the items of these stories, or of all.
    Stories(Option<Vec<Shelf>>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    List(Search),
    /// A span of a reply or a key, from this offset.
    Read {
        file: UploadId,
        offset: u64,
    },
    /// Has every copy of a parcel read through, so that a damaged one is no longer listed or served. It fails as
    /// [`Failure::Removed`] for a parcel that was removed on purpose, unless it came again and was then lost.
    Inspect(UploadId),
    /// For editors: stores a span of a parcel that is not an item. It may be repeated.
    Put {
        /// That of the item which it answers, or says was fetched.
        story: Shelf,
        label: Label,
        size: u64,
        sha256: Hash,
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// For editors: a span of an item of this story.
    ReadItem {
        story: Shelf,
        file: UploadId,
        offset: u64,
    },
    /// For editors and their spares: the [`lock`] of an item of this story.
    ReadLock {
        story: Shelf,
        file: UploadId,
    },
    /// For its endpoint: the inbox's release, as text.
    Release,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// From a look at a majority of the stores that began after the ask came.
    Listed(Vec<Held>),
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    Inspected,
    /// The parcel's next span must start at this offset.
    Lacks(u64),
    /// The parcel is in a majority of the stores, at this path.
    Stored(String),
    Failed(Failure),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("the bureau lists no inbox")]
    NoInbox,
    #[error("the bureau's inbox does not answer")]
    InboxDown,
    #[error("this key does not have that story, so the bureau refuses it")]
    NotYours,
    #[error("the inbox cannot read a majority of its stores")]
    StoresUnread,
    #[error("no store that can be read has a sound copy")]
    NoCopy,
    #[error("the inbox refused: {0}")]
    Refused(String),
    #[error("the service does not answer like an inbox")]
    Garbled,
    #[error("the bureau has removed it on purpose")]
    Removed,
}

impl Ask {
    pub fn is_for_reporters(&self) -> bool {
        matches!(self, Self::List(Search::Items(_) | Search::Mailbox(_)) | Self::Read { .. } | Self::Inspect(_))
    }

    /// `None` is every story. The inbox checks that an item is of the story which the ask names.
    pub fn is_for_editor_of(&self, stories: Option<&[String]>) -> bool {
        let given = stories.map(|given| BTreeSet::from_iter(given.iter().map(|story| Shelf::of_story(story))));
        let edits = |story: &Shelf| given.as_ref().is_none_or(|given| given.contains(story));
        match self {
            Self::List(Search::Stories(asked)) => asked.as_ref().map_or(given.is_none(), |it| it.iter().all(edits)),
            Self::Put { story, label, .. } => label.kind != Kind::Item && edits(story),
            Self::ReadItem { story, .. } | Self::ReadLock { story, .. } => edits(story),
            Self::List(Search::Items(_) | Search::Mailbox(_)) | Self::Read { .. } | Self::Inspect(_) => true,
            Self::Release => false,
        }
    }

    /// A spare may do what handing over takes. That shows it no content.
    pub fn is_for_spare_of(&self, stories: Option<&[String]>) -> bool {
        let is_handing = match self {
            Self::Put { label, .. } => label.kind == Kind::Key,
            other => matches!(other, Self::List(_) | Self::Read { .. } | Self::Inspect(_) | Self::ReadLock { .. }),
        };
        is_handing && self.is_for_editor_of(stories)
    }

    /// Stores a [key](Kind::Key) to an item of this story.
    pub fn put_key(story: Shelf, label: Label, bytes: Vec<u8>) -> Self {
        Self::Put { story, label, size: bytes.len() as u64, sha256: Hash::of_parts(&[&bytes]), offset: 0, bytes }
    }
}

impl Answer {
    /// What it means to an asker who expected another.
    pub fn into_failure(self) -> Failure {
        if let Self::Failed(why) = self { why } else { Failure::Garbled }
    }
}

/// Reads what [`frame`](crate::upload::frame) made. Anything else, or anything longer, is `InvalidData`.
pub async fn read_frame<T: DeserializeOwned>(source: &mut (impl AsyncRead + Unpin), most_bytes: u32) -> io::Result<T> {
    let length = Some(source.read_u32().await?).filter(|it| *it <= most_bytes).ok_or(io::ErrorKind::InvalidData)?;
    let mut bytes = Vec::new();
    if source.take(length.into()).read_to_end(&mut bytes).await? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    wire::read(&bytes).or(Err(io::ErrorKind::InvalidData.into()))
}

/// Reads the mark that an inbox's answers start with.
pub async fn read_mark(source: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    let mut mark = [0; MARK.len()];
    source.read_exact(&mut mark).await?;
    (mark == MARK).then_some(()).ok_or(io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_a_file_name_and_no_other_name_is_a_label() {
        for (kind, _) in KINDS {
            let label = Label { kind, id: ItemId([1; 16]), shelf: Shelf::of_story("harbour") };
            assert_eq!(Label::parse(&label.to_string()), Some(label));
            assert_eq!(Label::parse(&label.name_under(Shelf([2; 16]))), Some(label));
            assert_eq!(Label::parse(&label.to_string().replace("01-", "-")), None);
        }
        assert_eq!(["", "item--.sealed", "notes.txt"].map(Label::parse), [None; 3]);
    }

    #[test]
    fn a_reply_holds_only_for_the_story_under_which_it_was_stored() {
        let (label, sha256) = (Label { kind: Kind::Reply, id: ItemId([1; 16]), shelf: Shelf([2; 16]) }, Hash::ZERO);
        let manifest = Manifest { name: label.name_under(Shelf::of_story("sport")), size: 9, sha256 };
        let held = Held { label, file: editors_file(&manifest), size: 9 };
        assert_eq!(["sport", "harbour"].map(|story| held.is_from_editor_of(story, sha256)), [true, false]);
    }

    #[test]
    fn an_editor_lists_reads_and_answers_only_her_own_stories_and_stores_no_item() {
        let given = ["harbour".to_owned()];
        let list = |stories: Option<&[&str]>| {
            Ask::List(Search::Stories(stories.map(|labels| labels.iter().map(|it| Shelf::of_story(it)).collect())))
        };
        let put = |kind, story| {
            let label = Label { kind, id: ItemId([1; 16]), shelf: Shelf([2; 16]) };
            Ask::Put { story: Shelf::of_story(story), label, size: 0, sha256: Hash::ZERO, offset: 0, bytes: Vec::new() }
        };
        let read = |story| Ask::ReadItem { story: Shelf::of_story(story), file: UploadId([3; 16]), offset: 0 };
        let hers = [list(Some(&["harbour"])), put(Kind::Reply, "harbour"), read("harbour")];
        let others = [
            list(Some(&["harbour", "mine"])),
            list(None),
            put(Kind::Reply, "mine"),
            put(Kind::Fetched, "mine"),
            read("mine"),
        ];
        let asks = [&hers[..], &others].concat();
        assert!(asks.iter().all(|ask| ask.is_for_editor_of(Some(&given)) == hers.contains(ask)));
        assert!(asks.iter().all(|ask| ask.is_for_editor_of(None)));
        assert!(!put(Kind::Item, "harbour").is_for_editor_of(None));
        assert!(!asks.iter().any(Ask::is_for_reporters));

        let lock = |story| Ask::ReadLock { story: Shelf::of_story(story), file: UploadId([3; 16]) };
        let spares = [list(Some(&["harbour"])), lock("harbour"), put(Kind::Key, "harbour")];
        let asks =
            [&spares[..], &asks, &[lock("mine"), put(Kind::Key, "mine"), put(Kind::Fetched, "harbour")]].concat();
        assert!(asks.iter().all(|ask| ask.is_for_spare_of(Some(&given)) == spares.contains(ask)));
    }
}
