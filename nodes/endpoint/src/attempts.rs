//! Having the inbox remember each attempt at an item, since it may hold bytes of one that everyone else has lost.
//!
//! It is told only of sessions that the log has saved. So it names none that the witnesses lack, unless they have lost it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use alibi_protocol::mail::{self, Answer, Ask};
use alibi_records::receipts::{Attempt, ItemMark, SessionId};
use quick_cache::sync::Cache;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::config::Service;
use crate::connecting::connect_inbox;

const MOST_WAITING: usize = 1 << 14;
const RETRY_GAP: Duration = Duration::from_secs(1);
/// Longer than the inbox waits for its stores.
const NOTING_TIME: Duration = Duration::from_secs(15);
/// For an inbox that the file did not go to.
const RECALLING_TIME: Duration = Duration::from_secs(3);

pub struct AttemptNotes {
    inbox: String,
    waiting: mpsc::Sender<Attempt>,
    /// Those that are waiting, or were noted lately.
    seen: Cache<Attempt, ()>,
}

impl AttemptNotes {
    /// `None` if the bureau has no inbox for items.
    pub fn start(services: &BTreeMap<String, Service>) -> Option<Self> {
        let inbox = services.get(mail::SERVICE).filter(|it| it.is_inbox(mail::SERVICE))?.address.clone();
        let (waiting, queue) = mpsc::channel(MOST_WAITING);
        tokio::spawn(hand_over(inbox.clone(), queue));
        Some(Self { inbox, waiting, seen: Cache::new(MOST_WAITING) })
    }

    /// If too many are waiting, it is left to the session's next receipt.
    pub fn note(&self, attempt: Attempt) {
        if self.seen.get(&attempt).is_none() && self.waiting.try_send(attempt).is_ok() {
            self.seen.insert(attempt, ());
        }
    }

    /// `None` if the inbox's word `is_needed`, and it is silent or cannot read its stores.
    pub async fn recall(&self, item: ItemMark, is_needed: bool) -> Option<Vec<SessionId>> {
        match ask(&self.inbox, Ask::Attempts(item), if is_needed { NOTING_TIME } else { RECALLING_TIME }).await {
            Ok(Answer::Attempts(sessions)) => Some(sessions),
            _ if is_needed => None,
            _ => Some(Vec::new()),
        }
    }

    /// Whether the inbox hangs up when it is asked for notes, as one of release 0.7.0 does.
    pub async fn is_inbox_outdated(&self, patience: Duration) -> bool {
        let asked = timeout(patience, ask(&self.inbox, Ask::Attempts(ItemMark([0; _])), patience)).await;
        matches!(asked, Ok(Err(why)) if matches!(why.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset))
    }
}

async fn hand_over(inbox: String, mut queue: mpsc::Receiver<Attempt>) {
    while let Some(attempt) = queue.recv().await {
        loop {
            match ask(&inbox, Ask::NoteAttempt(attempt), NOTING_TIME).await {
                Ok(Answer::Noted) => break,
                // The service has only an inbox's name.
                Err(why) if why.kind() == ErrorKind::InvalidData => break,
                _ => sleep(RETRY_GAP).await,
            }
        }
    }
}

async fn ask(inbox: &str, ask: Ask, patience: Duration) -> io::Result<Answer> {
    let connection = connect_inbox(inbox).await.map_err(io::Error::other)?;
    timeout(patience, alibi_inbox::mail::ask_for_editor(connection, &ask)).await?
}
