//! One item's folder in the outbox.
//!
//! It appears whole, and leaves whole. Between those only two things change. `entry.toml` is replaced whole. The parcel's
//! cover is replaced only while the entry says that it has none. So after a crash at any step, the entry is true.
//!
//! An item that is given a new tag gets a new id too, by one renaming of its folder. That never happens once it may have arrived.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use alibi_base::system::{self, AtOffset, Hold};
use alibi_base::{BadInput, PublicKey};
use alibi_parcel::{
    Contents, Cover, CoverKey, Draft, Heading, ItemHeading, Packable, Parcel, Unopened, discard, ids_in, lock_in, pack,
    syncing_behind,
};
use alibi_proof::{Policy, Waiver};
use alibi_protocol::mail::{ItemId, Kind, Label, Shelf, ShelfKey};
use alibi_protocol::upload::{Manifest, UploadId, measure};
use alibi_records::Disowned;
use alibi_records::item::{Origin, Past, Statement};
use alibi_records::receipts::{Day, ItemTag};
use alibi_records::verdict::Testimony;
use alibi_records::word::Fall;
use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::asking::Editors;
use super::roster::Roster;
use super::sending::Wanted;
use super::{Interrupted, Keeping, Mailbox, Shown, State, Stuck, forbid_also};
use crate::transfer::upload;
use alibi_client::{Bureaus, Consent, Profile, Refusal, Reporter, Settings};
use alibi_client::{read_home_file as read, write_home_file as write};

const ENTRY: &str = "entry.toml";
/// A cover for her own key, from which the editors' is made.
const OWN_COVER: &str = "own.sealed";
/// It is there once the parcel that was stored is not known to have left damaged.
const CHECKED: &str = "checked";
/// The policy that she had saved when she posted it.
const SAVED_THEN: &str = "saved-policy.toml";
/// It is there from before the first attempt.
const TRIED: &str = "attempts";
/// It is there from before the editors' cover first leaves, without which nobody can open the item.
const ARRIVED: &str = "may-have-arrived";
/// The entry that holds once the folder has its id for a name.
const RENAMED: &str = "renamed.toml";
/// The mark of [`Item::is_unasked`].
pub const UNASKED: &str = "unasked";
/// A lock on this file asks whoever is sending the item to let go of it.
const WANTED: &str = "wanted";
/// How often a program looks whether another wants an item, or has let go of it.
pub const TURN_POLL: Duration = Duration::from_millis(50);
/// A sender first closes its session.
const LET_GO_PATIENCE: Duration = Duration::from_secs(30);

/// What the outbox shows of an item. The message and the files' names are only inside the seal.
///
/// Releases up to 0.8.0 refuse an entry that has an `origin`, so none can send such an item by its own rule for keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Item {
    pub id: ItemId,
    pub story: String,
    /// In milliseconds since 1970.
    pub posted_ms: u64,
    pub files: usize,
    pub files_bytes: u64,
    /// The editors and spares to whom it is sealed. There are none until it first leaves.
    pub sealed_to: Vec<PublicKey>,
    pub state: State,
    /// It is stored, and asking after it has stopped at her `--stop-after`.
    #[serde(skip)]
    pub is_unasked: bool,
    /// Her consent to waive what cannot be proved of its policy, in sending it and in asking after it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub anyway: bool,
    /// What its latest refusal said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    needs_waived: Option<Waiver>,
    pub(super) tag: ItemTag,
    /// `None` if one of those releases sealed it.
    origin: Option<Origin>,
    /// Its earlier tags, under which the log may not know of its present waiver.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    formers: Vec<Former>,
    pub(super) body_bytes: u64,
    /// Where some of it may be, so that the next attempt can resume.
    pub(super) begun_at: Option<String>,
    /// The parcel that was last stored. An earlier one has the same label, but may be sealed only to editors who have left.
    pub(super) stored_as: Option<UploadId>,
    /// As they were when she posted it.
    pub(super) terms: Settings,
    /// Her saved policy at that time. Release 0.7.0 did not keep it, and it is then empty.
    #[serde(skip)]
    saved_then: Policy,
    /// Her saved counts at that time, which its terms may exceed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    saved_counts: Option<Settings>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Former {
    tag: ItemTag,
    waived: Waiver,
}

impl Item {
    pub(super) fn read(folder: &Path) -> Result<Self, BadInput> {
        let mut item: Self = read(&folder.join(ENTRY))?;
        if !folder.ends_with(item.id.to_string()) && folder.join(RENAMED).exists() {
            item = read(&folder.join(RENAMED))?;
        }
        let has = |mark| matches!(item.state, State::Stored { .. }) && super::forbids(&folder.join(mark));
        Ok(Self { is_unasked: has(UNASKED), saved_then: read(&folder.join(SAVED_THEN)).unwrap_or_default(), ..item })
    }

    /// Its state, with the verdict that this list of disowned anchors allows.
    pub fn state_to_show(&self, disowned: Option<&Disowned>) -> Shown {
        match self.state.clone() {
            State::Waiting { trouble } => Shown::Waiting { trouble },
            State::Stopped => Shown::Stopped,
            State::Stored { bureau, testimony, keeping, .. } => {
                Shown::Stored { bureau, facts: testimony.facts(&self.waived(), disowned), keeping }
            }
        }
    }

    /// It is stored, an anchor has been disowned, and the log has not said which ones timed it.
    pub fn is_unjudged(&self, disowned: Option<&Disowned>) -> bool {
        self.final_testimony().is_none() && self.fall(disowned).is_some()
    }

    pub(super) fn fall(&self, disowned: Option<&Disowned>) -> Option<Fall> {
        if let State::Stored { testimony, .. } = &self.state { testimony.fall(disowned) } else { None }
    }

    /// Takes what the log now says of it, if it is stored.
    pub(super) fn hear(&mut self, mut news: Testimony) {
        self.past().limit(&mut news.attempts, &mut news.grounds.anchors);
        if let State::Stored { testimony, is_final, .. } = &mut self.state {
            // The log may have lost or pruned the very receipt that she saw.
            news.attempts.is_exposed |= testimony.attempts.is_exposed;
            (*is_final, *testimony) = (!news.attempts.awaits_a_bureau(), news);
        }
    }

    /// Why she still has it, if an editor has it too.
    pub fn keeping(&self) -> Option<Keeping> {
        if let State::Stored { keeping, .. } = self.state { keeping } else { None }
    }

    pub(super) fn final_testimony(&self) -> Option<&Testimony> {
        if let State::Stored { testimony, is_final: true, .. } = &self.state { Some(testimony) } else { None }
    }

    /// With no origin, it may have been sent on any day.
    pub(super) fn first_day(&self) -> Day {
        self.origin.as_ref().map_or(Day(0), |origin| origin.first_day)
    }

    /// What its tag leaves unproved of its policy. Show it wherever its facts are.
    pub fn waived(&self) -> Waiver {
        self.origin.as_ref().map(|origin| origin.waived.clone()).unwrap_or_default()
    }

    /// What her consent would waive, if it waits only for that.
    pub fn would_waive(&self) -> Option<&Waiver> {
        let waits = matches!(self.state, State::Waiting { trouble: Some(_) }) && !self.anyway;
        self.needs_waived.as_ref().filter(|waiver| waits && !waiver.never_twice)
    }

    /// An earlier tag that stands for a smaller waiver, and that a copy of her home may still have.
    pub(super) fn tag_to_spoil(&self) -> Option<ItemTag> {
        self.formers.iter().find(|former| former.waived != self.waived()).map(|former| former.tag)
    }

    pub(super) fn note_spoiled(&mut self, tag: ItemTag) {
        self.formers.retain(|former| former.tag != tag);
    }

    pub(super) fn past(&self) -> Past {
        self.origin.as_ref().map_or(Past::Nothing, |origin| origin.past)
    }

    /// Whether its tag is that of this story and policy.
    pub(super) fn is_tagged_for(&self, policy: &Policy) -> bool {
        self.origin.as_ref().is_none_or(|origin| {
            origin.has_policy(&policy.without(&origin.waived)) && origin.tag(Some(&self.story)) == self.tag
        })
    }

    /// All of it, waived or not.
    pub fn policy(&self) -> Option<&Policy> {
        self.terms.policy.as_ref()
    }

    /// Whether a bureau may have any of it.
    pub fn has_left(&self) -> bool {
        // A crash while it is sealed afresh leaves it sealed to nobody.
        !self.sealed_to.is_empty()
            || self.begun_at.is_some()
            || self.stored_as.is_some()
            || self.past() != Past::Nothing
    }

    /// Its statement as it is now. That in her own cover has the tag that it was `posted` with.
    pub(super) fn statement(&self, posted: Statement, reporter: &Reporter) -> Statement {
        self.origin.iter().fold(posted, |posted, origin| posted.with_origin(&reporter.identity, origin.clone()))
    }

    pub(super) fn label(&self) -> Label {
        Label { kind: Kind::Item, id: self.id, shelf: Shelf::of_story(&self.story) }
    }

    /// That of an editor's word that she has it.
    pub(super) fn fetched_label(&self, reporter: &Reporter) -> Label {
        let shelf = ShelfKey::derive("alibi fetched 1", &(reporter.identity.seed(), self.id)).shelf();
        Label { kind: Kind::Fetched, id: self.id, shelf }
    }

    /// Under the terms of its posting, but by no relay in what she has forbidden since. Once it is stored, and is only asked
    /// after, that is proved too, and her consent does not cover it. It names neither the item nor its story.
    pub(super) fn profile(&self, reporter: &Reporter, bureau: Option<&str>) -> Result<Profile, BadInput> {
        let Settings { steady, start_anywhere, .. } = reporter.settings;
        let settings = Settings { steady, start_anywhere, ..self.terms.clone() };
        let mut profile = Reporter { settings, ..reporter.clone() }.profile(Settings::default(), None)?;
        let then = Settings { policy: Some(self.saved_then.clone()), ..self.saved_counts.clone().unwrap_or_default() };
        reporter.settings.tighten(&mut profile, &then, true);
        profile.is_posted = true;
        if let (State::Stored { bureau: at, .. }, Some(mut added)) = (&self.state, reporter.settings.policy.clone()) {
            added.never.retain(|country| !self.saved_then.never.contains(country));
            added.areas.retain(|area| !self.saved_then.areas.contains(area));
            forbid_also(&mut profile.policy, &added);
            if bureau.is_some() && Roster::known_to(reporter).is_ok_and(|known| known.forbids(at, &added)) {
                return Err(BadInput::new(
                    "it is in or beside a region that you now forbid; `alibi outbox --bureau` sends your items to another",
                ));
            }
        }
        let anyway = (self.anyway && self.policy().is_some_and(|own| own.covers(&profile.policy))).into();
        Ok(Profile { bureaus: bureau.map_or(profile.bureaus, Bureaus::one), anyway, ..profile })
    }

    /// Whether two items that are stored at one bureau get the same profile, so that one session may ask after both.
    pub(super) fn is_asked_after_like(&self, other: &Self) -> bool {
        let limits = |item: &Self| Settings { bureau: None, ..item.terms.clone() };
        limits(self) == limits(other) && self.saved_then == other.saved_then && self.anyway == other.anyway
    }
}

/// An item that no other command can change meanwhile.
pub struct Entry {
    folder: PathBuf,
    item: Item,
    _lock: Arc<Hold>,
}

impl Entry {
    /// It blocks until all is sealed and on disk.
    pub fn create(
        outbox: &Path,
        reporter: &Reporter,
        profile: &Profile,
        sources: impl Packable,
    ) -> anyhow::Result<Item> {
        let story =
            profile.story.clone().ok_or_else(|| BadInput::new("an item needs a --story, whose editors get it"))?;
        let draft = Draft::begin_in(outbox)?;
        let (body, identity) = (draft.path().join("body"), &reporter.identity);
        let mut contents = syncing_behind(&create(&body)?, |file| pack(sources, &story, identity, file))?;
        let origin = Origin::new(rand::random(), &profile.policy, Day::of(SystemTime::now()));
        contents.statement = contents.statement.with_origin(identity, origin.clone());
        let item = Item {
            id: contents.id(),
            story,
            posted_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            files: contents.files().len(),
            files_bytes: contents.files_bytes(),
            sealed_to: Vec::new(),
            state: State::Waiting { trouble: None },
            is_unasked: false,
            anyway: profile.anyway != Consent::None,
            needs_waived: None,
            tag: contents.statement.item,
            origin: Some(origin),
            formers: Vec::new(),
            body_bytes: body.metadata()?.len(),
            begun_at: None,
            stored_as: None,
            saved_then: reporter.settings.policy.clone().unwrap_or_default(),
            saved_counts: Some(&reporter.settings)
                .map(|&Settings { max_unproved, stop_after, .. }| Settings {
                    max_unproved,
                    stop_after,
                    ..Settings::default()
                })
                .filter(|counts| *counts != Settings::default()),
            terms: Settings {
                bureau: Some(profile.bureaus.to_string()),
                max_unproved: profile.max_unproved,
                stop_after: profile.stop_after,
                policy: Some(profile.policy.clone()),
                ..Settings::default()
            },
        };
        let own = Cover {
            contents,
            recipients: vec![identity.public()],
            heading: Heading::Unaddressed,
            successions: Vec::new(),
        };
        create(&draft.path().join(OWN_COVER))?.write_all(&own.seal(identity)?)?;
        fs::rename(body, draft.path().join(item.label().to_string()))?;
        write(&draft.path().join(ENTRY), &item)?;
        write(&draft.path().join(SAVED_THEN), &item.saved_then)?;
        Mailbox::of(reporter).note_latest(&profile.policy)?;
        draft.finish(&item.id.to_string())?;
        Ok(item)
    }

    /// `None` if another command has it or wants it, or it has left the outbox.
    pub fn take(outbox: &Path, id: ItemId) -> anyhow::Result<Option<Self>> {
        let folder = outbox.join(id.to_string());
        lock(&folder)?.filter(|_| !is_wanted(&folder)).map(|lock| Self::under(lock, folder)).transpose()
    }

    /// As [`seize`].
    pub fn seize(outbox: &Path, id: ItemId) -> anyhow::Result<Option<Self>> {
        seize(outbox, id)?.map(|(id, lock)| Self::under(lock, outbox.join(id.to_string()))).transpose()
    }

    fn under(lock: Hold, folder: PathBuf) -> anyhow::Result<Self> {
        Ok(Self { item: Item::read(&folder)?, folder, _lock: lock.into() })
    }

    /// Ends once another command wants to change the item.
    pub fn wanted(&self) -> impl Future<Output = ()> + use<> {
        let folder = self.folder.clone();
        async move {
            while !is_wanted(&folder) {
                tokio::time::sleep(TURN_POLL).await;
            }
        }
    }

    pub fn item(&self) -> &Item {
        &self.item
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn parcel(&self) -> PathBuf {
        self.folder.join(self.item.label().to_string())
    }

    pub fn change(&mut self, change: impl FnOnce(&mut Item)) -> anyhow::Result<()> {
        let mut changed = self.item.clone();
        change(&mut changed);
        if changed != self.item {
            write(&self.folder.join(ENTRY), &changed)?;
        }
        self.item = changed;
        Ok(())
    }

    /// Waits for the disk on another thread, so that other items go on meanwhile. If this is cancelled, only drop the entry.
    pub async fn apart(
        &mut self,
        work: impl FnOnce(&mut Self) -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let mut entry = Self { folder: self.folder.clone(), item: self.item.clone(), _lock: self._lock.clone() };
        let outcome;
        (outcome, *self) = tokio::task::spawn_blocking(move || (work(&mut entry), entry)).await?;
        outcome
    }

    /// Of what kept it back. That is only for her to read, so a home that cannot be written may lose it.
    pub fn note(&mut self, why: &anyhow::Error) {
        if !why.is::<Interrupted>() && !why.is::<Wanted>() {
            let state = State::Waiting { trouble: Some(format!("{why:#}")) };
            let waiver =
                if let Some(Refusal::Plan(refusal)) = why.downcast_ref() { refusal.waiver.clone() } else { None };
            let waiver = waiver.filter(|_| !self.may_have_arrived());
            self.change(|item| (item.state, item.needs_waived) = (state, waiver)).ok();
        }
    }

    /// Seals it to these editors and their spares. A new cover makes a new upload, so one that has begun is kept while all
    /// of its keys remain, and the others can be handed its key.
    pub fn address(&mut self, reporter: &Reporter, editors: &Editors, mailbox: Shelf) -> anyhow::Result<()> {
        let keys = editors.holders.keys();
        let [sealed_to, wanted] = [&self.item.sealed_to, &keys].map(BTreeSet::from_iter);
        let may_hand_over = || {
            let has_begun = self.item.begun_at.is_some() && !sealed_to.is_empty();
            has_begun && sealed_to.is_subset(&wanted) && cover_key(&self.folder, &self.item, reporter).is_some()
        };
        if self.has_sound_cover(reporter) && (sealed_to == wanted || may_hand_over()) {
            return Ok(());
        }
        let (mut contents, masthead) = (contents(&self.folder, reporter)?, editors.keyring.masthead.clone());
        contents.statement = self.item.statement(contents.statement, reporter);
        let heading =
            Heading::Item(ItemHeading { masthead, mailbox, fetched: self.item.fetched_label(reporter).shelf });
        let spares = editors.holders.spares.iter().map(|spare| spare.key);
        let others = Vec::from_iter(spares.chain([contents.senders_key().public()]));
        let cover = Cover {
            contents,
            recipients: editors.masthead.keys(),
            heading,
            successions: editors.holders.successions.clone(),
        };
        let cover = cover.seal_also_to(&others, &reporter.identity)?;
        self.change(|item| item.sealed_to.clear())?;
        let replace = |parcel: File| {
            parcel.set_len(self.item.body_bytes)?;
            parcel.write_all_at(&cover, self.item.body_bytes)?;
            parcel.sync_all()
        };
        File::options()
            .write(true)
            .open(self.parcel())
            .and_then(replace)
            .with_context(|| self.parcel().display().to_string())?;
        self.change(|item| item.sealed_to = keys)
    }

    /// Returns what reads its files through, against her own seal. That blocks.
    pub fn checker(&self, reporter: Reporter) -> impl FnOnce() -> anyhow::Result<()> + use<> {
        let (folder, parcel, body_bytes) = (self.folder.clone(), self.parcel(), self.item.body_bytes);
        move || {
            let own = own_cover(&folder, &reporter)?;
            read_sealed(&parcel, |body| own.on_body(body, body_bytes).check())
        }
    }

    /// Returns what works out the inbox's name for its parcel, as that now is. That blocks.
    pub fn namer(&self, reporter: Reporter) -> impl FnOnce() -> io::Result<UploadId> + use<> {
        let (parcel, name, tag) = (self.parcel(), self.item.label().to_string(), self.item.tag);
        move || {
            let (size, sha256) = File::open(parcel).and_then(measure)?;
            let manifest = Manifest { name, size, sha256 };
            Ok(manifest.id(&upload::secret(&reporter, tag, &manifest)))
        }
    }

    fn has_sound_cover(&self, reporter: &Reporter) -> bool {
        let opened = File::open(self.parcel()).map(|parcel| Parcel::open(parcel, &reporter.identity));
        matches!(opened, Ok(Err(Unopened::NotYours)))
    }

    /// Call it before an attempt sends anything. It returns whether that is the first.
    pub fn begin_attempt(&self) -> anyhow::Result<bool> {
        let path = self.folder.join(TRIED);
        match create(&path) {
            Err(why) if why.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            created => created.map(|_| true).with_context(|| path.display().to_string()),
        }
    }

    /// Whether an editor may have it under its present tag, as far as this home knows. Releases up to 0.8.0 left no mark.
    pub fn may_have_arrived(&self) -> bool {
        may_have_arrived(&self.item, &self.folder)
    }

    /// Ends once that is on disk.
    pub async fn note_arrival(&self) -> anyhow::Result<()> {
        let mark = self.folder.join(ARRIVED);
        tokio::task::spawn_blocking(move || super::set_mark(&mark, true)).await?
    }

    /// Gives it a new tag with this first day, which also waives `more` of its policy. It must then be sealed and sent afresh.
    pub fn make_tag(
        &mut self,
        reporter: &Reporter,
        policy: &Policy,
        more: &Waiver,
        first_day: Day,
        has_left: bool,
    ) -> anyhow::Result<()> {
        let past = match &self.item {
            _ if !has_left => Past::Nothing,
            _ if policy.never_twice => Past::NotKnown,
            item => item.past().max(Past::Proved),
        };
        let origin = Origin::waiving(rand::random(), policy, self.item.waived().and(more), past, first_day);
        let tag = origin.tag(Some(&self.item.story));
        let id = ItemId::new(&reporter.identity.public(), tag);
        let (origin, (sealed_to, begun_at, stored_as)) = (Some(origin), Default::default());
        let mut item = Item { id, tag, origin, sealed_to, begun_at, stored_as, ..self.item.clone() };
        item.formers.push(Former { tag: self.item.tag, waived: self.item.waived() });
        let folder = self.folder.with_file_name(id.to_string());
        fs::hard_link(self.parcel(), self.folder.join(item.label().to_string()))?;
        write(&self.folder.join(ENTRY), &self.item)?;
        write(&self.folder.join(RENAMED), &item)?;
        super::set_mark(&self.folder.join(former_id_mark(self.item.id)), true)?;
        system::rename(&self.folder, &folder)?;
        let former = folder.join(self.item.label().to_string());
        (self.item, self.folder) = (item, folder);
        system::sync(alibi_base::files::folder_of(&self.folder))?;
        Ok([former, self.folder.join(TRIED)].iter().try_for_each(|path| super::unless_gone(fs::remove_file(path)))?)
    }

    pub fn is_checked(&self) -> bool {
        self.folder.join(CHECKED).exists()
    }

    /// If this fails, it is only read through again.
    pub fn note_checked(&self) {
        create(&self.folder.join(CHECKED)).ok();
    }

    /// Whether her copy is damaged, and is the very parcel that was stored. It blocks.
    pub fn went_damaged(&self, reporter: &Reporter) -> bool {
        let is_sound = self.has_sound_cover(reporter) && self.checker(reporter.clone())().is_ok();
        if !is_sound {
            // What she cannot read says nothing of the bureau's copy.
            let (Ok(own), Ok(_)) = (self.namer(reporter.clone())(), contents(&self.folder, reporter)) else {
                return false;
            };
            if self.item.stored_as == Some(own) {
                return true;
            }
        }
        self.note_checked();
        false
    }

    pub fn remove(self) -> io::Result<()> {
        discard(&self.folder)
    }
}

/// The mark in the folder of an item that once had this id.
fn former_id_mark(id: ItemId) -> String {
    format!("was-{id}")
}

/// The present id of an item that once had this one.
pub fn renamed(outbox: &Path, former: ItemId) -> io::Result<Option<ItemId>> {
    loop {
        let ids = ids_in(outbox, "")?;
        for id in ids.iter().copied().filter(|id| *id != former) {
            if outbox.join(id.to_string()).join(former_id_mark(former)).try_exists()? {
                return Ok(Some(id));
            }
        }
        // It may have been renamed again while she looked.
        if ids_in(outbox, "")?.iter().all(|id| ids.contains(id)) {
            return Ok(None);
        }
    }
}

/// The ids that the item in this folder has had.
pub fn former_ids(folder: &Path) -> io::Result<Vec<ItemId>> {
    let entries = super::unless_gone(folder.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>))?;
    Ok(Vec::from_iter(entries.iter().filter_map(|it| it.file_name().to_str()?.strip_prefix("was-")?.parse().ok())))
}

pub fn may_have_arrived(item: &Item, folder: &Path) -> bool {
    let is_unmarked = item.origin.is_none() && item.has_left();
    is_unmarked || super::forbids(&folder.join(ARRIVED))
}

pub fn contents(folder: &Path, reporter: &Reporter) -> anyhow::Result<Contents> {
    Ok(own_cover(folder, reporter)?.into_cover().contents)
}

pub fn own_parcel(folder: &Path, reporter: &Reporter) -> anyhow::Result<Parcel<File>> {
    let (item, own) = (Item::read(folder)?, own_cover(folder, reporter)?);
    read_sealed(&folder.join(item.label().to_string()), |body| Ok(own.on_body(body, item.body_bytes)))
}

/// That of the editors' cover. `None` if her copy is damaged, or a release before 0.9.0 sealed it.
pub fn cover_key(folder: &Path, item: &Item, reporter: &Reporter) -> Option<CoverKey> {
    let lock = lock_in(File::open(folder.join(item.label().to_string())).ok()?).ok()?;
    CoverKey::of(&lock, &contents(folder, reporter).ok()?.senders_key(), &[]).ok()
}

fn own_cover(folder: &Path, reporter: &Reporter) -> anyhow::Result<Parcel<File>> {
    read_sealed(&folder.join(OWN_COVER), |file| Parcel::open(file, &reporter.identity))
}

fn read_sealed<T>(path: &Path, read: impl FnOnce(File) -> Result<T, Unopened>) -> anyhow::Result<T> {
    match File::open(path).map_err(Into::into).and_then(read) {
        Err(Unopened::Damaged) => Err(Stuck::Damaged.into()),
        read => read.with_context(|| path.display().to_string()),
    }
}

/// Has whoever is sending the item let go, and blocks until then. Returns its id, which that sender may have changed. `None`
/// if it has left the outbox.
pub fn seize(outbox: &Path, mut id: ItemId) -> anyhow::Result<Option<(ItemId, Hold)>> {
    loop {
        if let Some(lock) = seize_folder(&outbox.join(id.to_string()))? {
            return Ok(Some((id, lock)));
        }
        let Some(renamed) = renamed(outbox, id)? else { return Ok(None) };
        id = renamed;
    }
}

/// `None` if it is gone.
fn seize_folder(folder: &Path) -> anyhow::Result<Option<Hold>> {
    let (until, mut asking) = (Instant::now() + LET_GO_PATIENCE, None);
    while folder.try_exists()? {
        if let Some(lock) = lock(folder)? {
            return Ok(Some(lock));
        }
        let stuck = "your app or another command does not let go of the item; if it is stopped, resume or end it";
        anyhow::ensure!(Instant::now() < until, stuck);
        create(&folder.join(WANTED)).ok();
        asking = asking.or_else(|| Hold::try_on(folder.join(WANTED)).ok()?);
        std::thread::sleep(TURN_POLL);
    }
    Ok(None)
}

fn is_wanted(folder: &Path) -> bool {
    Hold::is_on(folder.join(WANTED))
}

/// `None` if another command has the folder, or it is gone.
fn lock(folder: &Path) -> io::Result<Option<Hold>> {
    match Hold::try_on(folder) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        locked => Ok(locked?.filter(|_| folder.exists())),
    }
}

fn create(path: &Path) -> io::Result<File> {
    system::create_private(path)
}
