//! The short way to use a [`Client`]: open one, send messages, and take each one's reply and receipt.

use std::time::Duration;

use alibi_base::BadInput;
use alibi_proof::{Verdict, Waiver};
use alibi_protocol::service::{Failure, Fate, Reply, Request};
use alibi_records::receipts::ClaimId;
use tokio::sync::oneshot;

use crate::{Client, NoReply, Refusal, Reporter, Settings, Unfinished};

/// Each says whether the service can have the message, and so whether it is safe to send it again.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// Her home, her policy or the story's label cannot be used as it is. Nothing was sent.
    #[error(transparent)]
    BadInput(#[from] BadInput),
    /// This machine gave the client no socket, thread or file. Nothing was sent.
    #[error("the client cannot start: {0}")]
    Host(String),
    /// Nothing was sent, and there is no receipt. The cause says what would work.
    #[error("nothing was sent: {0}")]
    Refused(Refusal),
    /// It reached the bureau, and has a receipt, but the service does not have it.
    #[error("not delivered: {0}")]
    NotDelivered(Failure),
    /// The service may have it, so a new message could arrive as a second copy. The bureau's word is here if it gave any.
    #[error("the message may have arrived, but no reply came")]
    Unanswered(Option<Failure>),
    /// The service has it, and its reply does not fit a round trip.
    #[error("delivered, but the reply is too large")]
    ReplyTooLarge,
    /// The client stopped before the log had saved everything. This says nothing of the delivery.
    #[error(transparent)]
    Unfinished(#[from] Unfinished),
}

/// A message on its way. Dropping it does not call it back.
pub struct Message {
    client: Client,
    coming: oneshot::Receiver<Result<Reply, NoReply>>,
    reply: Option<Result<Vec<u8>, Error>>,
    saved: oneshot::Receiver<(ClaimId, Verdict)>,
}

/// A round trip's receipt, which a majority of the log's replicas have on disk.
#[derive(Debug, Clone, PartialEq)]
pub struct Receipt {
    /// By this an editor's audit names it.
    pub id: ClaimId,
    /// The log's. It is Unproved if the message had to be sent again.
    pub verdict: Verdict,
    /// What the verdict says nothing of. It is empty unless the client's [profile](crate::Profile) consents to waive.
    pub waived: Waiver,
}

impl Receipt {
    /// Whether all of her policy is Proved.
    pub fn is_proved(&self) -> bool {
        self.verdict.is_proved() && self.waived.is_empty()
    }
}

impl Client {
    /// Starts a session under her saved policy. An editor finds its receipts by the `story`. It does not wait for the network.
    ///
    /// End it with [`Self::close`] whatever happens: without the session's count, an audit says that something may be missing.
    ///
    /// # Errors
    ///
    /// [`Error::BadInput`], [`Error::Host`] or [`Error::Refused`].
    pub fn open(reporter: &Reporter, story: Option<&str>) -> Result<Self, Error> {
        let profile = reporter.profile(Settings::default(), story.map(String::from))?;
        Self::start(reporter, profile).map_err(|why| match (why.downcast_ref(), why.downcast_ref()) {
            (Some(cause), _) => Error::Refused(Refusal::clone(cause)),
            (_, Some(mistake)) => Error::BadInput(BadInput::clone(mistake)),
            _ => Error::Host(format!("{why:#}")),
        })
    }

    /// Sends a message to one of the bureau's services, which gets it at most once. Any number may be on their way.
    pub fn send(&self, service: &str, body: impl Into<Vec<u8>>) -> Message {
        let trip = self.round_trip(Request::Message { service: service.to_owned(), body: body.into() });
        Message { client: self.clone(), coming: trip.reply, reply: None, saved: trip.saved }
    }
}

impl Message {
    /// Waits for the service's reply, which never waits for the receipt.
    ///
    /// # Errors
    ///
    /// [`Error::Refused`], [`Error::NotDelivered`], [`Error::Unanswered`] or [`Error::ReplyTooLarge`].
    pub async fn reply(&mut self) -> Result<&[u8], Error> {
        let reply = match self.reply.take() {
            Some(known) => known,
            None => read((&mut self.coming).await.unwrap_or(Err(NoReply::Lost))),
        };
        self.reply.insert(reply).as_deref().map_err(Error::clone)
    }

    /// Waits until the log has saved its receipt, Proved or not. One that is late is still saved, by this client or her next.
    ///
    /// # Errors
    ///
    /// [`Error::Refused`] or [`Error::Unfinished`].
    pub async fn receipt(mut self, patience: Duration) -> Result<Receipt, Error> {
        let saved = async {
            if let Err(refused @ Error::Refused(_)) = self.reply().await {
                return Err(refused);
            }
            let (id, verdict) = (&mut self.saved).await.or(Err(Unfinished::Unsaved))?;
            Ok(Receipt { id, verdict, waived: self.client.waived() })
        };
        tokio::time::timeout(patience, saved).await.or(Err(Unfinished::Unsaved))?
    }
}

fn read(reply: Result<Reply, NoReply>) -> Result<Vec<u8>, Error> {
    match reply {
        Ok(Reply::Body(body)) => Ok(body),
        Ok(Reply::Failed(failure)) => Err(match failure.fate() {
            Fate::NotDelivered => Error::NotDelivered(failure),
            Fate::Unknown => Error::Unanswered(Some(failure)),
            Fate::Delivered => Error::ReplyTooLarge,
        }),
        Err(NoReply::Refused(cause)) => Err(Error::Refused(cause)),
        Ok(Reply::Done | Reply::Slice(_) | Reply::Opened(_)) | Err(NoReply::Lost) => Err(Error::Unanswered(None)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_error_says_whether_the_service_can_have_the_message() {
        let (refused, unsaved) = (Error::Refused(Refusal::NoCircuit), Error::Unfinished(Unfinished::Unsaved));
        for (answer, reply, receipt) in [
            (Ok(Reply::Body(b"yes".into())), Ok(&b"yes"[..]), &unsaved),
            (Err(NoReply::Refused(Refusal::NoCircuit)), Err(refused.clone()), &refused),
            (Err(NoReply::Lost), Err(Error::Unanswered(None)), &unsaved),
            (Ok(Reply::Failed(Failure::Busy)), Err(Error::NotDelivered(Failure::Busy)), &unsaved),
            (Ok(Reply::Failed(Failure::NoReply)), Err(Error::Unanswered(Some(Failure::NoReply))), &unsaved),
            (Ok(Reply::Failed(Failure::ReplyTooLarge)), Err(Error::ReplyTooLarge), &unsaved),
        ] {
            let mut message = Client::answering(move |_| answer.clone()).send("echo", "hello");
            assert_eq!(message.reply().await, reply);
            assert_eq!(message.reply().await, reply);
            assert_eq!(message.receipt(Duration::MAX).await.as_ref(), Err(receipt));
        }
    }
}
