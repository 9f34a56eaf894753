//! The log's stand-in: the product's verdicts and exports, with each shard's records kept once, in memory.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_earth::NodeId;
use alibi_judge::Judge;
use alibi_lab::parts::{LOG_KEY, Reader, Scenery};
use alibi_log::SHARD_SILENCE;
use alibi_log::activity::{Sign, Suspense};
use alibi_records::receipts::tree::{Frontier, TreeHead};
use alibi_records::receipts::{
    AllClear, Body, Checkpoint, Circuit, Circuits, ClaimId, Context, Day, Listing, Logged, NotSaved, Receipt, Record,
    Run, RunId, Saved,
};
use foldhash::HashSet;

use crate::Cause;
use crate::directory::Directory;
use crate::groups::{Group, SYNC};
use crate::network::Network;

/// About how long a run waits for others to share its commit.
const GATHER: Duration = Duration::from_millis(4);
/// Every record's date, so that a run's output does not depend on when it was made.
const DAY: Day = Day(20_000);

pub struct Log {
    pub shards: Vec<Shard>,
    circuits: Circuits,
    saved: HashSet<RunId>,
    /// What a desk would raise, before it merges any: each with its client, and the true time at which it is due.
    alerts: Vec<(PublicKey, u64, Cause)>,
    suspense: Suspense<(PublicKey, u64, Cause)>,
}

pub struct Shard {
    pub group: Group,
    records: Vec<(Arc<Circuit>, Record)>,
}

impl Log {
    pub fn new(scenery: &Scenery) -> Self {
        let replicas: Vec<_> = scenery.cast.logs.clone().collect();
        let shard = |replicas: &[NodeId]| Shard { group: Group::new(replicas.to_vec()), records: Vec::new() };
        let shards = replicas.chunks(scenery.world.settings.infrastructure.replicas).map(shard).collect();
        Self {
            shards,
            circuits: Circuits::default(),
            saved: HashSet::default(),
            alerts: Vec::new(),
            suspense: Suspense::default(),
        }
    }

    /// The shard that would save a run now, and how long that would take. Another stands in for one that is silent.
    pub fn call(&self, caller: NodeId, own: u16, network: &mut Network) -> Option<(usize, Duration)> {
        let own = usize::from(own);
        let is_down = self.shards.get(own)?.group.leaderless_for(network) >= SHARD_SILENCE;
        let mut shards = [own].into_iter().chain((0..self.shards.len()).filter(|_| is_down));
        shards.find_map(|shard| Some((shard, self.shards[shard].group.call(caller, network)? + GATHER + SYNC)))
    }

    /// Only the product's clients sign here, so their signatures are left to whoever verifies the export.
    pub fn save(
        &mut self,
        shard: usize,
        context: &Context,
        run: Run,
        at_ns: u64,
        directory: &Directory,
    ) -> Result<Saved, NotSaved> {
        let circuit = self.circuits.get(&run.context).map_or_else(|| self.circuits.add(context), Ok)?;
        let verdicts = run.claims().iter().map(|claim| {
            let (_, anchors) = directory.snapshot(claim.snapshot.number).ok_or(NotSaved::Lagging)?;
            Ok(circuit.judge(claim, |key| anchors.get(key)))
        });
        let record = Record { day: DAY, verdicts: verdicts.collect::<Result<_, _>>()?, run };
        let saved = Saved::committed(record.run.id(), record.verdicts.clone());
        if self.saved.insert(saved.run()) {
            self.watch(&circuit, &record, at_ns);
            self.shards[shard].records.push((circuit, record));
        }
        Ok(saved)
    }

    /// Reads each record as a desk would, if it asked all the time.
    fn watch(&mut self, circuit: &Circuit, record: &Record, at_ns: u64) {
        let (context, session, at_ms) = (circuit.context(), circuit.session(), at_ns / 1_000_000);
        match Sign::of(context, &record.run.body, &record.verdicts) {
            Some(Sign::Shift(shift)) => self.alerts.push((context.session.client, at_ns, Cause::Shift(shift))),
            Some(Sign::Outage { .. }) => self.alerts.push((context.session.client, at_ns, Cause::Outage)),
            Some(Sign::Unproved(receipts)) => receipts.into_iter().for_each(|(claim, reason)| {
                let due_ns = at_ns + AllClear::AWAITED_FOR.as_nanos() as u64;
                let alert = (context.session.client, due_ns, Cause::Unproved(reason));
                self.suspense.unproved(0, ClaimId { session, seq: claim.seq }, at_ms, alert);
            }),
            None => {}
        }
        if let Body::AllClear(all_clear) = &record.run.body {
            self.alerts.extend(self.suspense.take_due(Some(0), at_ms));
            self.suspense.clear(all_clear.ids(session));
        }
    }

    /// The earliest first.
    pub fn take_alerts(&mut self) -> Vec<(PublicKey, u64, Cause)> {
        self.alerts.extend(self.suspense.take_due(None, u64::MAX));
        self.alerts.sort_by_key(|(_, due_ns, _)| *due_ns);
        std::mem::take(&mut self.alerts)
    }

    /// Gives the judge every receipt, and exports those of the clients that are `kept`, under a tree of those alone.
    pub fn read_back(
        self,
        scenery: &Scenery,
        directory: &Directory,
        judge: &mut Judge,
        kept: &[bool],
        mut export: impl Write,
    ) -> anyhow::Result<()> {
        let key = |client| scenery.cast.member(scenery.cast.client(client)).key;
        let kept: HashSet<PublicKey> = (0..kept.len()).filter(|&client| kept[client]).map(key).collect();
        let mut reader = Reader::default();
        for (number, Shard { mut records, .. }) in (0..).zip(self.shards) {
            for (circuit, record) in &records {
                record.receipts().for_each(|(claim, verdict)| reader.tell(judge, circuit, claim, verdict));
            }
            records.retain(|(circuit, _)| kept.contains(&circuit.context().session.client));
            let leaves: Vec<_> = (0..).zip(records.iter().map(|(_, record)| record.leaf())).collect();
            let mut tree = Frontier::default();
            leaves.iter().for_each(|(_, leaf)| tree.push(*leaf, |_, _| ()));
            let head = TreeHead { size: tree.size(), root: tree.root() };
            let paths = head.paths(&leaves, &[]).unwrap_or_default();
            let checkpoint = Checkpoint::sign(&scenery.network, number, &head, &scenery.cast.shared_key(LOG_KEY));
            for (index, ((circuit, record), path)) in (0..).zip(records.into_iter().zip(paths)) {
                let logged = Logged { record, index, path, checkpoint: checkpoint.clone() };
                for (claim, verdict) in logged.record.receipts() {
                    let (head, anchors) =
                        directory.snapshot(claim.snapshot.number).expect("the claim was judged by it");
                    let listing = Listing::new(circuit.context(), claim, verdict, *head, anchors);
                    serde_json::to_writer(
                        &mut export,
                        &Receipt::new(&circuit, &logged, claim, verdict, Some(&listing)),
                    )?;
                    export.write_all(b"\n")?;
                }
            }
        }
        Ok(export.flush()?)
    }
}
