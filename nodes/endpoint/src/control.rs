//! Answering a client's control messages.

use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_protocol::{Claims, Down, LeaseRequest, Up};
use alibi_records::receipts::{Hop, NotSaved};

use crate::backend::Backend;
use crate::caller::Caller;

/// A client that wants its saved notice sooner than this has no time for the log to gather runs.
const URGENT_MS: u16 = 100;

/// The most keys that a lease request may ask about, in either list.
const MAX_LEASE_KEYS: usize = 32;

/// An answer, and how long after its question it may wait for a data cell to ride on.
pub enum Answer {
    Now(Down, Duration),
    Later(Pin<Box<dyn Future<Output = Option<Down>>>>, Duration),
}

/// `None` if the message needs no answer, or gets none.
pub fn answer(backend: &Arc<Backend>, caller: &mut Caller, message: Up) -> Option<Answer> {
    match message {
        Up::Contacts => Some(Answer::Now(Down::Contacts(backend.contacts.lock().clone()), Duration::ZERO)),
        Up::Redeem(redemption) if caller.guest && redemption.is_signed(&caller.key) => {
            let (directory, invitation) = (backend.directory.clone(), caller.key);
            later(caller, 0, async move {
                Some(Down::Redeemed { accepted: directory.redeem(invitation, redemption.client).await.ok()? })
            })
        }
        Up::Redeem(_) => Some(Answer::Now(Down::Redeemed { accepted: false }, Duration::ZERO)),
        _ if caller.guest => None,
        Up::Lease(request) => lease(backend, caller, request),
        Up::Plan { nonce, request } => {
            let planners = backend.planners.clone();
            later(caller, 0, async move { Some(Down::Plan { nonce, answer: planners.plan(&request).await }) })
        }
        Up::Feedback(feedback) => {
            backend.planners.feedback(vec![feedback]);
            None
        }
        Up::Claims(claims) => save(backend, caller, claims),
    }
}

fn lease(backend: &Arc<Backend>, caller: &mut Caller, request: LeaseRequest) -> Option<Answer> {
    if request.landmarks.len().max(request.relays.len()) > MAX_LEASE_KEYS {
        return None;
    }
    caller.watch(request.relays.iter().copied(), &backend.directory.view());
    if !backend.must_read_for(&request) {
        return Some(Answer::Now(backend.lease(&request), Duration::from_millis(request.answer_within_ms.into())));
    }
    let backend = backend.clone();
    later(caller, request.answer_within_ms, async move { Some(backend.lease_after_read(&request).await) })
}

fn save(backend: &Backend, caller: &mut Caller, Claims { context, run, answer_within_ms }: Claims) -> Option<Answer> {
    let id = run.id();
    let refuse = |why| Some(Answer::Now(Down::NotSaved(id, why), Duration::ZERO));
    if let Some(context) = context {
        if context.session.client != caller.key || !context.fits() {
            return refuse(NotSaved::Malformed);
        }
        caller.watch(context.hops.iter().map(Hop::key), &backend.directory.view());
        caller.remember(*context);
    }
    let Some(context) = caller.context(&run.context) else { return refuse(NotSaved::NeedContext) };
    let (log, urgent) = (backend.log.clone(), answer_within_ms < URGENT_MS);
    let saving = async move {
        let (asked, outcome) = (Instant::now(), log.submit(context, run, urgent).await);
        tracing::debug!(after_us = asked.elapsed().as_micros(), "the log answered");
        Some(outcome.map_or_else(|why| Down::NotSaved(id, why), Down::Saved))
    };
    later(caller, answer_within_ms, saving).or_else(|| refuse(NotSaved::Busy))
}

fn later(caller: &Caller, within_ms: u16, answer: impl Future<Output = Option<Down>> + 'static) -> Option<Answer> {
    let errand = caller.errand()?;
    let answer = async move {
        let _errand = errand;
        answer.await
    };
    Some(Answer::Later(Box::pin(answer), Duration::from_millis(within_ms.into())))
}
