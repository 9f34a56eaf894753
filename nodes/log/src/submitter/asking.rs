//! Asking about a client's attempts at an item.

use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::{Attempts, ItemTag, SessionId};
use alibi_records::roster::Role;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Submitter;
use crate::attempts::FindAttempts;

/// Her outbox waits for this answer, and asks again at its next run.
const DISOWNED_TIME: Duration = Duration::from_secs(5);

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
    /// `known` are those that her home remembers. `None` while the witnesses are silent, or another question of hers is under way.
    pub async fn attempts(&self, question: FindAttempts, known: &[SessionId]) -> Option<Attempts> {
        let _place = self.askers.admit(question.client)?;
        let trace = self.census.take(question, known).await?;
        Some(trace.total_if_disowned(&self.directory.view().roster).unwrap_or_else(|| trace.total()))
    }

    /// `None` unless an anchor that timed them is soon found to be disowned.
    pub async fn attempts_if_disowned(&self, client: PublicKey, item: ItemTag) -> Option<Attempts> {
        let roster = self.directory.view().roster.clone();
        roster.members().find(|it| matches!(it.role, Role::Disowned { .. }))?;
        let _place = self.askers.admit(client)?;
        let trace = timeout(DISOWNED_TIME, self.census.take(FindAttempts { client, item, own: None }, &[])).await;
        trace.ok()??.total_if_disowned(&roster)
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
