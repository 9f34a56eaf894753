//! The anchors that the operator has disowned, and the receipts that rest on them.

use alibi_base::PublicKey;
use alibi_log::Shards;
use alibi_records::receipts::{Context, Day};
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::Anchors;
use anyhow::Context as _;

pub(crate) struct Disowned(Vec<Member>);

impl Disowned {
    pub async fn fetch(shards: &Shards) -> anyhow::Result<Self> {
        let disowned = alibi_directory::disowned(&shards.directory).await;
        disowned.map(Self).context("cannot ask the directory which anchors are disowned")
    }

    /// Why a proof of this day is worth nothing, if it rests on one. `listed` are the anchors of its snapshot.
    pub fn objection(&self, context: &Context, day: Day, listed: Option<&Anchors>) -> Option<String> {
        let used = || context.anchors().map(|it| it.key);
        let is_behind = |key: &PublicKey| {
            used().any(|used| listed.and_then(|all| all.get(&used)?.root()).is_some_and(|root| root.rests_on(key)))
        };
        self.0.iter().find_map(|Member { key, name, role }| {
            let &Role::Disowned { from } = role else { return None };
            (from <= day).then_some(())?;
            let how = if used().any(|used| used == *key) {
                "passed"
            } else {
                is_behind(key).then_some("used a disc that was proved from")?
            };
            Some(format!("it {how} {name} ({key:?}), which the operator has disowned from {from}"))
        })
    }
}
