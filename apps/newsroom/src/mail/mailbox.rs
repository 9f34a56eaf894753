//! The mailbox: editors' replies, which stay sealed in her home.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};
use alibi_parcel::{Draft, Parcel, Unopened, ids_in, make_folder};
use alibi_proof::Policy;
use alibi_protocol::mail::{ItemId, ShelfKey};
use alibi_records::item::Listed;
use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::{Outbox, set_mark};
use alibi_client::{Reporter, Settings};
use alibi_client::{read_home_file as read, write_home_file as write};

const SEALED: &str = ".sealed";
/// Marks a reply that is to be fetched again. What can still be read of it stays until then.
const DAMAGED: &str = ".damaged";
const BUREAUS: &str = "bureaus.toml";
const STOPPED: &str = "stopped";
const LATEST: &str = "latest-policy.toml";

pub struct Mailbox<'a> {
    pub(super) reporter: &'a Reporter,
    pub(super) folder: PathBuf,
}

/// Its editor signed it, and the operator signed that she edits its story. Its words are hers, and are only text.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Reply {
    pub id: ItemId,
    /// The item that it answers, unless the editor has written first.
    pub item: Option<ItemId>,
    pub story: String,
    pub editor: String,
    /// By the editor's clock, in milliseconds since 1970.
    pub written_ms: u64,
    pub message: String,
    pub files: Vec<Listed>,
}

/// The bureaus that she has posted to, each with the policy of her latest item there.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Posted {
    bureaus: BTreeMap<String, Policy>,
}

impl<'a> Mailbox<'a> {
    pub fn of(reporter: &'a Reporter) -> Self {
        Self { reporter, folder: reporter.home.path().join("mailbox") }
    }

    /// It follows from her key alone, so a home that was put back still has it.
    pub(super) fn key(&self) -> ShelfKey {
        ShelfKey::derive("alibi mailbox 1", &self.reporter.identity.seed())
    }

    pub(super) fn expect_replies_at(&self, bureau: &str, policy: &Policy) -> anyhow::Result<()> {
        make_folder(&self.folder)?;
        let _alone = files::take_turn(&self.folder.join("bureaus.lock"))?;
        // Every bureau is asked for replies, so a damaged list may start afresh.
        let mut posted = self.posted().unwrap_or_default();
        if posted.bureaus.insert(bureau.into(), policy.clone()).as_ref() == Some(policy) {
            return Ok(());
        }
        write(&self.folder.join(BUREAUS), &posted)
    }

    /// Takes the policy of an item as she posts it, since an earlier item may leave later.
    pub(super) fn note_latest(&self, policy: &Policy) -> anyhow::Result<()> {
        make_folder(&self.folder)?;
        let _alone = files::take_turn(&self.folder.join("bureaus.lock"))?;
        write(&self.folder.join(LATEST), policy)
    }

    /// Release 0.7.0 did not note which item was her latest. The policy must then cover each that may have been.
    fn latest_policy(&self) -> anyhow::Result<Option<Policy>> {
        if self.folder.join(LATEST).try_exists()? {
            return Ok(Some(read(&self.folder.join(LATEST))?));
        }
        let mut all = Vec::from_iter(self.posted()?.bureaus.into_values());
        all.extend(Outbox::of(self.reporter).entries()?.items.iter().filter_map(|item| item.policy().cloned()));
        match all.iter().find(|one| all.iter().all(|other| one.covers(other))) {
            None if !all.is_empty() => Err(BadInput::new(
                "your items went under several policies: give one such as --never RU,BY, or save one with `alibi settings`",
            )
            .into()),
            strictest => Ok(strictest.cloned()),
        }
    }

    /// Her saved ones. If those have no policy, it is that of her latest item, wherever that went.
    pub fn settings(&self) -> anyhow::Result<Settings> {
        let saved = self.reporter.settings.clone();
        Ok(if saved.policy.is_some() { saved } else { Settings { policy: self.latest_policy()?, ..saved } })
    }

    pub(super) fn posted_to(&self) -> Vec<String> {
        self.posted_under().into_keys().collect()
    }

    /// The policy of her latest item at each bureau.
    pub(super) fn posted_under(&self) -> BTreeMap<String, Policy> {
        self.posted().unwrap_or_default().bureaus
    }

    /// Whether an item of hers has ever left.
    pub fn expects_replies(&self) -> bool {
        self.folder.join(BUREAUS).exists()
    }

    /// Whether the latest asking reached her `--stop-after`, so that only she may begin another.
    pub fn has_stopped(&self) -> bool {
        super::forbids(&self.folder.join(STOPPED))
    }

    pub(super) fn note_stop(&self) -> anyhow::Result<()> {
        set_mark(&self.folder.join(STOPPED), true).context("cannot note the stop in your home")
    }

    /// Lifts that stop.
    pub fn resume(&self) -> anyhow::Result<()> {
        set_mark(&self.folder.join(STOPPED), false)
    }

    pub fn ids(&self) -> io::Result<Vec<ItemId>> {
        ids_in(&self.folder, SEALED)
    }

    pub fn parcel(&self, id: ItemId) -> Result<Parcel<File>, Unopened> {
        Ok(open(&self.path_of(id), id, self.reporter)?.0)
    }

    /// Writes one of a reply's files to `out`. It blocks.
    pub fn write_file(&self, id: ItemId, path: &str, out: &mut impl Write) -> Result<(), Unopened> {
        self.read(id, |parcel| parcel.write_file(path, out))
    }

    /// Reads each reply through that `out` lacks, so that a damaged one is fetched again before she wants it. It blocks.
    pub fn inspect_for(&self, out: &Path) -> io::Result<()> {
        let wanted = self.ids()?.into_iter().filter(|id| !out.join(id.to_string()).exists());
        wanted.for_each(|id| _ = self.read(id, Parcel::check));
        Ok(())
    }

    /// Returns why each other one does not open.
    pub(super) fn note_damaged_covers(&self) -> io::Result<Vec<anyhow::Error>> {
        let trouble = |id| {
            let why = self.read(id, |_| Ok(())).err().filter(|_| !self.lacks(id))?;
            Some(anyhow::Error::from(why).context(self.path_of(id).display().to_string()))
        };
        Ok(self.ids()?.into_iter().filter_map(trouble).collect())
    }

    /// Those in her home, the oldest first. One that no longer opens is left out, and is fetched again.
    pub fn replies(&self) -> anyhow::Result<Vec<Reply>> {
        let mut replies = Vec::new();
        for id in self.ids()? {
            match open(&self.path_of(id), id, self.reporter) {
                Ok((_, reply)) => replies.push(reply),
                Err(Unopened::Damaged) => fs::rename(self.path_of(id), self.damage_mark(id))?,
                Err(_) => _ = self.read(id, |_| Ok(())),
            }
        }
        replies.sort_by_key(|reply| (reply.written_ms, reply.id));
        Ok(replies)
    }

    /// Writes a reply as `out/ID/`, unless that is there. It blocks.
    pub fn unpack(&self, id: ItemId, out: &Path) -> anyhow::Result<PathBuf> {
        let folder = out.join(id.to_string());
        if !folder.exists() {
            let draft = Draft::begin_in(out).with_context(|| out.display().to_string())?;
            self.read(id, |parcel| parcel.unpack(&draft)).with_context(|| format!("the reply {id}"))?;
            draft.finish(&id.to_string())?;
        }
        Ok(folder)
    }

    /// Whatever finds a reply damaged or unreadable has it fetched again.
    fn read(&self, id: ItemId, read: impl FnOnce(&mut Parcel<File>) -> Result<(), Unopened>) -> Result<(), Unopened> {
        let outcome = self.parcel(id).and_then(|mut parcel| read(&mut parcel));
        // The failure may have been of where it was being written to.
        if outcome.is_err()
            && self.path_of(id).exists()
            && matches!(self.parcel(id).and_then(|mut it| it.check()), Err(Unopened::Damaged | Unopened::Io(_)))
        {
            File::create(self.damage_mark(id))?;
        }
        outcome
    }

    pub(super) fn lacks(&self, id: ItemId) -> bool {
        !self.path_of(id).exists() || self.damage_mark(id).exists()
    }

    pub(super) fn damaged(&self) -> io::Result<Vec<ItemId>> {
        ids_in(&self.folder, DAMAGED)
    }

    pub(super) fn damage_mark(&self, id: ItemId) -> PathBuf {
        self.folder.join(format!("{id}{DAMAGED}"))
    }

    fn posted(&self) -> Result<Posted, BadInput> {
        let path = self.folder.join(BUREAUS);
        if path.try_exists().map_err(|why| files::blame(&path, why))? { read(&path) } else { Ok(Posted::default()) }
    }

    pub(super) fn path_of(&self, id: ItemId) -> PathBuf {
        self.folder.join(format!("{id}{SEALED}"))
    }
}

pub(super) fn open(path: &Path, id: ItemId, reporter: &Reporter) -> Result<(Parcel<File>, Reply), Unopened> {
    let parcel = Parcel::open(File::open(path)?, &reporter.identity)?;
    let (heading, contents) = (parcel.cover().as_reply(id, &reporter.network)?, &parcel.cover().contents);
    let reply = Reply {
        id,
        item: heading.answers(),
        story: contents.statement.story.clone(),
        editor: heading.editor.name.clone(),
        written_ms: contents.written_ms,
        message: contents.message.clone(),
        files: contents.files().to_vec(),
    };
    Ok((parcel, reply))
}
