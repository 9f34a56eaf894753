//! Filling a shard's homes.

use std::path::Path;

use alibi_base::BadInput;
use alibi_directory::retention::{Body, Entry, Ledger};
use alibi_log::archiving::Listed;
use alibi_log::released::Hold;
use alibi_log::{Plan, Restoring};
use alibi_records::receipts::Day;
use alibi_records::witness::Held;
use alibi_replica::Source;
use anyhow::{Context, ensure};

use super::Restore;
use crate::{Folder, Session};

const USE_PRESENT_STORES: &str =
    "give `alibi admin archive` the archive.toml that a log replica's host has, or list the same stores";

impl Session {
    /// Refuses to send a shard to stores that the log has left, where it would find too little and record a loss.
    pub(super) async fn check_stores(&self, asked: &Restore, tell: impl Fn(String)) -> anyhow::Result<()> {
        let (own, witnesses) = (Listed::of(self.folder.home())?, self.witnesses()?);
        if Listed::is_outdated(own.as_ref(), &witnesses).await.context("cannot read the witnesses")? {
            let why = format!("folder is from before the archive got its present stores: {USE_PRESENT_STORES}");
            ensure!(asked.without_archive, BadInput(format!("nothing was restored, since this {why}")));
            tell(format!("This {why}."));
        }
        Ok(())
    }
}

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
        let (orders, has_archive) = (self.orders()?, self.has_archive()?);
        let awaits_archive = if without_archive { Some(false) } else { has_archive.then_some(true) };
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
        if plan.awaits_archive {
            tell(format!("log-{shard} takes back what its archive has once it runs, and serves nobody until then."));
        }
        if plan.awaits_archive && !has_archive {
            tell(format!("This folder has no archive.toml, and log-{shard} needs one: {USE_PRESENT_STORES}."));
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
