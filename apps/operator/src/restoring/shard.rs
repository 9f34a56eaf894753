//! Filling a shard's homes.

use std::path::Path;

use alibi_directory::retention::{Body, Entry, Ledger};
use alibi_log::released::Hold;
use alibi_log::{Plan, Restoring};
use alibi_records::receipts::Day;
use alibi_records::witness::Held;
use alibi_replica::Source;

use crate::Folder;

impl Folder {
    /// Her copy of the ledger then has all that the restored shard will.
    pub(super) fn plan_shard(
        &self,
        shard: u16,
        (copy, absent_on): (&Path, Option<Day>),
        moved: &Held,
        without_archive: bool,
        tell: impl Fn(String),
    ) -> anyhow::Result<Plan> {
        let (orders, awaits_archive) = (self.orders()?, self.has_archive() && !without_archive);
        // The last is the spare.
        let log_keys = self.secrets(self.network.log_keys.iter().rev().skip(1))?;
        let restoring = Restoring {
            source: Source::open(copy, &self.backup_keys()?)?,
            shard,
            absent_on,
            moved,
            awaits_archive,
            network: &self.network,
            log_keys: &log_keys,
            operator: &self.home().identity()?,
            ledger: &orders.ledger,
            released: (&orders.released, &self.unconverted_prunes(shard)?),
        };
        let plan = restoring.plan()?;
        self.learn_ledger(&plan.ledger)?;
        if plan.ledger.holds().any(|(id, name, _)| name == Hold::STAND_IN && !orders.ledger.has(id)) {
            tell(format!(
                "log-{shard} had a hold placed or released that the copy and this folder may both lack. Every receipt is \
                 held until you have repeated any hold that `alibi retention show` lacks, and run `alibi retention release \
                 lost-holds`."
            ));
        }
        if awaits_archive {
            tell(format!("log-{shard} takes back what its archive has once it runs, and serves nobody until then."));
        }
        Ok(plan)
    }

    /// Gives her copy of the ledger what one in a backup or on an old disk has.
    pub(super) fn learn_ledger(&self, found: &Ledger) -> anyhow::Result<()> {
        // A folder has all that its retired keys signed, so any other entry of theirs is forged, or else harmless.
        let keys = &self.network.operator_keys;
        let signers_of =
            |entry: &Entry| if let Body::Hold { .. } = entry.body { keys } else { &keys[keys.len() - 1..] };
        let own = self.orders()?.ledger;
        let signed = found.entries().filter(|it| !own.has(it.id) && it.is_signed(signers_of(it)));
        self.record(|orders| orders.ledger.add(signed.cloned()))
    }

    pub(super) fn unconverted_prunes(&self, shard: u16) -> anyhow::Result<Vec<alibi_log::released::Finished>> {
        if self.orders()?.ledger.has_converted(shard) { Ok(Vec::new()) } else { self.finished_prunes() }
    }
}
