//! Having the directory [obey a new key](alibi_records::succession) of the operator's.

use std::time::{Duration, Instant};

use alibi_base::{BadInput, Identity, files};
use alibi_directory::{Order, PUBLISH_INTERVAL};
use alibi_records::Disowned;
use alibi_records::roster::Member;
use alibi_records::succession::NewKeys;
use alibi_records::witness::WitnessSet;
use anyhow::{Context, ensure};
use tokio::time::sleep;

use crate::folder::in_use;
use crate::history::History;
use crate::session::Denied;
use crate::{Folder, Session};

const HALF_CHANGED: &str = "the keys may be half changed: run this again before any other command";
const NOT_TAKEN: &str = "the directory still signs with its retired key, so the keys may be half changed: run this again before \
                         any other command. If that fails too, first copy network.toml and signing.key to its hosts, and restart them";
const SIGNING_TIME: Duration = Duration::from_secs(30);

impl Session {
    /// One order names the successor and signs the editors and their spares again, so of two rival changes one is refused
    /// whole. It may be repeated. It fails as [`Denied`] if the directory obeys neither key.
    ///
    /// Returns the keys as the directory has them, since an earlier try may have named another last day.
    pub(crate) async fn name_successor(
        &self,
        successor: &Identity,
        keys: NewKeys,
    ) -> anyhow::Result<(NewKeys, History)> {
        let operator = self.folder.home().identity()?;
        let order = async || {
            let (view, ledger) = self.read_and_record().await?;
            let signed =
                view.roster.members().filter(|it| !it.is_unsigned_editor()).filter_map(|it| it.signed_by(successor));
            let enrolled = signed.chain([Member::successor(&operator, successor.public(), keys)]).collect();
            let order = Order { id: rand::random(), turn: Some(ledger.turn), enrolled, removed: Vec::new() };
            self.directory.order(&order).await.map_err(|why| self.refusal(why))
        };
        loop {
            match order().await {
                Ok(false) => {}
                Err(why) if !why.is::<Denied>() => {
                    return Err(why.context(HALF_CHANGED));
                }
                _ => break,
            }
        }
        let folder = Folder::open(self.folder.home().path())?;
        let (view, ledger) = Self::with_key(folder, successor)?.read_and_record().await?;
        let named = view.roster.get(&successor.public()).and_then(Member::as_succession).context(HALF_CHANGED)?;
        Ok((named.keys, History { successions: view.roster.successions(), orders: ledger.done }))
    }

    /// Gives the replicas the directory's new key, and waits for a snapshot that it has signed. Her list of disowned anchors
    /// is signed again too.
    pub(crate) async fn hand_over_key(&self) -> anyhow::Result<()> {
        let key = in_use(&self.folder.network.snapshot_keys).context("network.toml lists too few `snapshot_keys`")?;
        let sealed = self.folder.seal_to_hosts(&Identity::read(&self.folder.key_path(key))?)?;
        self.directory.hand_over(sealed).await.map_err(|why| self.refusal(why).context(HALF_CHANGED))?;
        let give_up = Instant::now() + SIGNING_TIME;
        while self.read_and_record().await?.0.head.is_some_and(|head| head.verify(&[*key]).is_err()) {
            ensure!(Instant::now() < give_up, "{NOT_TAKEN}");
            sleep(PUBLISH_INTERVAL / 2).await;
        }
        let list = Disowned::path_beside(&self.folder.home().network_path());
        if list.exists() {
            files::write_toml(&list, &self.directory.disowned().await.context(HALF_CHANGED)?)?;
        }
        Ok(())
    }

    /// A change that waits was signed by the key that is about to be retired. Returns the set in force.
    pub(crate) async fn settled_witnesses(&self) -> anyhow::Result<WitnessSet> {
        let (in_force, named) = (self.registers().await?.set, self.folder.network.witnesses.as_ref());
        let named = named.context("network.toml names no witnesses")?;
        ensure!(
            named.age() <= in_force.age(),
            BadInput::new(
                "a change of the witnesses waits: start the new ones, or give it up, and then run this again"
            )
        );
        Ok(in_force)
    }
}
