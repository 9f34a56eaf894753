//! Fetching all of an editor's items.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{PublicKey, files};
use alibi_protocol::mail::custody::Custody;
use alibi_protocol::mail::{ItemId, Kind, Label, Shelf};
use alibi_records::roster::Role;
use alibi_verify::Certificate;
use anyhow::{Context, anyhow};
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, timeout};

use crate::bureau::Bureau;
use crate::certify::Certifier;
use crate::desk::{Connection, newsroom};
use crate::folder::Folder;
use crate::memory::{self, Memory};
use crate::mending::Mender;
use crate::settled::{self, Settled};
use crate::spare::former_holdings;
use crate::take::{Copies, Stored, Taken, Taker};
use crate::under_way::{Left, UnderWay};
use crate::{Absence, Absent, AtRisk, Desk, Facts, Holdings, Item, Risk, Stranded, missing};

/// A short item is nearly all waiting, since the log asks the directory about each call. Each holds a few files open.
const ITEMS_AT_ONCE: usize = 56;
/// Items are fetched without the log after this long. The next fetch reads on from where this one came to.
const LOG_TIME: Duration = Duration::from_secs(20);
const FOR_OTHERS: &str = "it is sealed only to other keys. Ask an earlier editor of its story, or whoever has her spare, to \
                          run `alibi desk hand-over`. If its sender still has it, her outbox hands it over when it next runs";

#[derive(Debug, Default)]
pub struct Report {
    /// The items of hers that are now in the folder, the oldest first.
    pub items: Vec<Fetched>,
    pub unfetched: Vec<Unfetched>,
    pub absent: Vec<Absent>,
    pub at_risk: Vec<AtRisk>,
    /// The items whose certificates fail, until she dismisses them.
    pub flawed: Vec<ItemId>,
    /// How many items are sealed only to others. They are among the unfetched until she dismisses them.
    pub for_others: usize,
    /// What would let senders drop their copies, if only her key opens a story's items.
    pub lone_key: Option<String>,
    pub stranded: Stranded,
    /// Why there may be more to know or do, such as a bureau that did not answer.
    pub troubles: Vec<anyhow::Error>,
}

#[derive(Debug, Clone, Serialize)]
pub struct Fetched {
    #[serde(flatten)]
    pub item: Item,
    #[serde(skip)]
    pub folder: PathBuf,
    pub is_new: bool,
    /// Whether this fetch has changed the facts of an item that she had.
    pub is_changed: bool,
    /// `None` if it has no certificate that holds.
    pub facts: Option<Facts>,
    /// Why the certificate that it has does not hold.
    pub flaw: Option<String>,
}

impl Fetched {
    pub(crate) fn new(item: Item, folder: Folder, is_new: bool, facts: Option<anyhow::Result<Facts>>) -> Self {
        let flaw = facts.as_ref().and_then(|facts| facts.as_ref().err()).map(|why| format!("{why:#}"));
        Self { item, folder: folder.path, is_new, is_changed: false, facts: facts.and_then(Result::ok), flaw }
    }
}

#[derive(Debug)]
pub struct Unfetched {
    pub id: ItemId,
    pub why: anyhow::Error,
}

impl Report {
    fn note_mended(&mut self, id: ItemId, mended: anyhow::Result<Option<AtRisk>>) {
        match mended {
            Ok(at_risk) => self.at_risk.extend(at_risk),
            Err(why) => self.troubles.push(why.context(format!("{id} may lack a second key"))),
        }
    }

    /// A [last copy](Risk::LastCopy) is a trouble when it is first found. No later fetch could do more about it.
    pub fn is_whole(&self) -> bool {
        self.unfetched.is_empty()
            && self.troubles.is_empty()
            && self.flawed.is_empty()
            && self.at_risk.iter().all(|it| it.risk == Risk::LastCopy)
            && self.absent.iter().all(|it| it.absence != Absence::Missing)
    }
}

impl Desk {
    /// Writes each item of her stories as `out/ID/`, unless that is there or she has removed it, and tells of each that is new.
    ///
    /// Only then, with the item on her disk, does its bureau get the word without which its sender keeps her copy.
    /// Fetches may run side by side, and wait for each other only briefly, over the same item in the same folder.
    pub async fn fetch(&self, out: &Path, tell: impl FnMut(&Fetched)) -> anyhow::Result<Report> {
        self.fetch_beside(None, &mut Settled::default(), out, tell).await
    }

    /// Its report leaves out the items that are `settled`.
    pub(crate) async fn fetch_beside(
        &self,
        under_way: Option<UnderWay>,
        settled: &mut Settled,
        out: &Path,
        tell: impl FnMut(&Fetched),
    ) -> anyhow::Result<Report> {
        alibi_parcel::make_folder(out).map_err(|why| files::blame(out, why))?;
        let connection = self.connect(Vec::new()).await?;
        // That may have given her file a new key of the log's.
        self.reopened()?.fetch_over(connection, under_way, settled, out, tell).await
    }

    async fn fetch_over(
        &self,
        mut connection: Connection,
        under_way: Option<UnderWay>,
        settled: &mut Settled,
        out: &Path,
        mut tell: impl FnMut(&Fetched),
    ) -> anyhow::Result<Report> {
        let mut report = Report::default();
        let spare = self.count_spare(&mut connection).await.context("your spare does not count yet");
        let spare = spare.map_err(|why| report.troubles.push(why)).unwrap_or_default();
        let Connection { shards, newsroom: known, bureaus } = &connection;
        let Role::Editor { stories, .. } = &known.editor.role else {
            anyhow::bail!(
                "this is a spare, which reads no item; `alibi desk hand-over` lets a story's editors open them"
            )
        };
        if known.editor.is_unsigned_editor() {
            report
                .troubles
                .push(anyhow!("nothing is sealed to this key until the operator has run `alibi admin sign-editors`"));
        }
        let turn = self.turn(memory::LOCK).await?;
        let mut memory = Memory::of_or_anew(self, &mut report.troubles)?;
        let read = timeout(LOG_TIME, memory.read_on(shards, stories.as_deref()));
        let (read, learned) = tokio::join!(read, self.learn_disowned(shards));
        report.troubles.extend(learned.context("cannot learn which anchors are disowned").err());
        let read = read.unwrap_or_else(|_| Err(anyhow!("it was not read to its end within {} s", LOG_TIME.as_secs())));
        report.troubles.extend(read.context("the log has not shown whether items are missing").err());
        report.troubles.extend(memory.save(self).err());
        drop(turn);
        if settled.begin(&self.network) {
            report.troubles.extend(self.mend_records().await.err());
        }
        // A record that cannot be read is made again below, or its item is named.
        let (had, _) = self.items()?;
        let expected = Vec::from_iter(BTreeSet::from_iter(memory.delivered.keys().chain(had.keys()).copied()));
        let stock = &Holdings::list(bureaus, stories.as_deref(), &expected).await;
        let listed_at = Instant::now();
        report.troubles.extend(stock.troubles());

        let (taker, mender) = (&Taker::new(self, shards, out, under_way), &Mender::new(self, shards, spare));
        let mut wanted = Vec::from_iter(stock.ids().map(|id| (id, stock.copies(id, &self.identity.public()))));
        // An item that has left the stores may still lack its certificate.
        let only_here = self.ids()?.into_iter().filter(|id| !stock.has(*id) && taker.has(*id));
        wanted.extend(only_here.map(|id| (id, Copies::new())));
        let mut unmended = BTreeMap::from_iter(had.iter().filter(|(id, _)| !taker.lacks(**id)));
        wanted.retain(|(id, copies)| {
            let is_confirmed =
                |shelf| copies.is_empty() || stock.listed.iter().all(|at| stock.has_word(at, *id, shelf));
            !settled.get(*id, out, &memory).is_some_and(is_confirmed)
        });
        wanted
            .iter_mut()
            .for_each(|(_, copies)| copies.retain(|it| !it.keys.is_empty() || !memory.others.contains(&it.held.file)));
        wanted.sort_by_cached_key(|(id, copies)| (!taker.lacks(*id), copies.first().map(|it| it.held.size)));
        let certifier = &Certifier::new(shards, &self.network, &memory, listed_at);
        let first_new = wanted.iter().find(|(id, copies)| !copies.is_empty() && taker.lacks(*id)).map(|(id, _)| *id);
        let takes = wanted.into_iter().map(|(id, copies)| async move {
            let taken = tokio::select! {
                biased;
                taken = taker.take(id, &copies) => taken,
                never = certifier.prepare(id).then(|()| pending()), if first_new == Some(id) => never,
            };
            let (taken, folder) = (taken.ok_or(id)?, Folder::new(self, out, id));
            let before = folder.certificate();
            let certify = async {
                if !taker.has(id) {
                    return (Ok(None), None);
                }
                match taker.turn(id).await {
                    Ok(_turn) => (certifier.certify(&folder).await, settled::stamp(&folder.path)),
                    Err(why) => (Err(why), None),
                }
            };
            let mend = async {
                let Ok(Taken::Hers { item, is_new, .. }) = &taken else { return Ok(None) };
                mender.mend(item, *is_new, stock).await
            };
            let (confirmed, mended, (word, stamp)) =
                tokio::join!(stock.confirm(&taken, &copies, bureaus), mend, certify);
            Ok::<_, ItemId>((id, confirmed, mended, before, word, stamp, taken, folder))
        });
        let mut takes = stream::iter(Vec::from_iter(takes)).buffer_unordered(ITEMS_AT_ONCE);
        let (mut others, mut left) = (Vec::new(), Vec::new());
        while let Some(outcome) = takes.next().await {
            let outcome = outcome.map_err(|id| left.push(id));
            let Ok((id, confirmed, mended, before, word, stamp, taken, folder)) = outcome else { continue };
            if stock.has(id) {
                unmended.remove(&id);
            }
            report.note_mended(id, mended);
            if let (Ok(Some(word)), Some(stamp), Ok(Taken::Hers { fetched: Some(shelf), .. })) = (&word, stamp, &taken)
                && word.is_final()
            {
                settled.add(id, word, *shelf, stamp);
            }
            if !taker.has(id) && self.is_removed(id) {
                continue;
            }
            report.troubles.extend(
                confirmed.with_context(|| format!("the sender of {id} is not yet told that you have it")).err(),
            );
            let word = word.with_context(|| format!("the certificate of {id} is left to the next fetch"));
            let word = word.map_err(|why| report.troubles.push(why)).unwrap_or_else(|()| folder.word());
            match taken {
                Ok(Taken::Hers { item, is_new, .. }) => {
                    let attempts = |it: Certificate| Some(folder.check(&it).ok()?.word.attempts);
                    let is_changed = !is_new
                        && before != folder.certificate()
                        && before.and_then(attempts) != word.as_ref().map(|word| word.attempts);
                    let facts = word.map(|word| folder.facts(&word));
                    let fetched = Fetched { is_changed, ..Fetched::new(item, folder, is_new, facts) };
                    is_new.then(|| tell(&fetched));
                    report.items.push(fetched);
                }
                Ok(Taken::Others(files)) => {
                    others.extend(files);
                    report.unfetched.push(Unfetched { id, why: anyhow!(FOR_OTHERS) });
                    report.for_others += 1;
                }
                Err(why) => report.unfetched.push(Unfetched { id, why }),
            }
        }
        drop(takes);
        let (former, _) = former_holdings(&connection, had.values()).await;
        report.troubles.extend(former.iter().flat_map(Holdings::troubles));
        let mends = unmended.into_iter().filter_map(|(id, item)| {
            let holdings = [stock].into_iter().chain(&former).find(|it| it.has(*id))?;
            Some(async move { (*id, mender.mend(item, false, holdings).await) })
        });
        let mut mends = stream::iter(Vec::from_iter(mends)).buffer_unordered(ITEMS_AT_ONCE);
        while let Some((id, mended)) = mends.next().await {
            report.note_mended(id, mended);
        }
        // A sign counts only for an item that she has.
        let learned = self.learn_signs(stock, shards).await;
        report.troubles.extend(learned.context("cannot learn which items other editors have answered").err());
        report.troubles.extend((!left.is_empty()).then(|| Left(left).into()));
        report.items.sort_by_key(|fetched| (fetched.item.written_ms, fetched.item.id));

        report.flawed = report.items.iter().filter(|it| it.flaw.is_some()).map(|it| it.item.id).collect();
        let present = had.values().filter(|item| known.editor.edits(&item.story));
        missing::find(stock, present, taker, &mut memory, &mut report).await;
        report.at_risk.sort_by_key(|it| it.id);
        let noted = memory.note(self, &report, others).await;
        report.troubles.extend(noted.err());
        report.unfetched.retain(|it| !memory.dismissed.contains(&it.id));
        report.absent.retain(|it| !memory.dismissed.contains(&it.id));
        report.at_risk.retain(|it| !memory.dismissed.contains(&it.id));
        report.flawed.retain(|id| !memory.dismissed.contains(id));
        let renewed = async {
            let _turn = self.turn("replies.lock").await?;
            self.renew_replies(out, &connection, &stock.silent.keys().cloned().collect(), &mut report).await
        }
        .await;
        report.troubles.extend(renewed.context("the bureaus may lack replies of yours").err());
        report.lone_key = self.lone_key_note(known).map_err(|why| report.troubles.push(why)).unwrap_or_default();
        if !report.absent.is_empty() {
            let senders = BTreeSet::from_iter(report.absent.iter().map(|it| it.sender_key));
            let names = newsroom(shards, senders.into_iter().collect()).await.context("cannot name the senders");
            let names = names.map(|it| it.reporters).map_err(|why| report.troubles.push(why)).unwrap_or_default();
            report.absent.iter_mut().for_each(|it| it.sender = names.get(&it.sender_key).cloned());
        }
        Ok(report)
    }
}

impl Holdings {
    fn copies(&self, id: ItemId, own: &PublicKey) -> Copies {
        let copy = |(bureau, Custody { parcel, listed }): (&Arc<Bureau>, Custody)| {
            let keys = listed.iter().filter(|key| parcel.is_opened_by(&key.label, own)).copied().collect();
            Stored { bureau: bureau.clone(), held: parcel, keys }
        };
        self.parcels(id).map(copy).collect()
    }

    fn has_word(&self, bureau: &str, id: ItemId, shelf: Shelf) -> bool {
        let mut held = self.of(id).iter().filter(|filed| filed.bureau.name == bureau).flat_map(|filed| &filed.held);
        held.any(|it| it.label == Label { kind: Kind::Fetched, id, shelf })
    }

    /// Leaves her word at every bureau that lacks it, since its sender may no longer be able to ask the item's own.
    ///
    /// Only one that has the item must take it now. The next fetch tries the others again.
    async fn confirm(&self, taken: &anyhow::Result<Taken>, copies: &Copies, all: &[Arc<Bureau>]) -> anyhow::Result<()> {
        let Ok(Taken::Hers { item, fetched: Some(shelf), .. }) = taken else { return Ok(()) };
        let label = Label { kind: Kind::Fetched, id: item.id, shelf: *shelf };
        let lacks =
            |bureau: &&Arc<Bureau>| self.listed.contains(&bureau.name) && !self.has_word(&bureau.name, item.id, *shelf);
        let puts = all.iter().filter(|_| !copies.is_empty()).filter(lacks).map(async |bureau| {
            let put = bureau.put(&item.story, label, None).await;
            if copies.iter().any(|it| it.bureau.name == bureau.name) { put } else { Ok(()) }
        });
        join_all(puts).await.into_iter().collect()
    }
}
