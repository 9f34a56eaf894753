//! Asking about a client's attempts at an item.

use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::{Attempts, ItemTag, SessionId};
use alibi_records::roster::{Role, Roster};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Submitter;
use crate::attempts::FindAttempts;

/// Her outbox waits for this answer, and asks again at its next run.
const DISOWNED_TIME: Duration = Duration::from_secs(5);
/// So many of her files get their verdicts side by side.
const MOST_QUESTIONS: usize = 16;

/// The items about which each client has a question under way.
#[derive(Default)]
pub struct Askers(Mutex<HashMap<(PublicKey, ItemTag), Weak<()>>>);

impl Askers {
    /// A place for as long as it is kept, unless the item has one, or she has too many.
    fn admit(&self, client: PublicKey, item: ItemTag) -> Option<Arc<()>> {
        let (mut askers, place) = (self.0.lock(), Arc::new(()));
        askers.retain(|_, place| place.strong_count() > 0);
        let hers = askers.keys().filter(|(asker, _)| *asker == client).count();
        (hers < MOST_QUESTIONS && !askers.contains_key(&(client, item))).then_some(())?;
        askers.insert((client, item), Arc::downgrade(&place));
        Some(place)
    }
}

fn has_disowned(roster: &Roster) -> bool {
    roster.members().any(|it| matches!(it.role, Role::Disowned { .. }))
}

impl Submitter {
    /// `known` are those that her home remembers, and `trips` the round trips that her own session has made.
    ///
    /// `None` if she must ask again: the directory or the witnesses are silent, or receipts of those are on their way.
    pub async fn attempts(&self, question: FindAttempts, known: &[SessionId], trips: Option<u64>) -> Option<Attempts> {
        let _place = self.askers.admit(question.client, question.item)?;
        // Her client counts its own session, and cannot know that an anchor of that has been disowned meanwhile.
        let with_own = async {
            let roster = self.roster_now().await?;
            let Some(own) = question.own.filter(|_| has_disowned(&roster)) else { return Some((roster, None)) };
            let (all, running) = (FindAttempts { own: None, ..question }, trips.map(|trips| (own, trips)));
            Some((roster, Some((own, self.census.take_with(all, &[own], running).await?))))
        };
        let (others, with_own) = tokio::join!(self.census.take(question, known), with_own);
        let (roster, with_own) = with_own?;
        let mut total = others.map(|trace| trace.total_if_disowned(&roster).unwrap_or_else(|| trace.total()))?;
        if let Some((own, trace)) = with_own {
            total.is_unanswered |= trace.awaits_claims_of(own);
            match trace.total_if_disowned(&roster) {
                Some(Attempts { unproved, .. }) => total = Attempts { proved: 0, unproved, is_exposed: true, ..total },
                None if trips.is_some() && !total.is_unanswered && !trace.has_all_of(own) => return None,
                None => {}
            }
        }
        Some(total)
    }

    /// `None` unless it is soon known whether an anchor that timed them is disowned.
    pub async fn attempts_if_disowned(&self, client: PublicKey, item: ItemTag) -> Option<Option<Attempts>> {
        let _place = self.askers.admit(client, item)?;
        let find = async {
            let roster = self.roster_now().await?;
            let trace = self.census.take(FindAttempts { client, item, own: None }, &[]).await?;
            Some(trace.total_if_disowned(&roster)).filter(|found| found.is_some() || !trace.total().is_unanswered)
        };
        timeout(DISOWNED_TIME, find).await.ok()?
    }

    /// It has every disowning that was confirmed before this call.
    async fn roster_now(&self) -> Option<Arc<Roster>> {
        self.directory.refresh().await.ok().map(|()| self.directory.view().roster.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_has_one_question_for_each_of_a_few_items_and_keeps_out_no_other() {
        let (askers, [one, other]) = (Askers::default(), [1, 2].map(|byte| PublicKey([byte; 32])));
        let admit = |client, item| askers.admit(client, ItemTag([item; 16]));
        let place = admit(one, 0);
        assert!(place.is_some() && admit(one, 0).is_none() && admit(other, 0).is_some());
        drop(place);
        let places = Vec::from_iter((0..100).filter_map(|item| admit(one, item)));
        assert!(places.len() == MOST_QUESTIONS && admit(other, 0).is_some());
    }
}
