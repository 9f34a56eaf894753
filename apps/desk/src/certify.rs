//! Getting each item's certificate from the log.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_log::calls::{Latest, Refusal};
use alibi_log::deliveries::Delivery;
use alibi_log::{Locate, Shards, Vouch};
use alibi_protocol::mail::ItemId;
use alibi_records::Network;
use alibi_records::footing::Footing;
use alibi_records::receipts::{Checkpoint, Day, ItemMark};
use alibi_records::word::Word;
use alibi_verify::{Certificate, Listing};
use futures_util::future::join_all;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use crate::folder::Folder;
use crate::memory::Memory;
use crate::patience::{ANSWER_TIME, Patience};
use crate::renewing::{Kept, outdate_nameless, replace};

/// A replica may make a cosigner two offers, of 10 s each, and commits one between them.
const CHECKPOINT_TIME: Duration = Duration::from_secs(30);
/// An item can be fetched a moment before its sender's last receipts are saved.
const CLOSING_TIME: Duration = Duration::from_secs(3);
const ASK_GAP: Duration = Duration::from_millis(300);
/// A check serves items whose first day is no earlier than its own. One that took longer to arrive waits for another.
const DAYS_ON_ITS_WAY: u16 = 7;

pub struct Certifier<'a> {
    shards: &'a Shards,
    network: &'a Network,
    memory: &'a Memory,
    patience: Patience,
    /// Every item was stored before this, so all share one wait for their last receipts, and one check that the log is whole.
    begun: Instant,
    /// Each shard's checkpoint that a cosigner has signed. All items share them, since each was opened before they were read.
    cosigned: OnceCell<Vec<(u16, Checkpoint, u64)>>,
}

impl<'a> Certifier<'a> {
    /// The bureaus had listed their items when it was `begun`. The earlier that is, the surer it is that one check serves all.
    pub fn new(shards: &'a Shards, network: &'a Network, memory: &'a Memory, begun: Instant) -> Self {
        Self { shards, network, memory, patience: Patience::default(), begun, cosigned: OnceCell::new() }
    }

    /// Asks about an item that is still coming, so that the log makes its check meanwhile. The answer is not used.
    pub async fn prepare(&self, id: ItemId) {
        let Some(&Delivery { sender: client, item, day, .. }) = self.memory.delivered.get(&id) else { return };
        let first_day = Day(day.0.saturating_sub(DAYS_ON_ITS_WAY));
        let call = Vouch { client, item, first_day, age: self.begun.elapsed(), sessions_seen: 0, is_nameless: false };
        timeout(ANSWER_TIME, self.shards.vouch(call)).await.ok();
    }

    /// Writes the certificate in an item's folder, unless one is there that no later one would better.
    ///
    /// `None` if the log has no word on the item, or the editor has removed its list of files.
    pub async fn certify(&self, folder: &Folder) -> anyhow::Result<Option<Word>> {
        let mut kept = folder.read_certificate()?.and_then(|certificate| Kept::of(certificate, folder));
        // It is still evidence of the attempts that it counts, which the log may since have pruned.
        if let Some(outdated) = kept.take_if(|kept| self.memory.outdates(&kept.word)) {
            replace(folder, Some(&outdated), None).await?;
        }
        outdate_nameless(folder, |word| self.memory.outdates(word))?;
        let patience = if kept.is_none() { self.begun + CLOSING_TIME } else { Instant::now() };
        while kept.as_ref().is_none_or(|kept| kept.is_retired || !kept.word.is_final())
            && let Some(listing) = folder.listing()?
            && let Some((certificate, word)) = self.ask(listing, folder, false).await?
        {
            let is_bettered = |kept: &Kept| {
                let is_retired = folder.check(&certificate).is_ok_and(|it| it.is_by_retired_key);
                kept.is_bettered_by(&word, is_retired)
            };
            if kept.as_ref().is_none_or(is_bettered) {
                let certificate =
                    self.footing(&word, &[].into()).await.into_iter().fold(certificate, Certificate::with);
                kept = replace(folder, kept.as_ref(), Some(certificate)).await?;
            }
            if word.is_final() || Instant::now() >= patience {
                break;
            }
            sleep(ASK_GAP).await;
        }
        // A cosigner may not have answered when it was written.
        if let Some(old) = &kept
            && let Some(footing) = self.footing(&old.word, &old.cosigners).await
        {
            kept = replace(folder, Some(old), Some(old.certificate.clone().with(footing))).await?;
        }
        Ok(kept.map(|kept| kept.word))
    }

    pub async fn without_name(&self, listing: Listing, folder: &Folder) -> anyhow::Result<Option<(Certificate, Word)>> {
        let Some((certificate, word)) = self.ask(listing, folder, true).await? else { return Ok(None) };
        Ok(Some((self.footing(&word, &[].into()).await.into_iter().fold(certificate, Certificate::with), word)))
    }

    async fn ask(
        &self,
        listing: Listing,
        folder: &Folder,
        is_nameless: bool,
    ) -> anyhow::Result<Option<(Certificate, Word)>> {
        let (client, item, first_day) =
            (listing.statement.sender, listing.statement.item, listing.statement.first_day());
        let sessions_seen = self.memory.sessions_seen(ItemMark::new(&client, item));
        let call = || Vouch { client, item, first_day, age: self.begun.elapsed(), sessions_seen, is_nameless };
        let signed = match self.patience.ask(|| self.shards.vouch(call())).await? {
            // Its sender gave its sessions another story.
            Err(why) if why.is::<Refusal>() => None,
            signed => signed?,
        };
        let Some(certificate) = signed.map(|signed| Certificate::new(listing, signed)) else { return Ok(None) };
        Ok(word_of(&certificate, folder).map(|word| (certificate, word)))
    }

    /// One that these cosigners and another have signed. No certificate fails for want of it, as no audit does.
    async fn footing(&self, word: &Word, beside: &BTreeSet<String>) -> Option<Footing> {
        let read = async |shard| {
            let checkpoint = timeout(CHECKPOINT_TIME, self.shards.read(shard, &Latest)).await.ok()?.ok()?;
            let size = checkpoint.verify(self.network, shard).ok()?.size;
            checkpoint.seems_cosigned().then_some((shard, checkpoint, size))
        };
        let read_all = async || join_all(self.shards.numbers().map(&read)).await.into_iter().flatten().collect();
        let has_more = |signers: BTreeSet<String>| signers.is_superset(beside) && signers != *beside;
        let all = self.cosigned.get_or_init(read_all).await.iter();
        for (shard, checkpoint, size) in all.filter(|(_, checkpoint, _)| has_more(checkpoint.cosigners())) {
            let call = Locate { client: word.sender, item: word.item, size: *size };
            if let Ok(Ok(Some(located))) = timeout(CHECKPOINT_TIME, self.shards.read(*shard, &call)).await {
                return Some(Footing::new(checkpoint.clone(), &located))
                    .filter(|it| it.check(word, self.network).is_some());
            }
        }
        None
    }
}

fn word_of(certificate: &Certificate, folder: &Folder) -> Option<Word> {
    Some(folder.check(certificate).ok()?.word)
}

#[cfg(test)]
mod tests {
    use alibi_base::PublicKey;
    use alibi_records::receipts::{Attempts, Doubt, ItemTag};

    use super::*;

    fn word(attempts: Attempts, name: Option<&str>) -> Word {
        Word {
            sender: PublicKey([1; 32]),
            sender_name: name.map(String::from),
            item: ItemTag([2; 16]),
            story: None,
            first_day: Day(1),
            last_day: Day(1),
            given_on: Day(2),
            policy: Default::default(),
            since: Day(1),
            attempts,
            circuits: Vec::new(),
            waived: Default::default(),
            left_out: 0,
            rests_on: None,
        }
    }

    #[test]
    fn a_word_that_awaits_a_bureau_is_asked_for_again_however_old_and_replaces_no_proof() {
        let whole = Attempts { sessions: 1, proved: 5, ..Attempts::default() };
        let [proved, unheard, lost] = [whole, whole.doubting(Doubt::Unheard), whole.doubting(Doubt::Loss)]
            .map(|attempts| Word { given_on: Day(999), ..word(attempts, None) });
        assert_eq!([&proved, &unheard, &lost].map(Word::is_final), [true, false, true]);
        assert!(
            proved.shows_more_than(&unheard) && !unheard.shows_more_than(&proved) && !unheard.shows_more_than(&lost)
        );
    }

    #[test]
    fn a_word_given_after_a_prune_or_a_revocation_shows_less_than_the_one_before() {
        let open = Attempts { sessions: 2, unclosed: 1, proved: 5, unproved: 3, ..Attempts::default() };
        let kept = word(open, Some("ana"));
        let compare = |newer: Word| (newer.shows_more_than(&kept), kept.shows_more_than(&newer));
        assert_eq!(compare(word(Attempts { unproved: 0, is_partial: true, ..open }, Some("ana"))), (false, true));
        assert_eq!(compare(word(open, None)), (false, true));
        assert_eq!(compare(word(Attempts { unclosed: 0, ..open }, Some("ana"))), (true, false));
    }
}
