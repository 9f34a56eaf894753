//! Asking about a client's attempts at an item.

use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::{Attempts, ItemTag, SessionId};
use alibi_records::roster::{Role, Roster};
use foldhash::HashMap;
use futures_util::future::OptionFuture;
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

fn has_disowned(roster: &Roster) -> bool {
    roster.members().any(|it| matches!(it.role, Role::Disowned { .. }))
}

impl Submitter {
    /// `known` are those that her home remembers. `None` while the witnesses are silent, or another question of hers is under way.
    pub async fn attempts(&self, question: FindAttempts, known: &[SessionId]) -> Option<Attempts> {
        let _place = self.askers.admit(question.client)?;
        let roster = self.directory.view().roster.clone();
        // Her client counts its own session, and cannot know that an anchor of that has been disowned meanwhile.
        let with_own = question.own.filter(|_| has_disowned(&roster)).map(async |own| {
            self.census.take(FindAttempts { own: None, ..question }, &[own]).await.map(|trace| (own, trace))
        });
        let (others, with_own) = tokio::join!(self.census.take(question, known), OptionFuture::from(with_own));
        let mut total = others.map(|trace| trace.total_if_disowned(&roster).unwrap_or_else(|| trace.total()))?;
        if let Some(with_own) = with_own {
            let (own, trace) = with_own?;
            total.is_unanswered |= trace.awaits_claims_of(own);
            if let Some(Attempts { unproved, .. }) = trace.total_if_disowned(&roster) {
                total = Attempts { proved: 0, unproved, is_exposed: true, ..total };
            }
        }
        Some(total)
    }

    /// `None` unless an anchor that timed them is soon found to be disowned.
    pub async fn attempts_if_disowned(&self, client: PublicKey, item: ItemTag) -> Option<Attempts> {
        let roster = self.directory.view().roster.clone();
        has_disowned(&roster).then_some(())?;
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
