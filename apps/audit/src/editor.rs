//! Reading the log as an editor does.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use alibi_base::Identity;
use alibi_directory::calls::GetDisowned;
use alibi_log::calls::{AskScope, Losses};
use alibi_log::{Filter, Pinned, Shards, is_archived};
use alibi_proof::Verdict;
use alibi_records::receipts::{Body, Circuit, Claim, ClaimId, Day, Permit, SessionId, Verifier};
use alibi_records::{Disowned, Network};
use alibi_verify::{Fault, Question, Report, Tally};
use anyhow::Context;
use rayon::prelude::*;
use serde::Serialize;

use crate::pages::{Ahead, Pages};
use crate::{Batch, Entry, Loans, Memory};

/// How many pages are fetched and checked ahead of the one in hand: in all, which bounds memory, and of one shard.
const PAGES_AHEAD: usize = 16;
const PAGES_AHEAD_A_SHARD: usize = 2;
/// Items are shown this many at a time, which bounds the memory that their lines take.
const ITEMS_AT_ONCE: usize = 4096;
const SESSIONS_A_READ: usize = 50_000;
/// As long as each read of the log waits for it.
const DIRECTORY_PATIENCE: Duration = Duration::from_secs(120);

/// An enrolled editor's line to the log, or a client's to its own receipts.
pub struct Editor {
    shards: Shards,
    verifier: Arc<Verifier>,
    disowned: Disowned,
    first_reading: Option<Loans>,
}

/// One moment of the log, and what of it this key is given.
pub struct Reading {
    pinned: Vec<Pinned>,
    asked: Filter,
    /// What was asked for, less what this key may not read.
    pub scope: Filter,
    /// Only an editor gets one.
    pub permit: Option<Permit>,
}

/// A receipt, an opening or a closing count that a read has not met before.
#[derive(Clone, Copy)]
pub struct Item<'a> {
    batch: &'a Batch,
    position: usize,
    /// `None` for an opening or a closing count.
    pub receipt: Option<(&'a Claim, Verdict)>,
    /// Whether an anchor that the operator has disowned timed it.
    pub is_disowned: bool,
}

impl Item<'_> {
    pub fn entry(&self) -> &Entry {
        &self.batch.entries()[self.position]
    }

    /// Each item's whole export as JSON, with no line end. That costs many times the recheck, so it uses every core.
    pub fn lines(items: &[Self]) -> io::Result<Vec<Vec<u8>>> {
        items.par_iter().map(|item| Ok(serde_json::to_vec(&item.batch.line(item.position, item.receipt))?)).collect()
    }

    /// Writes the lines of those items that are receipts, and returns their number.
    pub fn export(items: &[Self], lines: &[Vec<u8>], out: &mut impl Write) -> io::Result<u64> {
        let mut receipts = items.iter().zip(lines).filter(|(item, _)| item.receipt.is_some());
        receipts
            .try_fold(0, |count, (_, line)| out.write_all(line).and_then(|()| out.write_all(b"\n")).map(|()| count + 1))
    }
}

pub fn write_line(out: &mut impl Write, line: &impl Serialize) -> io::Result<()> {
    let mut bytes = serde_json::to_vec(line)?;
    bytes.push(b'\n');
    out.write_all(&bytes)
}

impl Editor {
    /// Needs a tokio runtime.
    pub async fn connect(network: Network, identity: Identity) -> anyhow::Result<Self> {
        let shards = Shards::find_within(&network, &identity, DIRECTORY_PATIENCE).await?;
        let disowned = shards.directory.call_any(&GetDisowned, DIRECTORY_PATIENCE).await;
        let disowned = disowned.context("cannot ask the directory which anchors are disowned")?;
        let verifier = Arc::new(Verifier::new(shards.network().clone()));
        Ok(Self { disowned, shards, first_reading: None, verifier })
    }

    pub fn shards(&self) -> &Shards {
        &self.shards
    }

    /// Has it read only the sessions that had begun by an audit's first reading. A busy app always has a later one open.
    #[must_use]
    pub fn as_of(self, first_reading: Option<Loans>) -> Self {
        Self { first_reading, ..self }
    }

    /// The list to which it holds receipts.
    pub fn disowned(&self) -> &Disowned {
        &self.disowned
    }

    /// Shows every receipt that the filter takes, rechecked. An id comes again only with a worse receipt.
    pub async fn scan(&self, filter: &Filter, mut show: impl FnMut(&Circuit, &Claim, Verdict)) -> anyhow::Result<()> {
        let show = |items: &[Item]| {
            for item in items {
                item.receipt.into_iter().for_each(|(claim, verdict)| show(&item.entry().circuit, claim, verdict));
            }
        };
        self.show(filter, show).await
    }

    /// The same with openings and closing counts.
    pub(crate) async fn show(&self, filter: &Filter, mut show: impl FnMut(&[Item])) -> anyhow::Result<()> {
        let mut show = |items: &[Item]| {
            show(items);
            Ok(())
        };
        let Reading { pinned, scope, .. } = self.begin(filter).await?;
        self.read(&pinned, &scope, &mut Tally::new(Question::default()), &mut show).await
    }

    /// Audits every session that the reading's scope takes any of, and shows each item on the way.
    pub async fn audit(
        &self,
        reading: Reading,
        question: Question,
        memory: Memory,
        mut show: impl FnMut(&[Item]) -> io::Result<()>,
    ) -> anyhow::Result<Report> {
        let (pinned, filter) = (reading.pinned, &reading.scope);
        let mut tally = Tally::new(Question { scope: filter.clone(), ..question });
        tally.expect(&reading.asked);
        for why in memory.check_and_update(&self.shards, self.verifier.network(), &pinned).await? {
            tally.fault(Fault::Rewritten, || why);
        }
        let with_eve = Losses { from: eve(filter), to: filter.to };
        let days = Filter { from: with_eve.from, to: with_eve.to, ..Filter::default() };
        if let Some(forgotten) = self.shards.forgotten().filter(|it| it.touches(&days)) {
            tally.fault_until(forgotten.to, Fault::NewWitnesses, || {
                format!("the operator founded a new set on {}", forgotten.to)
            });
        }
        let (losses, unheard_bureaus) = self.shards.losses(with_eve).await?;
        tally.unheard(unheard_bureaus);
        for (shard, loss) in losses {
            tally.fault_until(loss.to, Fault::Restored, || format!("shard {shard}: {loss}"));
        }
        self.read(&pinned, filter, &mut tally, &mut show).await?;
        // A session may begin before the first day, or end after the last. Even a closed one may have a later receipt.
        if filter.from.is_some() || filter.to.is_some() {
            let mut sessions = BTreeSet::from_iter(tally.sessions());
            sessions.extend(self.open_as_it_begins(&pinned, filter, &mut tally).await?);
            let before = eve(filter).map(|eve| (None, Some(eve)));
            let after = filter.to.and_then(|day| day.0.checked_add(1)).map(|next| (Some(Day(next)), None));
            for sessions in Vec::from_iter(sessions).chunks(SESSIONS_A_READ) {
                for (from, to) in before.into_iter().chain(after) {
                    let rest =
                        Filter { sessions: Some(sessions.iter().copied().collect()), from, to, ..filter.clone() };
                    match self.read(&pinned, &rest, &mut tally, &mut show).await {
                        // An archive that is down must not stop the audit of later days.
                        Err(why) if from.is_none() && is_archived(&why) => {
                            self.read_back(&pinned, rest, &mut tally, &mut show).await?
                        }
                        read => read?,
                    }
                }
            }
        }
        let mut report = tally.report();
        report.disowned_by = (report.disowned() + report.doubtful() > 0).then(|| self.disowned.clone());
        Ok(report)
    }

    /// Reads back from the filter's last day, to the first opening of each of its sessions. No receipt comes before that.
    async fn read_back(
        &self,
        pinned: &[Pinned],
        mut rest: Filter,
        tally: &mut Tally,
        show: &mut impl FnMut(&[Item]) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let mut further = 0;
        while let Some(Day(last)) = rest.to
            && !rest.sessions.iter().flatten().all(|session| tally.has_beginning(session))
        {
            rest.from = Some(Day(last.saturating_sub(further)));
            match self.read(pinned, &rest, tally, show).await {
                Err(why) if further > 0 && is_archived(&why) => further = 0,
                Err(why) => return Err(why),
                Ok(()) => (rest.to, further) = (eve(&rest), further.saturating_mul(2).max(1)),
            }
        }
        Ok(())
    }

    /// The sessions that could send on the filter's first day, though the log may have nothing of them from that day.
    /// If the day before was pruned they cannot be known, which is a fault of the `audit`.
    async fn open_as_it_begins(
        &self,
        pinned: &[Pinned],
        filter: &Filter,
        audit: &mut Tally,
    ) -> anyhow::Result<Vec<SessionId>> {
        let Some(eve) = eve(filter) else { return Ok(Vec::new()) };
        let (filter, mut tally) =
            (Filter { from: Some(eve), to: Some(eve), ..filter.clone() }, Tally::new(Question::default()));
        self.read(pinned, &filter, &mut tally, &mut |_| Ok(())).await?;
        let unclosed = tally.unclosed();
        if let Some(mut pruned) = tally.report().faults.remove(&Fault::Pruned) {
            pruned
                .examples
                .iter_mut()
                .for_each(|it| *it += ", which may have opened sessions that went on the next day");
            audit.adopt(eve, Fault::Pruned, pruned);
        }
        Ok(unclosed)
    }

    pub async fn begin(&self, asked: &Filter) -> anyhow::Result<Reading> {
        let pinned = self.shards.pin().await?;
        let checkpoints = pinned.iter().map(|pinned| pinned.checkpoint.clone()).collect();
        let (scope, permit) = match pinned.first() {
            Some(first) => self.shards.read(first.shard, &AskScope { filter: asked.clone(), checkpoints }).await?,
            None => anyhow::bail!("the directory lists no log"),
        };
        let today = Day::of(SystemTime::now()).max(permit.as_ref().map_or(Day(0), |permit| permit.day));
        for Pinned { shard, checkpoint, .. } in &pinned {
            checkpoint.check_day(self.verifier.network(), today).with_context(|| format!("log shard {shard}"))?;
        }
        Ok(Reading { pinned, asked: asked.clone(), scope, permit })
    }

    /// Reads many shards at once. Their pages are counted in turn, so the order is the same in every read.
    async fn read(
        &self,
        pinned: &[Pinned],
        filter: &Filter,
        tally: &mut Tally,
        show: &mut impl FnMut(&[Item]) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let filter = Arc::new(filter.clone());
        let each = (PAGES_AHEAD / pinned.len().max(1)).clamp(1, PAGES_AHEAD_A_SHARD);
        let mut waiting = pinned.iter().map(|pinned| {
            Ahead::start(Pages::new(self.shards.clone(), self.verifier.clone(), pinned.clone(), filter.clone()), each)
        });
        let mut reading: VecDeque<_> = waiting.by_ref().take(PAGES_AHEAD).collect();
        let mut namesakes = BTreeSet::new();
        while let Some(mut shard) = reading.pop_front() {
            let Some(batch) = shard.next().await? else {
                namesakes.append(&mut shard.namesakes);
                reading.extend(waiting.next());
                continue;
            };
            reading.push_back(shard);
            // When only named sessions are sought, what pruning took from them shows as a gap.
            if let Some(record) = batch.pruned().filter(|_| filter.sessions.is_none()) {
                tally.fault_until(record.pruned.day, Fault::Pruned, || record.pruned.to_string());
            }
            count(&batch, self, tally, show)?;
            // Freeing a page takes a good part of the time that counting it does.
            rayon::spawn(|| drop(batch));
        }
        for label in namesakes {
            tally.fault(Fault::OtherCase, || format!("{label:?}: name it too, once your key has that story"));
        }
        Ok(())
    }
}

/// The day before the filter's first.
fn eve(filter: &Filter) -> Option<Day> {
    filter.from?.0.checked_sub(1).map(Day)
}

fn count(
    batch: &Batch,
    Editor { disowned, first_reading, .. }: &Editor,
    tally: &mut Tally,
    show: &mut impl FnMut(&[Item]) -> io::Result<()>,
) -> io::Result<()> {
    let mut items = Vec::new();
    let is_later = |entry: &Entry| first_reading.as_ref().is_some_and(|first| first.precedes(entry));
    for (position, Entry { circuit, record, .. }) in batch.entries().iter().enumerate().filter(|(_, it)| !is_later(it))
    {
        for (claim, verdict) in record.receipts() {
            if batch.lacks_snapshot(claim, verdict) {
                tally.fault(Fault::NoSnapshot, || ClaimId { session: circuit.session(), seq: claim.seq }.to_string());
                continue;
            }
            let objection =
                disowned.objection(circuit.context(), record.day, |key| batch.anchors_of(claim)?.get(key)?.root());
            let is_disowned = objection.is_some();
            if tally.receipt(circuit, record.day, claim, verdict, objection) {
                items.push(Item { batch, position, receipt: Some((claim, verdict)), is_disowned });
            }
        }
        if let Body::Shift(shift) = &record.run.body {
            tally.shift(circuit, record.day, shift);
        } else if tally.opening_or_closing(circuit, &record.run.body) {
            items.push(Item { batch, position, receipt: None, is_disowned: false });
        }
    }
    items.chunks(ITEMS_AT_ONCE).try_for_each(show)
}
