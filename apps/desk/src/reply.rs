//! Answering an item's sender, and keeping the answer where she asks for it.
//!
//! That is where it was confirmed, at the bureau from which her item was fetched, and at any to which she has moved it.
//! Once one has left the network, or has no inbox, nothing says which others she can reach, so it is at all.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use alibi_base::{BadInput, Hash};
use alibi_parcel::{Cover, Draft, FILES, Heading, ReplyHeading, Sources, pack_without};
use alibi_protocol::mail::{Failure, ItemId, Kind, Label};
use alibi_records::receipts::{Day, story_key};
use anyhow::{Context, anyhow, ensure};
use futures_util::future::join_all;
use serde::Serialize;
use tokio::task::spawn_blocking;

use crate::bureau::Bureau;
use crate::desk::{Connection, Record, newsroom};
use crate::kept::{Kept, PARCEL, REPLIES, Sealed, Words};
use crate::{Desk, Item, Report, Unreached};

const REMOVED: &str = "a bureau has removed the reply on purpose";

/// A reply that is in a majority of a bureau's stores.
#[derive(Debug, Clone, Serialize)]
pub struct Replied {
    pub id: ItemId,
    pub bureau: String,
    /// The item to whose sender it goes.
    pub item: Item,
    /// Whether an earlier try was already known to be stored.
    pub had_arrived: bool,
}

impl Desk {
    /// Seals a reply to the sender of the fetched item whose id starts so. It waits at that item's bureau, or at the one named.
    ///
    /// Until [`Self::note_told`], the same words and files go as the same reply, so she gets them once.
    pub async fn reply(&self, typed: &str, sources: Sources, bureau: Option<&str>) -> anyhow::Result<Replied> {
        let id = ItemId::pick(typed, self.ids()?, "that you have fetched")?;
        self.send(id, false, sources, bureau).await
    }

    /// The same for a letter to this item's sender, on its story, that answers nothing.
    pub async fn write_first(&self, id: ItemId, sources: Sources, bureau: Option<&str>) -> anyhow::Result<Replied> {
        self.send(id, true, sources, bureau).await
    }

    async fn send(
        &self,
        id: ItemId,
        is_first: bool,
        sources: Sources,
        bureau: Option<&str>,
    ) -> anyhow::Result<Replied> {
        let Record { item, mailbox, .. } = self.record(id).context(
            "its record is damaged; `alibi desk fetch` makes it again if a bureau has the item. Otherwise answer \
             another item of hers",
        )?;
        let Connection { newsroom, bureaus, .. } = self.connect(vec![item.sender_key]).await?;
        ensure!(newsroom.editor.edits(&item.story), "this key no longer has the story {:?}", item.story);
        ensure!(
            newsroom.reporters.contains_key(&item.sender_key),
            "the key that sent this item has been revoked, and can fetch no reply; if she has joined again, answer an item \
             that she has sent since"
        );
        let editor =
            newsroom.editor.card(&item.story).context("the operator must first run `alibi admin sign-editors`")?;
        if let Some(name) = bureau.filter(|name| !newsroom.bureaus.contains_key(*name)) {
            let known = Vec::from_iter(newsroom.bureaus.into_keys()).join(", ");
            return Err(BadInput(format!("there is no bureau {name:?}; --bureau takes: {known}")).into());
        }

        let (desk, story, recipients) = (self.clone(), item.story.clone(), vec![item.sender_key]);
        let spares = self.spares(&newsroom)?;
        let (meant_for, successions) = (bureau.unwrap_or(&item.bureau).to_owned(), newsroom.successions);
        let seal = move || {
            let draft = Draft::begin_in(&desk.data.join(REPLIES)).with_context(|| desk.data.display().to_string())?;
            let mut parcel = File::create_new(draft.path().join(PARCEL))?;
            let contents = pack_without(spares, sources, &story, &desk.identity, &parcel)?;
            let seed = desk.identity.seed();
            let hash = match is_first {
                // Her latest item may be another by the next try.
                true => Hash::of("alibi letter's words 1", &(seed, &recipients, story_key(&story), &contents.listed)),
                false => Hash::of("alibi reply's words 1", &(seed, id, &contents.listed)),
            };
            let files = contents.files().iter().map(|file| (file.path[FILES.len() + 1..].to_owned(), file.size));
            let words = Words { message: contents.message.clone(), files: files.collect() };
            let label = Label { kind: Kind::Reply, id: contents.id(), shelf: mailbox };
            let heading =
                Heading::Reply(ReplyHeading { item: if is_first { ReplyHeading::NO_ITEM } else { id }, editor });
            let cover = Cover { contents, recipients, heading, successions };
            parcel.write_all(&cover.seal(&desk.identity)?)?;
            drop(parcel);
            let kept = Kept::keep(&desk, draft, Sealed { label, item: id, bureau: meant_for, is_first, words, hash })?;
            kept.parcel().map(|parcel| (kept, parcel))
        };
        let ((kept, parcel), mut stored_at, mut failure) = (spawn_blocking(seal).await??, None, None);
        let had_arrived = kept.was_stored();
        let due = match bureaus.iter().find(|it| Some(&*it.name) == bureau) {
            Some(named) => vec![named],
            None => due_at(self.last_bureaus()?.get(&id).into_iter().flatten().chain([&item.bureau]), &bureaus).await,
        };
        for bureau in due {
            match bureau.put(&item.story, kept.label(), Some(&parcel)).await {
                Ok(()) => _ = stored_at.get_or_insert(bureau.name.clone()),
                Err(why) if why.downcast_ref() == Some(&Unreached::Inbox(Failure::NoInbox)) => {}
                Err(why) if is_removal(&why) => {
                    kept.note_removed(&bureau.name)?;
                    return Err(why.context("your earlier try had arrived; if you send the same again, it is a new reply"));
                }
                Err(why) => {
                    failure = Some(why.context(format!(
                        "the reply may have arrived, and if you send the same again she gets it once. The bureau {} has not \
                         said that it has the reply",
                        bureau.name
                    )))
                }
            }
        }
        if let Some(why) = failure {
            return Err(why);
        }
        let bureau = stored_at.ok_or(Failure::NoInbox).context("the reply was not sent")?;
        kept.note_confirmed(&bureau).context("the reply is stored, but your folder cannot note that")?;
        for at in bureaus.iter().filter(|it| !is_first && it.name == bureau) {
            self.leave_signs(vec![&item], at).await;
        }
        Ok(Replied { id: kept.label().id, bureau, item, had_arrived })
    }

    /// The editor has seen that these replies are stored, so from now on the same words make another.
    pub fn note_told(&self, replies: &[ItemId]) -> anyhow::Result<()> {
        replies.iter().filter_map(|id| Kept::of(self, *id).ok()).try_for_each(|kept| kept.end_tries())
    }

    /// Accounts for each recent reply: it is where its reader asks, or is stored there again, or the report says why not.
    pub(crate) async fn renew_replies(
        &self,
        out: &Path,
        connection: &Connection,
        silent: &BTreeSet<String>,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let mut replies = self.recent_replies(out, &mut report.troubles)?;
        if replies.is_empty() {
            return Ok(());
        }
        let readers = BTreeSet::from_iter(replies.iter().map(|(_, item)| item.sender_key));
        let known = newsroom(&connection.shards, readers.into_iter().collect()).await?;
        for (_, item) in replies.extract_if(.., |(_, item)| !known.reporters.contains_key(&item.sender_key)) {
            report.stranded.insert(item.id, "its sender's key has been revoked");
        }
        if !join_all(connection.bureaus.iter().map(|it| it.has_no_inbox())).await.contains(&false) {
            let stored = replies.iter().filter(|(kept, _)| kept.was_stored());
            report.stranded.extend(stored.map(|(_, item)| (item.id, "no bureau has an inbox")));
        }
        let ids = BTreeSet::from_iter(replies.iter().flat_map(|(kept, item)| [kept.label().id, item.id]));
        let (ids, last_bureaus) = (Vec::from_iter(ids), self.last_bureaus()?);
        for bureau in connection.bureaus.iter().filter(|bureau| !silent.contains(&bureau.name)) {
            let may_lack = || format!("{} may lack replies of yours", bureau.name);
            let held = match bureau.list_items(&ids).await {
                Ok(held) => BTreeSet::from_iter(held.iter().map(|held| held.label)),
                Err(why) => {
                    report.troubles.extend((why != Failure::NoInbox.into()).then(|| anyhow!(why).context(may_lack())));
                    continue;
                }
            };
            let items = BTreeSet::from_iter(held.iter().filter(|it| it.kind == Kind::Item).map(|it| it.id));
            for (kept, item) in &replies {
                let confirmed_at = kept.confirmed_at();
                let names =
                    confirmed_at.iter().chain(last_bureaus.get(&item.id).into_iter().flatten()).chain([&item.bureau]);
                let is_due = items.contains(&item.id)
                    || due_at(names, &connection.bureaus).await.iter().any(|it| it.name == bureau.name);
                let renewed = if held.contains(&kept.label()) {
                    kept.note_stored()
                } else if !is_due || !kept.was_stored() {
                    Ok(())
                } else if kept.is_removed() {
                    report.stranded.insert(item.id, REMOVED);
                    Ok(())
                } else if known.editor.edits(&item.story) {
                    match async { bureau.put(&item.story, kept.label(), Some(&kept.parcel()?)).await }.await {
                        Err(why) if is_removal(&why) => {
                            report.stranded.insert(item.id, REMOVED);
                            kept.note_removed(&bureau.name)
                        }
                        stored => stored,
                    }
                } else {
                    report.stranded.insert(item.id, "its bureau lacks the reply, and you no longer have the story");
                    Ok(())
                };
                report.troubles.extend(renewed.with_context(may_lack).err());
            }
            let unsigned = replies.iter().filter(|(kept, item)| {
                items.contains(&item.id)
                    && !held.contains(&Label::answered(item.id, &self.identity.public()))
                    && kept.answers().is_some()
                    && kept.was_stored()
            });
            let unsigned = BTreeMap::from_iter(unsigned.map(|(_, item)| (item.id, item)));
            self.leave_signs(unsigned.into_values().collect(), bureau).await;
        }
        Ok(())
    }

    /// Each with the item that it answers. Her copies of older ones are dropped.
    fn recent_replies(&self, out: &Path, troubles: &mut Vec<anyhow::Error>) -> anyhow::Result<Vec<(Kept, Item)>> {
        let told = self.disowned().ok().flatten().and_then(|list| list.as_of.parse().ok());
        let recent = |kept: anyhow::Result<Kept>| {
            let kept = match told {
                Some(by_directory) => kept?.unless_old([by_directory, Day::of(SystemTime::now())])?,
                None => Some(kept?),
            };
            let Some(kept) = kept else { return Ok(None) };
            let item = kept.item().and_then(|id| self.item(id, out));
            Ok(Some((kept, item.context("the record of an answered item is damaged")?)))
        };
        Ok(Kept::all(self)?
            .into_iter()
            .filter_map(|kept| recent(kept).map_err(|why| troubles.push(why)).ok()?)
            .collect())
    }
}

/// For each item, why its sender cannot fetch a recent reply to it, if she has not yet.
pub type Stranded = BTreeMap<ItemId, &'static str>;

fn is_removal(why: &anyhow::Error) -> bool {
    why.downcast_ref() == Some(&Failure::Removed)
}

/// The bureaus that are named, or all if one of those has left or has no inbox.
async fn due_at<'a>(names: impl IntoIterator<Item = &String>, bureaus: &'a [Arc<Bureau>]) -> Vec<&'a Arc<Bureau>> {
    let mut named = Vec::new();
    for name in BTreeSet::from_iter(names) {
        match bureaus.iter().find(|bureau| bureau.name == *name) {
            Some(bureau) if !bureau.has_no_inbox().await => named.push(bureau),
            _ => return bureaus.iter().collect(),
        }
    }
    named
}
