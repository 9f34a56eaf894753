//! Asking every shard about a client's attempts at an item.

use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::Attempts;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Submitter;
use crate::attempts::{FindAttempts, Trace};

const PATIENCE: Duration = Duration::from_secs(20);

/// The clients whose questions are under way.
#[derive(Default)]
pub struct Askers(Mutex<HashMap<PublicKey, Weak<()>>>);

impl Askers {
    /// Her place for as long as it is kept, unless she has one.
    fn admit(&self, client: PublicKey) -> Option<Arc<()>> {
        let (mut askers, place) = (self.0.lock(), Arc::new(()));
        askers.retain(|_, place| place.strong_count() > 0);
        (!askers.contains_key(&client)).then(|| askers.insert(client, Arc::downgrade(&place))).map(|_| place)
    }
}

impl Submitter {
    /// `None` unless every shard answers, and also while another question of hers is under way.
    pub async fn attempts(&self, question: FindAttempts) -> Option<Attempts> {
        let _place = self.askers.admit(question.client)?;
        // Another endpoint may have saved an attempt in a shard that this one has not heard of.
        timeout(PATIENCE, self.directory.refresh()).await.ok()?.ok()?;
        let (roster, mut calls) = (self.directory.view().roster.clone(), JoinSet::new());
        for shard in (0..roster.log_shards()).filter(|shard| roster.has_started(*shard)) {
            let group = self.lines.to(shard).ok()?.group();
            calls.spawn(async move { group.call(&question, PATIENCE).await.ok() });
        }
        calls.join_all().await.into_iter().collect::<Option<Vec<_>>>().map(Trace::total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_has_one_question_at_a_time_and_keeps_out_no_other() {
        let (askers, [one, other]) = (Askers::default(), [1, 2].map(|byte| PublicKey([byte; 32])));
        let place = askers.admit(one);
        assert!(place.is_some() && askers.admit(one).is_none() && askers.admit(other).is_some());
        drop(place);
        assert!(askers.admit(one).is_some());
    }
}
