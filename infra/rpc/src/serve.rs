//! Incoming connections and calls. Who may call is settled before a request is read.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use parking_lot::{Mutex, RwLock};
use quinn::{Connection, Endpoint, Incoming, RecvStream, SendStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::frame::{self, Tag};
use crate::passing::{Fellows, PASS_ON, PASSED_ON};
use crate::{Call, Error, tls};

const HANDSHAKES: usize = 1024;
/// With more handshakes than this under way, a caller must first show that it owns its address.
const UNVALIDATED_HANDSHAKES: usize = 128;
const HANDSHAKE_TIME: Duration = Duration::from_secs(4);
/// Each can fill a window of requests meanwhile.
const STRANGERS_AT_ONCE: usize = 32;
const REQUEST_TIME: Duration = Duration::from_secs(60);

pub(crate) type Allow = Box<dyn Fn(&PublicKey) -> bool + Send + Sync>;
type Ready = Box<dyn Fn() -> bool + Send + Sync>;
type Answer = Pin<Box<dyn Future<Output = Result<Vec<u8>, Error>> + Send>>;

type Inquiry = Pin<Box<dyn Future<Output = bool> + Send>>;

/// Finds out about a key that no call allows.
pub(crate) struct Inquirer {
    inquire: Box<dyn Fn(PublicKey) -> Inquiry + Send + Sync>,
    strangers: Semaphore,
}

impl Inquirer {
    pub fn new(inquire: impl Fn(PublicKey) -> Inquiry + Send + Sync + 'static) -> Self {
        Self { inquire: Box::new(inquire), strangers: Semaphore::new(STRANGERS_AT_ONCE) }
    }
}

struct Route {
    /// `None` allows whoever may make some other call.
    allow: Option<Allow>,
    max_request: usize,
    max_reply: usize,
    answer: Box<dyn Fn(PublicKey, Vec<u8>) -> Answer + Send + Sync>,
}

#[derive(Default)]
pub(crate) struct Routes {
    by_tag: RwLock<HashMap<Tag, Arc<Route>>>,
    /// Whether the node knows yet who may call. `None` says that it always has.
    pub ready: RwLock<Option<Ready>>,
    pub fellows: RwLock<Option<Arc<Fellows>>>,
    pub inquirer: RwLock<Option<Arc<Inquirer>>>,
    pub many_calls: RwLock<Option<Allow>>,
    /// The connections from each key, the newest last.
    callers: Mutex<HashMap<PublicKey, Vec<Connection>>>,
}

impl Routes {
    pub fn add<C: Call, F: Future<Output = Result<C::Reply, Error>> + Send + 'static>(
        &self,
        allow: Option<Allow>,
        handler: impl Fn(PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        let handler = Arc::new(handler);
        let answer = Box::new(move |caller, request| -> Answer {
            let handler = handler.clone();
            Box::pin(async move { frame::encode(&handler(caller, frame::decode(request)?).await?, C::MAX_REPLY) })
        });
        let route = Route { allow, max_request: C::MAX_REQUEST, max_reply: C::MAX_REPLY, answer };
        self.by_tag.write().insert(frame::tag::<C>(), Arc::new(route));
    }

    pub fn clear(&self) {
        drop(std::mem::take(&mut *self.by_tag.write()));
        drop(self.ready.write().take());
        drop(self.fellows.write().take());
        drop(self.inquirer.write().take());
        drop(self.many_calls.write().take());
        // A connection holds these routes, by its handshake's gate, and would keep the port open.
        drop(std::mem::take(&mut *self.callers.lock()));
    }

    pub fn caller(&self, key: PublicKey) -> Option<Peer> {
        self.callers.lock().get(&key)?.last().map(|connection| Peer { key, address: connection.remote_address() })
    }

    /// Whether a key may finish its handshake.
    pub fn greet(&self, key: &PublicKey) -> Result<(), Error> {
        match self.admit(key) {
            Err(Error::Denied) if self.inquirer.read().is_some() => Ok(()),
            known => known,
        }
    }

    /// As [`Self::admit`], after finding out about a stranger. A node that makes no inquiries has no objection.
    async fn vet(&self, key: PublicKey) -> Result<(), Error> {
        let Some(inquirer) = self.inquirer.read().clone() else { return Ok(()) };
        if self.admit(&key) == Err(Error::Denied) {
            let _place = inquirer.strangers.try_acquire().or(Err(Error::NotReady))?;
            (inquirer.inquire)(key).await.then_some(()).ok_or(Error::NotReady)?;
        }
        self.admit(&key)
    }

    /// Whether a key may make any call at all.
    fn admit(&self, key: &PublicKey) -> Result<(), Error> {
        self.gate(|| self.by_tag.read().values().any(|route| route.allow.as_ref().is_some_and(|allow| allow(key))))
    }

    fn gate(&self, allowed: impl FnOnce() -> bool) -> Result<(), Error> {
        // This is asked first, so that a node that gets ready in between denies nobody.
        let ready = self.ready.read().as_ref().is_none_or(|ready| ready());
        allowed().then_some(()).ok_or(if ready { Error::Denied } else { Error::NotReady })
    }

    async fn answer(&self, mut caller: PublicKey, mut stream: RecvStream) -> Result<Vec<u8>, Error> {
        let (mut tag, mut onward) = (in_time(frame::read_array(&mut stream)).await?, None);
        if matches!(tag, PASS_ON | PASSED_ON) {
            let fellows = self.fellows.read().clone().ok_or(Error::UnknownCall)?;
            let key = PublicKey(in_time(frame::read_array(&mut stream)).await?);
            if tag == PASS_ON {
                onward = Some((fellows, key));
            } else {
                self.gate(|| (fellows.find)(&caller).is_some())?;
                caller = key;
            }
            tag = in_time(frame::read_array(&mut stream)).await?;
        }
        let route = self.by_tag.read().get(&tag).cloned().ok_or(Error::UnknownCall)?;
        let allowed = || route.allow.as_ref().map_or_else(|| self.admit(&caller), |allow| self.gate(|| allow(&caller)));
        if allowed().is_err() {
            self.vet(caller).await.and_then(|()| allowed())?;
        }
        let request = in_time(frame::read(&mut stream, route.max_request)).await?;
        match onward {
            Some((fellows, to)) => fellows.pass_on(caller, to, tag, request, route.max_reply).await,
            None => (route.answer)(caller, request).await,
        }
    }
}

async fn in_time<T>(reading: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(REQUEST_TIME, reading).await.map_err(|_| Error::TimedOut)?
}

pub(crate) async fn accept(endpoint: Endpoint, routes: Arc<Routes>) {
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
    while let Some(incoming) = endpoint.accept().await {
        if HANDSHAKES - handshakes.available_permits() > UNVALIDATED_HANDSHAKES && !incoming.remote_address_validated()
        {
            let _ = incoming.retry();
        } else if let Ok(permit) = handshakes.clone().try_acquire_owned() {
            tokio::spawn(serve_connection(incoming, permit, routes.clone()));
        } else {
            incoming.ignore();
        }
    }
}

async fn serve_connection(incoming: Incoming, handshake: OwnedSemaphorePermit, routes: Arc<Routes>) {
    let Ok(Ok(connection)) = timeout(HANDSHAKE_TIME, incoming).await else { return };
    drop(handshake);
    let Some(caller) = tls::peer_key(&connection) else { return };
    if let Err(refusal) = routes.vet(caller).await {
        return connection.close(frame::code(&refusal), &[]);
    }
    if routes.many_calls.read().as_ref().is_some_and(|from| from(&caller)) {
        connection.set_max_concurrent_bi_streams(crate::transport::CALLS_PER_CONNECTION.into());
    }
    routes.callers.lock().entry(caller).or_default().push(connection.clone());
    while let Ok((reply, request)) = connection.accept_bi().await {
        tokio::spawn(serve_call(routes.clone(), caller, request, reply));
    }
    let mut callers = routes.callers.lock();
    let others = callers.entry(caller).or_default();
    others.retain(|other| other.stable_id() != connection.stable_id());
    if others.is_empty() {
        callers.remove(&caller);
    }
}

async fn serve_call(routes: Arc<Routes>, caller: PublicKey, request: RecvStream, mut reply: SendStream) {
    let answer = tokio::select! {
        biased;
        answer = routes.answer(caller, request) => answer,
        _ = reply.stopped() => return,
    };
    match answer {
        Ok(message) => frame::write(&mut reply, &[], message.into()).await,
        Err(refusal) => {
            tracing::debug!(%refusal, "refused a call");
            let _ = reply.reset(frame::code(&refusal));
        }
    }
}
