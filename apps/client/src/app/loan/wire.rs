//! How a command finds her app, and what the two say.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use alibi_base::{Home, codec, version};
use alibi_proof::{Policy, Timing, Timings, Verdict};
use alibi_protocol::advice::Purpose;
use alibi_protocol::mail::read_frame;
use alibi_protocol::service::{Reply, Request};
use alibi_protocol::upload::frame;
use alibi_records::receipts::{ClaimId, SessionId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{Bureaus, Flow, NoReply, Profile, Status};

pub const MAX_FRAME_BYTES: u32 = 1 << 20;
pub const HEARTBEAT: Duration = Duration::from_secs(5);

/// What a command says first.
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// The answer is her key's seed.
    Key,
    /// The answer is a [`Told::Status`], and then the loan runs.
    Borrow(Terms),
}

/// All of a profile that a command can choose.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub timing: Timing,
    pub bureaus: Bureaus,
    pub policy: Policy,
    pub max_unproved: Option<u32>,
    pub story: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub enum Ask {
    Offer { number: u64, request: Request, is_careful: bool },
    KeepTo(String),
    Hush,
    Close,
    Abandon,
}

#[derive(Serialize, Deserialize)]
pub enum Told {
    /// [`Status::Stopped`] ends the loan.
    Status(Status),
    Flow(Flow),
    Bell(u64),
    Reply {
        number: u64,
        reply: Result<Reply, NoReply>,
        sent_to: Option<(String, SessionId)>,
    },
    Verdict {
        number: u64,
        verdict: (Verdict, Option<Timings>),
    },
    Ended {
        number: u64,
        saved: Option<(ClaimId, Verdict)>,
    },
    /// Comes at each [`HEARTBEAT`].
    Alive,
}

impl Terms {
    /// `None` if the session must be the command's alone: its record names an item, or she has set it a count.
    pub fn of(profile: &Profile) -> Option<Self> {
        // The key, town, contacts and consent are those of her home.
        let Profile {
            timing,
            bureaus,
            policy,
            max_unproved,
            story,
            purpose: Purpose::Send,
            stop_after: None,
            item: None,
            local_ip: None,
            identity: _,
            hint: _,
            contacts: _,
            start_anywhere: _,
        } = profile.clone()
        else {
            return None;
        };
        Some(Self { timing, bureaus, policy, max_unproved, story })
    }
}

/// The name of an abstract socket, which leaves no file behind and cannot be reached from another network namespace.
pub fn name(home: &Home) -> io::Result<String> {
    let folder = home.path().metadata()?;
    Ok(format!("alibi-{}-{}-{}", version::RELEASE, folder.dev(), folder.ino()))
}

/// Any user can take such a name or call it, so each end asks the kernel who the other is.
pub fn is_own(socket: impl AsFd) -> bool {
    rustix::net::sockopt::socket_peercred(socket).is_ok_and(|peer| peer.uid == rustix::process::geteuid())
}

/// Dropping the sender hangs up, once all that it was given is written.
pub fn channels<Out, In>(stream: UnixStream) -> (UnboundedSender<Out>, UnboundedReceiver<In>)
where
    Out: Serialize + Send + 'static,
    In: DeserializeOwned + Send + 'static,
{
    let ((send, mut unsent), (heard, receive)) = (unbounded_channel::<Out>(), unbounded_channel());
    let (reading, mut writing) = stream.into_split();
    tokio::spawn(async move {
        while let Some(bytes) = unsent.recv().await.map(|message| frame(&message)) {
            writing.write_all(&bytes).await?;
        }
        io::Result::Ok(())
    });
    tokio::spawn(async move {
        let mut reading = BufReader::new(reading);
        while read_frame(&mut reading, MAX_FRAME_BYTES).await.is_ok_and(|message| heard.send(message).is_ok()) {}
    });
    (send, receive)
}

/// For fuzzing: whether these bytes are something that either end says. None stands for more than it brought.
pub fn reads_as_message(input: &[u8]) -> bool {
    fn reads_as<T: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
        codec::decode::<T>(input).inspect(|message| assert!(codec::encode(message).len() <= input.len())).is_ok()
    }
    reads_as::<Call>(input) | reads_as::<Ask>(input) | reads_as::<Told>(input)
}
