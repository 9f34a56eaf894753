//! Getting each item's certificate from the log.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::files;
use alibi_log::calls::{Latest, Refusal};
use alibi_log::{Locate, Shards, Vouch};
use alibi_records::Network;
use alibi_records::footing::Footing;
use alibi_records::receipts::Checkpoint;
use alibi_records::word::Word;
use alibi_verify::{Certificate, Listing};
use anyhow::{Context, ensure};
use futures_util::future::join_all;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use crate::folder::Folder;

const ANSWER_TIME: Duration = Duration::from_secs(30);
/// A replica waits 10 s for a cosigner.
const CHECKPOINT_TIME: Duration = Duration::from_secs(12);
/// An item can be fetched a moment before its sender's last receipts are saved.
const CLOSING_TIME: Duration = Duration::from_secs(3);
const ASK_GAP: Duration = Duration::from_millis(300);
/// A sender who was cut off brings her last receipts when she next connects. They are looked for during so many days.
const OPEN_DAYS: u16 = 30;

pub struct Certifier<'a> {
    shards: &'a Shards,
    network: &'a Network,
    /// No other item then waits for the log.
    has_failed: AtomicBool,
    /// Every item was stored before this wait began, so all share it.
    closed_by: Instant,
    /// Each shard's checkpoint that a cosigner has signed. All items share them, since each was opened before they were read.
    cosigned: OnceCell<Vec<(u16, Checkpoint, u64)>>,
}

impl<'a> Certifier<'a> {
    /// Call it once the bureaus have listed their items.
    pub fn new(shards: &'a Shards, network: &'a Network) -> Self {
        Self {
            shards,
            network,
            has_failed: AtomicBool::new(false),
            closed_by: Instant::now() + CLOSING_TIME,
            cosigned: OnceCell::new(),
        }
    }

    /// Writes the certificate in an item's folder, unless one is there that no later one would better.
    ///
    /// `None` if the log has no word on the item, or the editor has removed its list of files.
    pub async fn certify(&self, folder: &Folder) -> anyhow::Result<Option<Word>> {
        let (path, kept) = (folder.path.join(Certificate::FILE), folder.certificate());
        let mut word = kept.as_ref().and_then(|certificate| word_of(certificate, folder));
        let write = |certificate: &Certificate| {
            files::write_durably(&path, certificate.to_json().as_bytes()).with_context(|| path.display().to_string())
        };
        // No cosigner may have answered when it was written.
        if let Some((kept, word)) = kept.filter(|kept| !kept.has_checkpoint()).zip(word.as_ref())
            && let Some(footing) = self.footing(word).await
        {
            write(&kept.with(footing))?;
        }
        let is_final =
            |word: &Word| word.attempts.is_counted() || word.given_on.0.saturating_sub(word.last_day.0) > OPEN_DAYS;
        let patience = if word.is_none() { self.closed_by } else { Instant::now() };
        while !word.as_ref().is_some_and(is_final)
            && let Ok(listing) = Listing::read(&folder.path)
            && let Some((certificate, newer)) =
                self.ask(listing, folder).await.inspect_err(|_| self.has_failed.store(true, Relaxed))?
        {
            write(&self.footing(&newer).await.into_iter().fold(certificate, Certificate::with))?;
            if is_final(word.insert(newer)) || Instant::now() >= patience {
                break;
            }
            sleep(ASK_GAP).await;
        }
        Ok(word)
    }

    async fn ask(&self, listing: Listing, folder: &Folder) -> anyhow::Result<Option<(Certificate, Word)>> {
        ensure!(!self.has_failed.load(Relaxed), "the log did not answer for another item");
        let call = Vouch { client: listing.statement.sender, item: listing.statement.item };
        let signed = match timeout(ANSWER_TIME, self.shards.vouch(call)).await.ok().context("the log did not answer")? {
            // Its sender gave its sessions another story.
            Err(why) if why.is::<Refusal>() => None,
            signed => signed?,
        };
        let Some(certificate) = signed.map(|signed| Certificate::new(listing, signed)) else { return Ok(None) };
        let word = word_of(&certificate, folder);
        ensure!(word.as_ref().is_none_or(|word| !word.attempts.is_unanswered), "a shard of the log did not answer");
        Ok(word.map(|word| (certificate, word)))
    }

    /// No certificate fails for want of this, as no audit does.
    async fn footing(&self, word: &Word) -> Option<Footing> {
        let read = async |shard| {
            let checkpoint = timeout(CHECKPOINT_TIME, self.shards.read(shard, &Latest)).await.ok()?.ok()?;
            let size = checkpoint.verify(self.network, shard).ok()?.size;
            checkpoint.seems_cosigned().then_some((shard, checkpoint, size))
        };
        let read_all = async || join_all(self.shards.numbers().map(&read)).await.into_iter().flatten().collect();
        for (shard, checkpoint, size) in self.cosigned.get_or_init(read_all).await {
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
    Some(folder.check(certificate).ok()?.word.clone())
}
