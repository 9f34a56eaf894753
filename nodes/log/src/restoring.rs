//! Making a replica that goes on from an old copy of its shard.
//!
//! A restore decides nothing, and reads no store. It gives the copy the ledger and the witnesses' last head, and the
//! shard's leader [does the rest](crate::keeping).

use std::io;
use std::path::Path;

use alibi_base::{Identity, Peer};
use alibi_directory::retention::Ledger;
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_records::witness::{Epoch, Held};
use alibi_replica::Source;

use crate::Head;
use crate::machine::{Command, Log, Restored};
use crate::released::{Finished, Hold, Orders};
use crate::store::{Key, Limits};

/// What each replica of a restored shard is made from.
pub struct Restoring<'a> {
    /// A backup or a stopped replica's folder.
    pub source: Source,
    pub shard: u16,
    /// An empty source stands for a shard that was absent on this day, if known.
    pub absent_on: Option<Day>,
    /// The register, after the move to the new epoch.
    pub moved: &'a Held,
    /// Whether the shard serves nobody until it has looked in its archive. With `None`, it does so if the copy had one.
    pub awaits_archive: Option<bool>,
    pub network: &'a Network,
    /// Those of the log's signing keys that were ever in use. An archive may have begun under any.
    pub log_keys: &'a [Identity],
    pub operator: &'a Identity,
    /// The copy in her folder.
    pub ledger: &'a Ledger,
    /// What an earlier release left there.
    pub released: (&'a Orders, &'a [Finished]),
}

pub struct Plan {
    source: Source,
    epoch: Epoch,
    commands: Vec<Command>,
    /// All that the restored shard has.
    pub ledger: Ledger,
    pub awaits_archive: bool,
}

impl Restoring<'_> {
    /// It reads the copy, and blocks meanwhile.
    pub fn plan(mut self) -> io::Result<Plan> {
        // An order of release 0.8 that may never have taken effect counts only if her folder has it.
        self.source.omit::<Log>(self.moved, |command, _| {
            matches!(command, Command::Hold { hold: Hold { filter: None, .. }, .. } | Command::Prune { .. })
        });
        // The newest head has all that earlier ones do, since a restored shard passes on the spans that it lacks.
        let with_heads = self.moved.before.iter().filter(|register| !register.head.is_empty());
        let head = with_heads.max_by_key(|it| (it.epoch, it.committed)).and_then(|last| Head::decode(&last.head));
        let (copy, shard): (Log, _) = (self.source.replay(&Limits::FORMAT_1)?, self.shard);
        let mut ledger = self.ledger.clone().joined(copy.ledger());
        if !ledger.has_converted(shard) {
            let ((orders, finished), changes) = (self.released, head.as_ref().map_or(0, |head| head.hold_changes));
            let lost = (self.source.epoch(), changes);
            ledger = ledger.joined(&orders.convert_copy(&copy.legacy(shard), lost, finished, self.operator));
        }
        let awaits_archive = self.awaits_archive.unwrap_or(copy.catalogue().is_some());
        let keys = self.log_keys.iter().map(|key| Key::new(self.network.log_keys.first(), key, shard)).collect();
        let mut commands = copy.released_deletions(self.released.0, shard);
        commands.extend(self.absent_on.map(Command::Date));
        commands.push(Command::Restored(Restored { head, awaits_archive, keys }.into()));
        commands
            .extend(ledger.batches_beyond(copy.ledger()).into_iter().map(|entries| Command::Learn { shard, entries }));
        Ok(Plan { source: self.source, epoch: self.moved.epoch, commands, ledger, awaits_archive })
    }
}

impl Plan {
    /// Formats one of the `replicas`. `start` is as for [`alibi_replica::restore`].
    pub async fn fill(&self, data: &Path, replicas: &[Peer], start: u64) -> io::Result<()> {
        alibi_replica::restore(&self.source, data, replicas, self.epoch, start, &self.commands).await
    }
}
