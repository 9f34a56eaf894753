//! What the directory says of an item as it is opened: whether its story is still hers, and who its sender is.
//!
//! The directory checks each read. But many items are on their way at once, and may wait in a paused program for any time.

use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use alibi_log::Shards;
use alibi_protocol::mail::Failure;
use alibi_records::masthead::{Masthead, SignedMasthead};
use alibi_records::roster::Member;

use crate::desk::newsroom;

/// How long the directory's word lasts from when she asked for it. It doubles while her line takes over half of that.
const FIRST_TERM: Duration = Duration::from_secs(1);

pub struct Entitlement {
    shards: Shards,
    /// Held while she asks, so that all the items share one call.
    next_term: tokio::sync::Mutex<Duration>,
    word: Mutex<Option<Word>>,
}

struct Word {
    editor: Member,
    /// By the wall clock, which runs on while her machine sleeps.
    asked: SystemTime,
    term: Duration,
}

impl Entitlement {
    pub fn new(shards: Shards) -> Self {
        Self { shards, next_term: FIRST_TERM.into(), word: Mutex::default() }
    }

    /// Asks again if the last word has half run out. Do this beside a download, so that nothing waits for it afterwards.
    pub async fn renew(&self) -> anyhow::Result<()> {
        let mut term = self.next_term.lock().await;
        if self.by_word(|word, age| (2 * age < word.term).then_some(())).is_none() {
            let asked = SystemTime::now();
            let editor = newsroom(&self.shards, Vec::new()).await?.editor;
            *self.word.lock().expect("no holder panics") = Some(Word { editor, asked, term: *term });
            if asked.elapsed().is_ok_and(|taken| 2 * taken > *term) {
                *term *= 2;
            }
        }
        Ok(())
    }

    pub async fn check(&self, story: &str) -> anyhow::Result<()> {
        loop {
            match self.by_word(|word, age| (age < word.term).then(|| word.editor.edits(story))) {
                Some(is_hers) => return is_hers.then_some(()).ok_or(Failure::NotYours.into()),
                None => self.renew().await?,
            }
        }
    }

    /// The masthead's name. If only a retired key vouches for that, it is the directory's, or else there is none.
    pub async fn sender(&self, signed: &SignedMasthead, masthead: &Masthead) -> anyhow::Result<String> {
        if signed.is_by_key_in_force(self.shards.network()) {
            return Ok(masthead.name.clone());
        }
        let present = newsroom(&self.shards, vec![masthead.reporter]).await?.reporters.remove(&masthead.reporter);
        Ok(present.unwrap_or_else(|| format!("the unknown key {:.12}", masthead.reporter)))
    }

    fn by_word<T>(&self, read: impl FnOnce(&Word, Duration) -> Option<T>) -> Option<T> {
        let word = self.word.lock().expect("no holder panics");
        word.as_ref().and_then(|word| read(word, word.asked.elapsed().ok()?))
    }
}
