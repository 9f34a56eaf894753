//! The client at the other end of a circuit, and whether it may be there.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, PublicKey};
use alibi_directory::View;
use alibi_onion::endpoint::Hello;
use alibi_onion::watch::LastLink;
use alibi_protocol::Dismissal;
use alibi_records::credential::Admission;
use alibi_records::receipts::{Context, RunId};

use crate::once::{Sender, Senders};

/// A client that drains an old outbox sends runs of several circuits through one.
const REMEMBERED_CONTEXTS: usize = 8;
const WATCHED_LANDMARKS: usize = 8;
/// The questions that one circuit may have waiting on the log, the planners or the directory.
const MAX_ERRANDS: usize = 256;

/// What the endpoint keeps for each circuit.
pub struct Caller {
    pub key: PublicKey,
    /// `None` for a guest, who came with an invitation and may only redeem it.
    pub admission: Option<Admission>,
    /// `None` if the circuit carries no payload.
    pub sender: Option<Sender>,
    pub link: LastLink,
    contexts: VecDeque<(Hash, Arc<Context>)>,
    /// Landmarks that it has said it relies on.
    landmarks: Vec<PublicKey>,
    /// Each errand's token, and the run that it is saving, if any.
    errands: Vec<(Weak<()>, Option<RunId>)>,
}

impl Caller {
    /// For a `greeting` whose signature holds, and whose key is a reporter's or an invitation's.
    pub fn admit(
        hello: &Hello<'_>,
        greeting: &alibi_protocol::Hello,
        admission: Option<Admission>,
        endpoint: &PublicKey,
        view: &View,
        senders: &Senders,
    ) -> Result<Self, Dismissal> {
        if admission.is_none() && hello.carries_payload {
            return Err(Dismissal::NotEnrolled);
        }
        let mut caller = Self {
            key: greeting.key,
            admission,
            sender: None,
            link: hello.link,
            contexts: VecDeque::new(),
            landmarks: Vec::new(),
            errands: Vec::new(),
        };
        caller.may_stay(endpoint, view)?;
        caller.sender = hello.carries_payload.then(|| senders.find(greeting.key, greeting.sender));
        caller.may_stay(endpoint, view)?;
        // Only a payload circuit takes early cells, which could be played again with it.
        let is_new = !hello.carries_payload || senders.is_new_hello(&hello.binding);
        is_new.then_some(caller).ok_or(Dismissal::Repeated)
    }

    /// A revoked client loses its circuits at once. So does one whose proofs would rest on a suspended anchor,
    /// which its lease alone would let it use for some seconds more. An endpoint that is not steady carries no payload.
    pub fn may_stay(&self, endpoint: &PublicKey, view: &View) -> Result<(), Dismissal> {
        // A key that was a reporter's may now be an invitation's.
        if self.admission.is_some() && view.revocations.has(&self.key) {
            return Err(Dismissal::NotEnrolled);
        }
        if self.admission.is_some_and(|admission| !view.revocations.covers(&admission)) {
            return Err(Dismissal::Lapsed);
        }
        if self.sender.is_none() {
            return Ok(());
        }
        let own = view.anchors.get(endpoint).ok_or(Dismissal::AnchorGone)?;
        if !own.is_steady() && !planted(Fault::UnsteadyCarries) {
            return Err(Dismissal::Unsteady);
        }
        self.landmarks.iter().all(|key| view.anchors.get(key).is_some()).then_some(()).ok_or(Dismissal::AnchorGone)
    }

    /// Notes which of these relays are landmarks now.
    pub fn watch(&mut self, relays: impl IntoIterator<Item = PublicKey>, view: &View) {
        for key in relays.into_iter().filter(|key| view.anchors.get(key).is_some()) {
            if self.landmarks.len() < WATCHED_LANDMARKS && !self.landmarks.contains(&key) {
                self.landmarks.push(key);
            }
        }
    }

    pub fn remember(&mut self, context: Context) {
        let hash = context.hash();
        self.contexts.retain(|(known, _)| *known != hash);
        self.contexts.truncate(REMEMBERED_CONTEXTS - 1);
        self.contexts.push_front((hash, Arc::new(context)));
    }

    pub fn context(&self, hash: &Hash) -> Option<Arc<Context>> {
        self.contexts.iter().find(|(known, _)| known == hash).map(|(_, context)| context.clone())
    }

    /// A token to hold during an errand, unless too many are under way.
    pub fn errand(&mut self, run: Option<RunId>) -> Option<Arc<()>> {
        self.errands.retain(|(token, _)| token.strong_count() > 0);
        let token = (self.errands.len() < MAX_ERRANDS).then(|| Arc::new(()))?;
        self.errands.push((Arc::downgrade(&token), run));
        Some(token)
    }

    pub fn is_saving(&self, run: RunId) -> bool {
        self.errands.iter().any(|(token, saving)| *saving == Some(run) && token.strong_count() > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_being_saved_only_while_its_errand_lasts_and_errands_are_bounded() {
        let (sender, contexts, landmarks, errands) = Default::default();
        let link = LastLink { exit: ([192, 0, 2, 1], 7400).into(), id: alibi_onion::LinkId(1) };
        let mut caller =
            Caller { key: PublicKey([1; 32]), admission: None, sender, link, contexts, landmarks, errands };
        let (run, other) = (RunId([1; 16]), RunId([2; 16]));
        let saving = caller.errand(Some(run));
        assert!(caller.is_saving(run) && !caller.is_saving(other));
        let rest = Vec::from_iter(std::iter::from_fn(|| caller.errand(None)));
        assert_eq!(rest.len(), MAX_ERRANDS - 1);
        drop(saving);
        assert!(!caller.is_saving(run) && caller.errand(Some(run)).is_some());
    }
}
