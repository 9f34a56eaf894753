//! Asking the directory about a key for which a node has no credential.

use std::collections::VecDeque;

use alibi_base::PublicKey;
use alibi_net::clock;
use alibi_records::credential::{Admission, Credential};
use alibi_replica::Unavailable;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::{Follower, TIMEOUT};
use crate::calls::{Enrolment, LookUp};
use crate::{Admissions, Error};

/// Keys wait for one of so many calls, and then share it. So no crowd costs the directory more calls than this.
const CALLS_AT_ONCE: usize = 4;
const MOST_WAITING: usize = 64 * LookUp::MOST;

type Outcome = Result<Option<Enrolment>, Error>;

pub(super) struct LookUps {
    waiting: Mutex<VecDeque<(PublicKey, oneshot::Sender<Outcome>)>>,
    calls: Semaphore,
}

impl Default for LookUps {
    fn default() -> Self {
        Self { waiting: Mutex::default(), calls: Semaphore::new(CALLS_AT_ONCE) }
    }
}

impl Follower {
    pub fn admissions(&self) -> &Admissions {
        &self.0.admissions
    }

    /// [`Admissions::admit`], as of the view. It asks nobody.
    pub fn admit(&self, key: &PublicKey, shown: Option<Credential>) -> Option<Admission> {
        self.0.admissions.admit(key, shown, &self.view().revocations, clock::now())
    }

    /// A reporter's credential, or `None` for any other key. It asks the directory only if it cannot tell by itself.
    pub async fn credential(&self, key: PublicKey) -> Result<Option<Credential>, Error> {
        let admission = match self.admit(&key, None) {
            None if !self.view().revocations.has(&key) => self.look_up(key).await?.and_then(|it| it.admission),
            known => known,
        };
        Ok(admission.map(|it| it.credential))
    }

    /// For endpoints and log replicas: the reporter or invitation with this key, by a read that begins after this call does.
    pub async fn look_up(&self, key: PublicKey) -> Outcome {
        let (answer, answered) = oneshot::channel();
        {
            let mut waiting = self.0.look_ups.waiting.lock();
            if waiting.len() < MOST_WAITING {
                waiting.push_back((key, answer));
                // A call outlives those who give up on it, so that their next try finds the credential here.
                tokio::spawn(self.clone().look_up_some());
            } else {
                drop(answer);
            }
        }
        answered.await.unwrap_or(Err(Unavailable::CatchingUp.into()))
    }

    async fn look_up_some(self) {
        let _turn = self.0.look_ups.calls.acquire().await;
        let (keys, answers): (Vec<_>, Vec<_>) = {
            let mut waiting = self.0.look_ups.waiting.lock();
            let wanted = std::iter::from_fn(|| waiting.pop_front()).filter(|(_, answer)| !answer.is_closed());
            wanted.take(LookUp::MOST).unzip()
        };
        if !keys.is_empty() {
            let mut found = self.look_up_all(keys).await.map(Vec::into_iter);
            for answer in answers {
                drop(answer.send(found.as_mut().map(|found| found.next().flatten()).map_err(|why| why.clone())));
            }
        }
    }

    async fn look_up_all(&self, keys: Vec<PublicKey>) -> Result<Vec<Option<Enrolment>>, Error> {
        let call = LookUp { keys, bookmark: *self.0.memory.bookmark.borrow() };
        let found = self.0.group().call_any(&call, TIMEOUT).await?;
        let admitted = || call.keys.iter().zip(&found).filter_map(|(key, it)| Some((key, it.as_ref()?.admission?)));
        admitted().for_each(|(key, admission)| self.0.admissions.remember(*key, admission, clock::now()));
        // The view may have yet to hear of a new era, or that a revoked key is enrolled again.
        if admitted().any(|(key, _)| self.admit(key, None).is_none()) {
            self.refresh().await?;
        }
        Ok(found)
    }
}
