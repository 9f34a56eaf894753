//! Outgoing connections: one for each peer, shared by all calls, and replaced when it falls silent.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::{Identity, Peer};
use parking_lot::Mutex;
use quinn::{ClientConfig, Endpoint};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::link::{Link, Links};
use crate::{Error, tls, transport};

/// QUIC doubles its wait after each lost packet. Giving up early, and dialling afresh, finds a returning peer sooner.
const HANDSHAKE: Duration = Duration::from_secs(2);
/// A caller that has gateways waits so much longer, for its head start and for the handshakes of TCP and TLS.
const TUNNELLING: Duration = Duration::from_secs(2);
/// Time for a first packet to be resent twice.
const UDP_HEAD_START: Duration = Duration::from_millis(700);
/// Whether this process's latest connection went through a gateway. UDP is then still tried, but gets no head start.
static LACKS_UDP: AtomicBool = AtomicBool::new(false);

/// A handshake under way, then its result.
type Attempt = watch::Receiver<Option<Result<Arc<Link>, Error>>>;

pub(crate) struct Dialler {
    pub identity: Identity,
    endpoint: Endpoint,
    pub tunnels: OnceLock<Vec<Endpoint>>,
    attempts: Mutex<HashMap<Peer, Attempt>>,
    links: Arc<Links>,
}

impl Dialler {
    pub fn new(identity: Identity, endpoint: Endpoint) -> Self {
        let links = Arc::default();
        tokio::spawn(Links::keep_alive(Arc::downgrade(&links)));
        Self { identity, endpoint, tunnels: OnceLock::new(), attempts: Mutex::default(), links }
    }

    pub async fn link(&self, peer: Peer) -> Result<Arc<Link>, Error> {
        let mut attempt = {
            let mut attempts = self.attempts.lock();
            if !attempts.get(&peer).is_some_and(is_usable) {
                attempts.retain(|_, attempt| is_usable(attempt));
                attempts.insert(peer, self.dial(peer)?);
            }
            attempts[&peer].clone()
        };
        let result = attempt.wait_for(Option::is_some).await.ok().and_then(|result| result.clone());
        result.unwrap_or(Err(Error::Unreachable("shutting down".into())))
    }

    pub fn peers(&self) -> Vec<Peer> {
        self.attempts.lock().keys().copied().collect()
    }

    /// The connection that calls to this peer now take, if it is made.
    pub fn current(&self, peer: Peer) -> Option<Arc<Link>> {
        self.attempts.lock().get(&peer)?.borrow().clone()?.ok()
    }

    /// Has later calls dial afresh. Calls in flight keep the old connection.
    pub fn forget(&self, peer: Peer, old: &Arc<Link>) {
        let is_old = |attempt: &Attempt| matches!(&*attempt.borrow(), Some(Ok(it)) if Arc::ptr_eq(it, old));
        let mut attempts = self.attempts.lock();
        if attempts.get(&peer).is_some_and(is_old) {
            attempts.remove(&peer);
        }
    }

    /// The handshake is its own task, so that it outlives a caller whose timeout is shorter than the link's RTT.
    fn dial(&self, peer: Peer) -> Result<Attempt, Error> {
        let mut config = ClientConfig::new(tls::client(&self.identity, peer.key));
        config.transport_config(transport::settings(true, 0));
        let direct = self.endpoint.connect_with(config.clone(), peer.address, "alibi");
        let direct = direct.map_err(|why| Error::Unreachable(why.to_string()))?;
        let ((done, attempt), links, tunnels) = (watch::channel(None), self.links.clone(), self.tunnels.get().cloned());
        tokio::spawn(async move {
            let (patience, ways) = match tunnels {
                Some(_) => (HANDSHAKE + TUNNELLING, ", by UDP or through the directory by TCP"),
                None => (HANDSHAKE, ""),
            };
            let tunnelled = async {
                let tunnels = tunnels?;
                if !LACKS_UDP.load(Relaxed) {
                    sleep(UDP_HEAD_START).await;
                }
                let through = |tunnel: &Endpoint| tunnel.connect_with(config.clone(), peer.address, "alibi").ok();
                JoinSet::from_iter(tunnels.iter().filter_map(through)).join_next().await?.ok()
            };
            let (result, by_tcp) = tokio::select! {
                biased;
                result = direct => (result, false),
                Some(result) = tunnelled => (result, true),
                () = sleep(patience) => {
                    let why = format!("no answer from {}{ways}", peer.address);
                    return drop(done.send_replace(Some(Err(Error::Unreachable(why)))));
                }
            };
            LACKS_UDP.store(by_tcp, Relaxed);
            done.send_replace(Some(result.map(|connection| links.add(connection)).map_err(Error::from)));
        });
        Ok(attempt)
    }
}

fn is_usable(attempt: &Attempt) -> bool {
    attempt
        .borrow()
        .as_ref()
        .is_none_or(|result| result.as_ref().is_ok_and(|it| it.connection.close_reason().is_none()))
}
