//! Giving a running shard the segments that it lacks, from a backup or an old disk.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Hash;
use alibi_directory::retention::Ledger;
use alibi_records::receipts::Day;
use alibi_records::witness::Held;
use alibi_replica::{Group, Machine, Unavailable};
use alibi_rpc::{Call, Node};
use alibi_stores::Store;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::archiving::refilling::{GetWanted, refill};
use crate::calls::Reply;
use crate::keeping::bring;
use crate::machine::{Adopting, Adoption, Command, Log, Outcome, Staging, Whence};
use crate::reading::Reading;
use crate::released::Orders;
use crate::store::{Archive, Found, Likeness, Limits, Segment, Source};

const CALL_TIME: Duration = Duration::from_secs(120);

/// To the leader: how much has the shard of this segment, whose tiles have these roots?
#[derive(Serialize, Deserialize)]
pub(crate) struct Compare(pub Segment, pub Vec<Hash>);

impl Call for Compare {
    const NAME: &'static str = "log.compare";
    const MAX_REQUEST: usize = alibi_replica::MAX_COMMAND;
    const MAX_REPLY: usize = 1 << 20;
    type Reply = Reply<(Vec<Likeness>, Staging)>;
}

/// The same: one step of an adoption. The reply says whether it was carried out.
#[derive(Serialize, Deserialize)]
struct Bring(Adopting);

impl Call for Bring {
    const NAME: &'static str = "log.bring";
    const MAX_REQUEST: usize = alibi_replica::MAX_COMMAND;
    type Reply = Result<bool, Unavailable>;
}

#[derive(Debug, Default)]
pub struct Salvaged {
    pub receipts: u64,
    /// The day of each segment that could not be read.
    pub unread: BTreeSet<Day>,
    /// The same for each that the archive has lost, and that the copy has a part of but could not replace.
    pub unmended: BTreeSet<Day>,
    /// Whether the copy's last commands may be missing.
    pub is_torn: bool,
}

impl Salvaged {
    /// Whether the shard now has all that the copy had, where it can be read.
    pub fn is_whole(&self) -> bool {
        self.shortfall(0).next().is_none()
    }

    /// Why not, in words that follow the copy's name.
    pub fn shortfall(&self, shard: u16) -> impl Iterator<Item = String> {
        let named = |days: &BTreeSet<Day>| {
            (!days.is_empty())
                .then(|| format!("{} in log-{shard}", Vec::from_iter(days.iter().map(Day::to_string)).join(", ")))
        };
        let unread = named(&self.unread).map(|days| format!("is damaged, and may have more of {days}"));
        let unmended = named(&self.unmended).map(|days| {
            format!(
                "could not replace what the archive has lost of {days}, so that still cannot be read: try a later copy"
            )
        });
        let torn =
            self.is_torn.then(|| format!("has a torn or damaged entry, and may have had more of log-{shard} after it"));
        [unread, unmended, torn].into_iter().flatten()
    }
}

pub(crate) fn serve(node: &Node, log: &Arc<Reading>) {
    let it = log.clone();
    node.serve(log.may_salvage(), move |_, Compare(segment, tiles)| {
        let log = it.clone();
        async move {
            let (size, staging) = log.replica.read(|state| (state.tree().size, state.next_staging())).await?;
            log.with_view(size, move |view| Ok((view.likenesses(&segment, &tiles)?, staging))).await
        }
    });
    let it = log.clone();
    node.serve(log.may_salvage(), move |_, Bring(adopting)| {
        let log = it.clone();
        async move {
            log.in_service()?;
            Ok(matches!(log.replica.propose(&Command::Adopt(adopting)).await?, Outcome::Done))
        }
    });
}

/// What a backup or an old disk has of one shard.
pub struct Remains {
    copy: Log,
    archive: Option<Arc<Archive>>,
}

impl Remains {
    /// `archive` is where a backup has its store. `released` is what earlier releases left in the operator's folder.
    pub async fn read(
        mut source: alibi_replica::Source,
        archive: Option<&Path>,
        shard: u16,
        released: Orders,
    ) -> anyhow::Result<Self> {
        let archive = archive.map(Store::in_folder).transpose()?.map(|store| Archive::new(vec![store]).into());
        // Whatever those would delete is left out by the ledger, if they ever took effect.
        source.omit::<Log>(&Held::default(), |command, _| matches!(command, Command::Prune { .. }));
        let replay = move || {
            let mut copy: Log = source.replay(&Limits::FORMAT_1)?;
            copy.released_deletions(&released, shard).into_iter().try_for_each(|it| copy.apply(it).map(drop))?;
            io::Result::Ok(copy)
        };
        Ok(Self { copy: spawn_blocking(replay).await??, archive })
    }

    /// It may be the last copy of some entries.
    pub fn ledger(&self) -> &Ledger {
        self.copy.ledger()
    }

    fn on_disk(&self) -> impl Iterator<Item = Found> {
        self.copy.on_disk().map(|segment| Found { files: self.copy.source(), segment: segment.clone() })
    }

    /// Whether its files may have a receipt that this ledger has pruned.
    pub(crate) fn has_pruned(&self, ledger: &Ledger, shard: u16) -> bool {
        self.on_disk().any(|found| found.cover(ledger, shard).is_some())
    }

    /// Whether they may have one that a release up to 0.8 saved, and that is not pruned.
    pub(crate) fn has_unstamped(&self, ledger: &Ledger, shard: u16) -> bool {
        self.on_disk().any(|it| it.segment.stamp.time == 0 && it.cover(ledger, shard).is_none_or(|it| !it.is_total()))
    }

    /// Nothing is brought of which the ledger has pruned every receipt.
    pub async fn salvage(mut self, (number, shard): (u16, Group), ledger: Ledger) -> anyhow::Result<Salvaged> {
        let runtime = Handle::current();
        spawn_blocking(move || {
            let compare = |call| Ok(runtime.block_on(shard.call(&call, CALL_TIME))??);
            let order = |adopting| Ok(runtime.block_on(shard.call(&Bring(adopting), CALL_TIME))?);
            let put = |chunk| Ok(runtime.block_on(shard.call(&chunk, CALL_TIME))?);
            let (mut refilled, mut unmended) = (0, BTreeSet::new());
            for wanted in runtime.block_on(shard.call(&GetWanted, CALL_TIME))? {
                let is_back = refill((&mut self.copy, self.archive.as_ref()), &wanted, put)?;
                let Some(lost) = wanted.0.contents.segment() else { continue };
                let is_here = |it: &&Segment| self.archive.is_some() || !self.copy.source().is_away(&it.runs_file());
                match is_back {
                    true => refilled += lost.receipts,
                    false => unmended.extend(
                        self.copy.segments().iter().filter(is_here).any(|it| it.is_kin_of(lost)).then_some(lost.day),
                    ),
                }
            }
            let given = give(&self.copy, self.archive, (number, &ledger), compare, order)?;
            Ok(Salvaged { receipts: given.receipts + refilled, unmended, ..given })
        })
        .await?
    }
}

pub(crate) fn give(
    copy: &Log,
    archive: Option<Arc<Archive>>,
    (shard, ledger): (u16, &Ledger),
    compare: impl Fn(Compare) -> anyhow::Result<(Vec<Likeness>, Staging)>,
    order: impl Fn(Adopting) -> anyhow::Result<bool>,
) -> anyhow::Result<Salvaged> {
    let (files, mut salvaged) = (Source { archive: archive.clone(), ..copy.source() }, Salvaged::default());
    let mut view = copy.view(Arc::default()).with_archive(archive, Arc::default());
    // What a disk had dropped is in the stores, where the leader finds it.
    let is_here = |it: &&Segment| it.pruned.is_none() && (files.archive.is_some() || !files.is_away(&it.runs_file()));
    for segment in copy.segments().iter().filter(is_here) {
        let found = Found { files: files.clone(), segment: segment.clone() };
        let mut give_one = || {
            if found.cover(ledger, shard).map(|cover| found.is_pruned(&cover)).transpose()? == Some(true) {
                return Ok(0);
            }
            let mut tiles = view.whole_tiles(segment).map_err(io::Error::from)?;
            if segment.leaves.end < segment.end() {
                tiles.push(crate::store::tile_root(found.tile(segment.whole_tiles())?));
            }
            let (likenesses, staging) = compare(Compare(segment.clone(), tiles))?;
            let shared = found.shared(&likenesses)?;
            if shared == segment.records() {
                return Ok(0);
            }
            let ((tiles, totals), attempts) = (found.read_from(shared)?, found.attempts()?);
            let (receipts, whence) = (totals.receipts(), Whence::Staged(staging));
            bring(&found, staging, Adoption { segment: segment.clone(), tiles, totals, attempts, whence }, &order)?;
            anyhow::Ok(receipts)
        };
        match give_one() {
            Ok(receipts) => salvaged.receipts += receipts,
            Err(why) if why.is::<io::Error>() => _ = salvaged.unread.insert(segment.day),
            Err(why) => return Err(why),
        }
    }
    Ok(salvaged)
}
