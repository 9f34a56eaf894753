//! Telling a client what became of her attempts at an item.

use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::receipts::{Day, ItemTag, SessionId};
use alibi_records::word::SignedWord;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Census, Trace, Vouch};

/// So many of her files get their verdicts side by side, which is all that an outbox sends at once. They share one check.
const MOST_QUESTIONS: usize = 100;
/// A bureau that is down holds up the log's answer for 5 s.
const WORD_PATIENCE: Duration = Duration::from_secs(8);

/// An endpoint's way to the log's word on its clients' items.
pub struct Inquiries {
    census: Census,
    askers: Askers,
}

/// The items about which each client has a question under way.
#[derive(Default)]
struct Askers(Mutex<HashMap<(PublicKey, ItemTag), Weak<()>>>);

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

impl Inquiries {
    pub fn new(census: Census) -> Self {
        Self { census, askers: Askers::default() }
    }

    /// The counts leave out the session that is `running`. `None` if she must ask again.
    pub async fn attempts(
        &self,
        client: PublicKey,
        item: ItemTag,
        first_day: Day,
        running: Option<SessionId>,
    ) -> Option<Trace> {
        let _place = self.askers.admit(client, item)?;
        let mut trace = self.census.take(client, item, first_day, Duration::ZERO).await?;
        running.into_iter().for_each(|session| trace.leave_out(session));
        Some(trace)
    }

    /// The word that her editors get, if the log has any record of the item. `None` if she must ask again.
    pub async fn word(&self, client: PublicKey, item: ItemTag, first_day: Day) -> Option<Option<SignedWord>> {
        let _place = self.askers.admit(client, item)?;
        let call = Vouch { client, item, first_day, age: Duration::ZERO, sessions_seen: 0, is_nameless: false };
        timeout(WORD_PATIENCE, async { self.census.shards().await?.vouch(call).await }).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_has_one_question_for_each_of_some_items_and_keeps_out_no_other() {
        let (askers, [one, other]) = (Askers::default(), [1, 2].map(|byte| PublicKey([byte; 32])));
        let admit = |client, item| askers.admit(client, ItemTag([item; 16]));
        let place = admit(one, 0);
        assert!(place.is_some() && admit(one, 0).is_none() && admit(other, 0).is_some());
        drop(place);
        let places = Vec::from_iter((0..120).filter_map(|item| admit(one, item)));
        assert!(places.len() == MOST_QUESTIONS && admit(other, 0).is_some());
    }
}
