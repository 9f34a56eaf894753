//! Having the directory [obey a new key](alibi_records::succession) of the operator's.

use alibi_base::{BadInput, Identity};
use alibi_directory::Order;
use alibi_records::roster::Member;
use alibi_records::succession::NewLogKey;
use anyhow::{Context, ensure};

use crate::session::Denied;
use crate::{Folder, Session};

impl Session {
    /// One order names the successor and signs the editors and their spares again, so of two rival changes one is refused
    /// whole. It may be repeated. It fails as [`Denied`] if the directory obeys neither key.
    pub(crate) async fn name_successor(&self, successor: &Identity, log: NewLogKey) -> anyhow::Result<()> {
        let operator = self.folder.home().identity()?;
        let order = async || {
            let (view, ledger) = self.read_and_record().await?;
            let signed =
                view.roster.members().filter(|it| !it.is_unsigned_editor()).filter_map(|it| it.signed_by(successor));
            let enrolled = signed.chain([Member::successor(&operator, successor.public(), log)]).collect();
            let order = Order { id: rand::random(), turn: Some(ledger.turn), enrolled, removed: Vec::new() };
            self.directory.order(&order).await.map_err(|why| self.refusal(why))
        };
        loop {
            match order().await {
                Ok(false) => {}
                Err(why) if !why.is::<Denied>() => {
                    return Err(why.context("the keys may be half changed: run this again before any other command"));
                }
                _ => break,
            }
        }
        let folder = Folder::open(self.folder.home().path())?;
        Self::with_key(folder, successor)?.read_and_record().await.map(drop)
    }

    /// A change that waits was signed by the key that is about to be retired.
    pub(crate) async fn check_witnesses_are_settled(&self) -> anyhow::Result<()> {
        let (in_force, named) = (self.registers().await?.set, self.folder.network.witnesses.as_ref());
        let named = named.context("network.toml names no witnesses")?;
        ensure!(
            (named.founded, named.generation) <= (in_force.founded, in_force.generation),
            BadInput::new(
                "a change of the witnesses waits: start the new ones, or give it up, and then run this again"
            )
        );
        Ok(())
    }
}
