//! The mailbox: editors' replies, which she fetches from the bureaus that she has posted to. They stay sealed in her home.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::{BadInput, files};
use alibi_parcel::{Draft, Parcel, Unopened, ids_in, make_folder};
use alibi_proof::Policy;
use alibi_protocol::mail::{Answer, Ask, Held, ItemId, SPAN_BYTES, Search, ShelfKey};
use alibi_protocol::service::Failure;
use alibi_records::item::Listed;
use alibi_stream::StreamError;
use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::asking::{CLOSE_PATIENCE, Counter, READ_PATIENCE};
use super::proved::Unbrought;
use super::{Host, Outbox, is_gone, pause, unless_stopped};
use crate::app::reporter::{read, write};
use crate::transfer::Tally;
use crate::{Bureaus, Profile, Reporter, Settings};

const SEALED: &str = ".sealed";
const BUREAUS: &str = "bureaus.toml";
const LATEST: &str = "latest-policy.toml";
/// Spans that are asked for before the one in hand has come.
const SPANS_AHEAD: usize = 3;
const INBOX_WAITS_MS: [u64; 4] = [500, 1_000, 2_000, 4_000];

pub struct Mailbox<'a> {
    reporter: &'a Reporter,
    folder: PathBuf,
}

/// Its editor signed it, and the operator signed that she edits its story. Its words are hers, and are only text.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Reply {
    pub id: ItemId,
    /// The item that it answers.
    pub item: ItemId,
    pub story: String,
    pub editor: String,
    /// By the editor's clock, in milliseconds since 1970.
    pub written_ms: u64,
    pub message: String,
    pub files: Vec<Listed>,
}

#[derive(Debug, Default)]
pub struct Collected {
    pub new: Vec<ItemId>,
    /// Each bureau's round trips. What came by an Unproved one was dropped, and fetched again.
    pub tallies: Vec<Tally>,
    /// The bureaus that were asked. A home that was put back may not know of others.
    pub asked: Vec<String>,
    /// Why there may be more.
    pub troubles: Vec<anyhow::Error>,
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
        let mut posted = self.posted()?;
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
        all.extend(Outbox::of(self.reporter).list()?.items.iter().filter_map(|item| item.policy().cloned()));
        match all.iter().find(|one| all.iter().all(|other| one.covers(other))) {
            None if !all.is_empty() => Err(BadInput::new(
                "your items went under several policies: give one such as --never RU,BY, or save one with `alibi settings`",
            )
            .into()),
            strictest => Ok(strictest.cloned()),
        }
    }

    /// Fetches the replies that she lacks, from the bureaus that she has posted to unless she has `chosen` another.
    ///
    /// The policy is the chosen one, or else her saved one, or else that of her latest item, wherever that went.
    pub async fn collect(
        &self,
        chosen: Settings,
        story: Option<String>,
        host: &impl Host,
    ) -> anyhow::Result<Collected> {
        let posted = if chosen.bureau.is_some() { Posted::default() } else { self.posted()? };
        let mut chosen = chosen.over(&self.reporter.settings);
        if chosen.policy.is_none() {
            chosen.policy = self.latest_policy()?;
        }
        let profile_for = |bureau: &String| {
            let anywhere = Settings { bureau: Some("any".into()), ..chosen.clone() };
            Ok(Profile { bureaus: Bureaus::one(bureau), ..self.reporter.profile(anywhere, story.clone())? })
        };
        let mut profiles = posted.bureaus.keys().map(profile_for).collect::<Result<Vec<_>, BadInput>>()?;
        if profiles.is_empty() {
            let profile = self.reporter.profile(chosen.clone(), story.clone())?;
            let names = match &profile.bureaus {
                Bureaus::Any => crate::bureau_names(&self.reporter.all_contacts()?.bureaus),
                Bureaus::Named(names) => names.iter().cloned().collect(),
            };
            profiles.extend(names.iter().map(|name| Profile { bureaus: Bureaus::one(name), ..profile.clone() }));
        }
        make_folder(&self.folder)?;
        let lock = self.folder.join("collecting.lock");
        let (_alone, mut collected) = (spawn_blocking(move || files::take_turn(&lock)).await??, Collected::default());
        let any_remains = self.ask_each(profiles, &posted, &mut collected, host).await;
        // Whatever she has posted since went elsewhere, and a home that was put back does not know where.
        if !posted.bureaus.is_empty() && !any_remains {
            let names = crate::bureau_names(&self.reporter.all_contacts()?.bureaus);
            let others = names.iter().filter(|name| !posted.bureaus.contains_key(*name));
            let profiles = others.map(profile_for).collect::<Result<_, BadInput>>()?;
            self.ask_each(profiles, &posted, &mut collected, host).await;
        }
        Ok(collected)
    }

    /// Returns whether any is still in the network.
    async fn ask_each(
        &self,
        profiles: Vec<Profile>,
        posted: &Posted,
        collected: &mut Collected,
        host: &impl Host,
    ) -> bool {
        let mut any_remains = false;
        for profile in profiles {
            let bureau = profile.bureaus.to_string();
            collected.asked.push(bureau.clone());
            match self.keep_collecting(profile, collected, host).await {
                Err(why) if is_gone(&why) && !posted.bureaus.is_empty() => {}
                outcome => {
                    any_remains = true;
                    collected.troubles.extend(outcome.with_context(|| format!("cannot ask the bureau {bureau}")).err())
                }
            }
        }
        any_remains
    }

    /// Whether an item of hers has ever left.
    pub fn expects_replies(&self) -> bool {
        self.folder.join(BUREAUS).exists()
    }

    pub fn ids(&self) -> std::io::Result<Vec<ItemId>> {
        ids_in(&self.folder, SEALED)
    }

    pub fn parcel(&self, id: ItemId) -> Result<Parcel<File>, Unopened> {
        Ok(open(&self.path_of(id), id, self.reporter)?.0)
    }

    /// Those in her home, the oldest first. One that no longer opens is dropped, and so is fetched again.
    pub fn replies(&self) -> anyhow::Result<Vec<Reply>> {
        let mut replies = Vec::new();
        for id in self.ids()? {
            match open(&self.path_of(id), id, self.reporter) {
                Ok((_, reply)) => replies.push(reply),
                Err(Unopened::Damaged) => fs::remove_file(self.path_of(id))?,
                Err(why) => return Err(why).with_context(|| self.path_of(id).display().to_string()),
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
            self.parcel(id)?.unpack(&draft).with_context(|| format!("the reply {id}"))?;
            draft.finish(&id.to_string())?;
        }
        Ok(folder)
    }

    /// An instance learns that its inbox is down from a request that fails. It then sends a new session on to another.
    async fn keep_collecting(
        &self,
        profile: Profile,
        collected: &mut Collected,
        host: &impl Host,
    ) -> anyhow::Result<()> {
        for wait_ms in INBOX_WAITS_MS {
            match self.collect_by(profile.clone(), collected, host).await {
                Err(why)
                    if matches!(why.downcast_ref(), Some(StreamError::<Unbrought>::Endpoint(Failure::Unreachable))) =>
                {
                    pause(host, Duration::from_millis(wait_ms)).await?
                }
                outcome => return outcome,
            }
        }
        self.collect_by(profile, collected, host).await
    }

    async fn collect_by(&self, profile: Profile, collected: &mut Collected, host: &impl Host) -> anyhow::Result<()> {
        let line = unless_stopped(host, host.connect(self.reporter, profile)).await?;
        let talk = async |counter: &mut Counter| {
            let mut all = counter.list(Search::Mailbox(self.key())).await?;
            all.sort_by_key(|held| held.size);
            for held in all.iter().filter(|held| !self.path_of(held.label.id).exists()) {
                let mut opened = self.download(counter, held).await?;
                if matches!(opened, Err(Unopened::Damaged)) {
                    counter.ask(&Ask::Inspect(held.file)).await?;
                    counter.answer(READ_PATIENCE).await?;
                    if counter.list(Search::Mailbox(self.key())).await?.contains(held) {
                        opened = self.download(counter, held).await?;
                    }
                }
                match opened.with_context(|| format!("the reply {} does not open", held.label.id)) {
                    Ok(()) => collected.new.push(held.label.id),
                    Err(why) => collected.troubles.push(why),
                }
            }
            Ok(())
        };
        let outcome = unless_stopped(host, Counter::visit(&line, talk)).await;
        line.client().hush();
        let (tally, closed) = line.close(CLOSE_PATIENCE).await;
        collected.tallies.push(tally);
        outcome.and(closed.map_err(Into::into))
    }

    /// Goes on from what an earlier command fetched, and keeps the reply only if all of it opens.
    async fn download(&self, counter: &mut Counter, held: &Held) -> anyhow::Result<Result<(), Unopened>> {
        let (path, id) = (self.folder.join(format!("{}.partial", held.file)), held.label.id);
        let mut partial = File::options().append(true).create(true).mode(0o600).open(&path)?;
        let offsets = (partial.metadata()?.len()..held.size).step_by(SPAN_BYTES as usize);
        let mut asks = offsets.clone().map(|offset| Ask::Read { file: held.file, offset });
        for (number, offset) in offsets.enumerate() {
            for ask in asks.by_ref().take(if number == 0 { SPANS_AHEAD } else { 1 }) {
                counter.ask(&ask).await?;
            }
            match counter.answer(READ_PATIENCE).await? {
                Answer::Bytes(bytes) if bytes.len() as u64 == SPAN_BYTES.min(held.size - offset) => {
                    partial.write_all(&bytes)?
                }
                other => return Err(other.into_failure().into()),
            }
        }
        let (reporter, kept, held) = (self.reporter.clone(), self.path_of(id), *held);
        let keep = move || {
            let (_, sha256) = alibi_protocol::upload::measure(File::open(&path)?)?;
            let opened = open(&path, id, &reporter).and_then(|(mut parcel, reply)| {
                parcel.check()?;
                held.is_from_editor_of(&reply.story, sha256).then_some(()).ok_or(Unopened::Forged)
            });
            match opened {
                Ok(()) => partial.sync_all().and_then(|()| fs::rename(path, kept)),
                Err(_) => fs::remove_file(path),
            }
            .map(|()| opened)
        };
        Ok(spawn_blocking(keep).await??)
    }

    fn posted(&self) -> Result<Posted, BadInput> {
        let path = self.folder.join(BUREAUS);
        if path.exists() { read(&path) } else { Ok(Posted::default()) }
    }

    fn path_of(&self, id: ItemId) -> PathBuf {
        self.folder.join(format!("{id}{SEALED}"))
    }
}

fn open(path: &Path, id: ItemId, reporter: &Reporter) -> Result<(Parcel<File>, Reply), Unopened> {
    let parcel = Parcel::open(File::open(path)?, &reporter.identity)?;
    let (heading, contents) = (parcel.cover().as_reply(id, &reporter.network)?, &parcel.cover().contents);
    let reply = Reply {
        id,
        item: heading.item,
        story: contents.statement.story.clone(),
        editor: heading.editor.name.clone(),
        written_ms: contents.written_ms,
        message: contents.message.clone(),
        files: contents.files().to_vec(),
    };
    Ok((parcel, reply))
}
