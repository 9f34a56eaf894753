//! Incoming connections and calls. Who may call is settled before a request is read.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use parking_lot::RwLock;
use quinn::{Endpoint, Incoming, RecvStream, SendStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::frame::{self, Tag};
use crate::{Call, Error, tls};

const HANDSHAKES: usize = 1024;
/// With more handshakes than this under way, a caller must first show that it owns its address.
const UNVALIDATED_HANDSHAKES: usize = 128;
const HANDSHAKE_TIME: Duration = Duration::from_secs(4);
const REQUEST_TIME: Duration = Duration::from_secs(60);

pub(crate) type Allow = Box<dyn Fn(&PublicKey) -> bool + Send + Sync>;
type Ready = Box<dyn Fn() -> bool + Send + Sync>;
type Answer = Pin<Box<dyn Future<Output = Result<Vec<u8>, Error>> + Send>>;

struct Route {
    /// `None` allows whoever may make some other call.
    allow: Option<Allow>,
    answer: Box<dyn Fn(PublicKey, RecvStream) -> Answer + Send + Sync>,
}

#[derive(Default)]
pub(crate) struct Routes {
    by_tag: RwLock<HashMap<Tag, Arc<Route>>>,
    /// Whether the node knows yet who may call. `None` says that it always has.
    pub ready: RwLock<Option<Ready>>,
}

impl Routes {
    pub fn add<C: Call, F: Future<Output = Result<C::Reply, Error>> + Send + 'static>(
        &self,
        allow: Option<Allow>,
        handler: impl Fn(PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        let handler = Arc::new(handler);
        let answer = Box::new(move |caller, mut stream: RecvStream| -> Answer {
            let handler = handler.clone();
            Box::pin(async move {
                let call = timeout(REQUEST_TIME, frame::read(&mut stream, C::MAX_REQUEST)).await;
                let call = call.map_err(|_| Error::TimedOut)??;
                frame::encode(&handler(caller, call).await?, C::MAX_REPLY)
            })
        });
        self.by_tag.write().insert(frame::tag::<C>(), Arc::new(Route { allow, answer }));
    }

    pub fn clear(&self) {
        drop(std::mem::take(&mut *self.by_tag.write()));
        drop(self.ready.write().take());
    }

    /// Whether a key may make any call at all.
    pub fn admit(&self, key: &PublicKey) -> Result<(), Error> {
        self.gate(|| self.by_tag.read().values().any(|route| route.allow.as_ref().is_some_and(|allow| allow(key))))
    }

    fn gate(&self, allowed: impl FnOnce() -> bool) -> Result<(), Error> {
        // This is asked first, so that a node that gets ready in between denies nobody.
        let ready = self.ready.read().as_ref().is_none_or(|ready| ready());
        allowed().then_some(()).ok_or(if ready { Error::Denied } else { Error::NotReady })
    }

    async fn answer(&self, caller: PublicKey, mut stream: RecvStream) -> Result<Vec<u8>, Error> {
        let tag = timeout(REQUEST_TIME, frame::read_array(&mut stream)).await.map_err(|_| Error::TimedOut)??;
        let route = self.by_tag.read().get(&tag).cloned().ok_or(Error::UnknownCall)?;
        route.allow.as_ref().map_or_else(|| self.admit(&caller), |allow| self.gate(|| allow(&caller)))?;
        (route.answer)(caller, stream).await
    }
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
    while let Ok((reply, request)) = connection.accept_bi().await {
        tokio::spawn(serve_call(routes.clone(), caller, request, reply));
    }
}

async fn serve_call(routes: Arc<Routes>, caller: PublicKey, request: RecvStream, mut reply: SendStream) {
    let answer = tokio::select! {
        biased;
        answer = routes.answer(caller, request) => answer,
        _ = reply.stopped() => return,
    };
    match answer {
        Ok(message) => frame::write(&mut reply, &[], message).await,
        Err(refusal) => {
            tracing::debug!(%refusal, "refused a call");
            let _ = reply.reset(frame::code(&refusal));
        }
    }
}
