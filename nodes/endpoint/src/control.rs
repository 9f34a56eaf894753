//! Answering a client's control messages.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_planner::Report;
use alibi_protocol::advice;
use alibi_protocol::{Claims, Down, LeaseRequest, Up};
use alibi_records::receipts::{Context, Day, Hop, ItemTag, NotSaved, Run, SessionId};

use crate::caller::Caller;
use crate::leases::{self, Directory};

/// The most keys that a lease request may ask about, in either list.
const MAX_LEASE_KEYS: usize = 32;
/// So many fit in a message. A reporter who has missed more changes of keys needs a new file.
const MOST_SUCCESSIONS: usize = 128;

/// What an endpoint must find out before it can answer.
pub enum Question {
    Contacts {
        client: PublicKey,
        vouched: bool,
    },
    /// For the directory.
    Redeem {
        invitation: PublicKey,
        client: PublicKey,
    },
    /// It needs a read of the directory that begins now.
    Lease(LeaseRequest),
    /// For a planner.
    Plan {
        client: PublicKey,
        nonce: u32,
        request: Box<advice::Request>,
    },
    /// For the log.
    Save {
        context: Arc<Context>,
        run: Run,
        /// How long its client can do without the answer.
        patience: Duration,
    },
    TryLog(PublicKey),
    /// See [`Up::Inquiry`].
    Inquiry {
        client: PublicKey,
        item: Option<(ItemTag, Day)>,
        running: Option<SessionId>,
    },
    TryInbox(String),
}

/// An answer, and how long after its question it may wait for a data cell to ride on.
#[allow(clippy::large_enum_variant, reason = "it is only returned, and a box would cost each run an allocation")]
pub(crate) enum Answer {
    Now(Down, Duration),
    /// With the token that counts it against its circuit.
    Later(Question, Duration, Arc<()>),
    PassOn(Report),
}

/// `None` if the message gets no answer.
pub(crate) fn answer(
    endpoint: &PublicKey,
    circuit_key: &[u8; 32],
    directory: &impl Directory,
    caller: &mut Caller,
    message: Up,
    now: Stamp,
) -> Option<Answer> {
    match message {
        Up::Contacts => later(caller, 0, Question::Contacts { client: caller.key, vouched: false }),
        Up::VouchedContacts => later(caller, 0, Question::Contacts { client: caller.key, vouched: true }),
        Up::Redeem(redemption) if caller.admission.is_none() && redemption.is_signed(&caller.key) => {
            later(caller, 0, Question::Redeem { invitation: caller.key, client: redemption.client })
        }
        Up::Redeem(_) => Some(Answer::Now(Down::Redeemed { accepted: false }, Duration::ZERO)),
        _ if caller.admission.is_none() => None,
        Up::Lease(request) => lease(endpoint, circuit_key, directory, caller, request, now),
        Up::Plan { nonce, request } => {
            later(caller, 0, Question::Plan { client: caller.key, nonce, request: request.into() })
        }
        Up::Successions(after) => {
            let view = directory.view();
            let later = view.roster.successions_after(after).take(MOST_SUCCESSIONS).collect();
            Some(Answer::Now(Down::Successions(later, view.head?.into()), Duration::ZERO))
        }
        Up::Feedback(feedback) => Some(Answer::PassOn(Report::new(&caller.key, feedback))),
        Up::TryLog => later(caller, 0, Question::TryLog(caller.key)),
        Up::Inquiry { item, running } => later(caller, 0, Question::Inquiry { client: caller.key, item, running }),
        Up::TryInbox(service) => later(caller, 0, Question::TryInbox(service)),
        Up::Claims(claims) => save(directory, caller, claims),
    }
}

fn lease(
    endpoint: &PublicKey,
    circuit_key: &[u8; 32],
    directory: &impl Directory,
    caller: &mut Caller,
    request: LeaseRequest,
    now: Stamp,
) -> Option<Answer> {
    if request.landmarks.len().max(request.relays.len()) > MAX_LEASE_KEYS {
        return None;
    }
    caller.watch(request.relays.iter().copied(), &directory.view());
    if request.fresh || directory.view().number() < request.at_least {
        return later(caller, request.answer_within_ms, Question::Lease(request));
    }
    let within = Duration::from_millis(request.answer_within_ms.into());
    Some(Answer::Now(leases::lease(endpoint, circuit_key, directory, &request, now), within))
}

fn save(directory: &impl Directory, caller: &mut Caller, claims: Claims) -> Option<Answer> {
    let Claims { context, run, notice_within_ms } = claims;
    let id = run.id();
    // Silence would have her repeat it again, and then doubt her circuit.
    if caller.is_saving(id) {
        return Some(Answer::Now(Down::StillSaving(id), Duration::ZERO));
    }
    let refuse = |why| Some(Answer::Now(Down::NotSaved(id, why), Duration::ZERO));
    if let Some(context) = context {
        if context.session.client != caller.key || !context.fits() {
            return refuse(NotSaved::Malformed);
        }
        caller.watch(context.hops.iter().map(Hop::key), &directory.view());
        caller.remember(*context);
    }
    let Some(context) = caller.context(&run.context) else { return refuse(NotSaved::NeedContext) };
    let Some(token) = caller.errand(Some(id)) else { return refuse(NotSaved::Busy) };
    let within = Duration::from_millis(notice_within_ms.into());
    Some(Answer::Later(Question::Save { context, run, patience: within }, within, token))
}

fn later(caller: &mut Caller, within_ms: u16, question: Question) -> Option<Answer> {
    Some(Answer::Later(question, Duration::from_millis(within_ms.into()), caller.errand(None)?))
}
