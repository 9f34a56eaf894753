//! Asking a bureau who edits a story, and asking its inbox about parcels.

use std::io;
use std::time::Duration;

use alibi_base::wire;
use alibi_protocol::Findings;
use alibi_protocol::mail::{self, Answer, Ask, Held, MAX_ANSWER_BYTES, Search};
use alibi_protocol::service::{Failure, Reply, Request, UPLOAD_PORT};
use alibi_protocol::upload::{UploadId, frame};
use alibi_records::Network;
use alibi_records::keyholders::{Keyholders, Keyring};
use alibi_records::masthead::Masthead;
use alibi_records::receipts::{Day, Doubt, ItemTag, Session};
use alibi_records::verdict::Testimony;
use alibi_stream::{Carrier, PIECE_BYTES, Stream, StreamError};
use anyhow::Context;
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::proved::{ProvedOnly, Unbrought};
use super::{Host, Item, unless_stopped};
use crate::transfer::{Line, News};
use alibi_client::{Profile, Reporter};

/// How long to wait for a session's last receipts.
pub const CLOSE_PATIENCE: Duration = Duration::from_secs(15);
const LIST_PATIENCE: Duration = Duration::from_secs(45);
/// For a span over the slowest link, or for the inbox to read a parcel through.
pub const READ_PATIENCE: Duration = Duration::from_secs(600);
/// A replica that has just started, or a bureau that is down, holds up the log's answer for 5 s.
const LOG_PATIENCE: Duration = Duration::from_secs(15);
const HANG_UP_PATIENCE: Duration = Duration::from_secs(1);

/// No other session may follow by itself.
#[derive(Debug, thiserror::Error)]
#[error("the asking has stopped at your --stop-after")]
pub struct Spent;

/// Does some work in a session that names no story. It fails as [`Spent`] if it is, whatever became of the work.
pub async fn in_session<T, F: Future<Output = anyhow::Result<T>>>(
    reporter: &Reporter,
    profile: Profile,
    host: &impl Host,
    work: impl FnOnce(Line) -> F,
) -> anyhow::Result<T> {
    let profile = Profile { story: None, item: None, ..profile };
    let line = unless_stopped(host, host.connect(reporter, profile)).await?;
    let done = unless_stopped(host, work(line.clone())).await;
    hang_up(&line, host).await.and(done)
}

/// Ends a session that has only asked, and fails only as [`Spent`].
pub async fn hang_up(line: &Line, host: &impl Host) -> anyhow::Result<()> {
    line.client().hush();
    line.close(CLOSE_PATIENCE).await.1.ok();
    line.client().waived().if_any().into_iter().for_each(|waived| host.tell_waived(waived));
    anyhow::ensure!(!line.is_spent(), Spent);
    Ok(())
}

/// Who edits a story: as the directory signed it, and as she has checked it.
pub struct Editors {
    pub keyring: Keyring,
    pub masthead: Masthead,
    pub holders: Keyholders,
}

/// As of a moment after this call began.
pub async fn masthead(line: &Line, reporter: &Reporter, story: &str) -> anyhow::Result<Editors> {
    let nonce = rand::random();
    let reply = match line.call(Request::Masthead { story: story.into(), nonce }).await? {
        Reply::Failed(why) => return Err(why).context("cannot learn who edits the story"),
        reply => reply,
    };
    // Her client may have followed a change of keys since her home was opened.
    let network = Network::of(&reporter.home)?;
    let checked = wire::read::<Keyring>(reply.cargo()).ok().and_then(|keyring| {
        let (masthead, holders) = keyring.verify(&network, &reporter.identity.public(), story)?;
        let masthead = masthead.clone();
        (masthead.nonce == nonce).then_some(Editors { keyring, masthead, holders })
    });
    checked
        .context("the bureau's list of the story's editors is old, or is not signed as it must be; tell the operator")
}

#[derive(Debug, thiserror::Error)]
#[error("the operator has disowned a machine, and the log has not said whether it timed your items")]
pub struct Unjudged;

/// What the log has of an item that has no attempt under way. `None` if it does not say soon.
pub async fn attempts(line: &Line, item: ItemTag, first_day: Day) -> Option<Testimony> {
    let (findings, _) = timeout(LOG_PATIENCE, line.client().inquire(Some((item, first_day)))).await.ok()??;
    findings.item.map(|(_, attempts, grounds)| Testimony { attempts, grounds })
}

/// What the log knows of an item's present tag.
#[derive(Clone, Copy, PartialEq)]
pub enum Seen {
    Never,
    Begun,
    /// It has her word that all of the item has gone to a bureau, or that it goes on with more waived. Or it may have lost that.
    GoneOn,
}

async fn findings(line: &Line, tag: ItemTag, first_day: Day) -> anyhow::Result<Findings> {
    let found = timeout(LOG_PATIENCE, line.client().inquire(Some((tag, first_day)))).await.ok().flatten();
    Ok(*found.context("the log has not said whether the item has arrived before")?.0)
}

pub async fn is_delivered(line: &Line, tag: ItemTag) -> anyhow::Result<bool> {
    Ok(findings(line, tag, Session::ANY_DAY).await?.is_delivered)
}

pub async fn seen(line: &Line, item: &Item) -> anyhow::Result<Seen> {
    let findings = findings(line, item.tag, item.first_day()).await?;
    Ok(match findings.item {
        _ if findings.is_delivered || item.waived().and(&findings.waived) != item.waived() => Seen::GoneOn,
        Some((_, attempts, _)) if matches!(attempts.doubt, Some(Doubt::Loss | Doubt::Pruned)) => Seen::GoneOn,
        Some((_, attempts, _)) if attempts.sessions > 0 => Seen::Begun,
        _ => Seen::Never,
    })
}

/// Whether a visit has failed because no instance of the bureau lists an inbox. It then has nothing, as if it had left.
pub fn has_no_inbox(why: &anyhow::Error) -> bool {
    matches!(why.downcast_ref(), Some(StreamError::<Unbrought>::Endpoint(Failure::Unlisted { .. })))
}

/// A connection to a bureau's inbox. All that is read from it came by Proved round trips.
pub struct Counter {
    pipe: DuplexStream,
    has_answered: bool,
}

impl Counter {
    pub async fn visit<T>(line: &Line, talk: impl AsyncFnOnce(&mut Self) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let (news, nudge, (mut pipe, theirs)) = (News::of(line), Notify::new(), tokio::io::duplex(PIECE_BYTES));
        let stream = Stream::open(ProvedOnly(line.clone()), mail::SERVICE, UPLOAD_PORT).await?;
        pipe.write_all(mail::MARK).await?;
        let mut counter = Self { pipe, has_answered: false };
        let outcome = tokio::select! {
            // A stream that fails closes the pipe, and knows better why.
            biased;
            Err(why) = stream.carry_pipe(theirs, &nudge) => Err(why.into()),
            outcome = talk(&mut counter) => outcome,
            never = news.pass_on(stream.id(), &nudge) => never,
        };
        timeout(HANG_UP_PATIENCE, stream.close(false)).await.ok();
        outcome
    }

    pub async fn list(&mut self, search: Search) -> anyhow::Result<Vec<Held>> {
        self.ask(&Ask::List(search)).await?;
        match self.answer(LIST_PATIENCE).await? {
            Answer::Listed(held) => Ok(held),
            other => Err(other.into_failure().into()),
        }
    }

    /// Whether the bureau has removed this parcel, which it does not list, on purpose.
    pub async fn has_removed(&mut self, parcel: UploadId) -> anyhow::Result<bool> {
        self.ask(&Ask::Inspect(parcel)).await?;
        match self.answer(READ_PATIENCE).await? {
            Answer::Failed(mail::Failure::Removed) => Ok(true),
            Answer::Failed(mail::Failure::NoCopy) | Answer::Inspected => Ok(false),
            other => Err(other.into_failure().into()),
        }
    }

    pub async fn ask(&mut self, ask: &Ask) -> io::Result<()> {
        self.pipe.write_all(&frame(ask)).await
    }

    pub async fn answer(&mut self, patience: Duration) -> anyhow::Result<Answer> {
        let answer = async {
            if !std::mem::replace(&mut self.has_answered, true) {
                mail::read_mark(&mut self.pipe).await?;
            }
            mail::read_frame(&mut self.pipe, MAX_ANSWER_BYTES).await
        };
        Ok(timeout(patience, answer).await.or(Err(mail::Failure::InboxDown))?.or(Err(mail::Failure::Garbled))?)
    }
}
