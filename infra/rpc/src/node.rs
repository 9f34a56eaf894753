//! The handle that makes and serves calls.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::version::RELEASE;
use alibi_base::{Hash, Identity, Peer, PublicKey, wire};
use bytes::Bytes;
use quinn::{Connection, ConnectionError, Endpoint, ServerConfig};
use tokio::time::{Instant, sleep, timeout_at};

use crate::dial::Dialler;
use crate::gateway::Tunnel;
use crate::passing::{Fellows, PASS_ON};
use crate::release::{GetRelease, Misunderstandings};
use crate::serve::{self, Inquirer, Routes};
use crate::{Call, Error, frame, tls, transport};

/// A live peer acknowledges a request within three RTTs and this long.
const ACKNOWLEDGEMENT: Duration = Duration::from_millis(250);
/// See [`Call::held_for`].
const LONG_HOLD: Duration = Duration::from_secs(10);
const LONGEST_DOWNLOAD: Duration = Duration::from_secs(7 * 24 * 3600);
/// A download's patience is counted in so many steps.
const LOOKS: u32 = 20;

/// One identity on one UDP port. Clones share it, and it closes with the last of them.
#[derive(Clone)]
pub struct Node(Arc<Port>);

struct Port {
    own: Peer,
    endpoint: Endpoint,
    dialler: Dialler,
    routes: Arc<Routes>,
    misunderstandings: Misunderstandings,
}

/// The connection that a reply came by. A restart ends it, so two replies by one line are from one run of the peer.
pub struct Line(Connection);

impl PartialEq for Line {
    fn eq(&self, other: &Self) -> bool {
        self.0.stable_id() == other.0.stable_id()
    }
}

/// The reply that a call waits for.
pub(crate) struct Awaited {
    pub max_reply: usize,
    pub timeout: Duration,
    pub held_for: Duration,
}

/// What a connection has sent, and those of them that its peer's acknowledgements show to be lost.
#[derive(Debug, Clone, Copy)]
pub struct Packets {
    pub sent: u64,
    pub lost: u64,
}

impl Node {
    /// Opens the port, inside a tokio runtime. Every caller is refused until [`Node::serve`] allows it a call.
    pub fn bind(identity: &Identity, address: SocketAddr) -> io::Result<Self> {
        Self::bind_for(identity, address, transport::CALLS_PER_CONNECTION)
    }

    /// The same, for so many calls at once from each caller. Further ones wait their turn.
    ///
    /// A connection comes to hold about 400 bytes for each, even if its calls are made one at a time.
    pub fn bind_for(identity: &Identity, address: SocketAddr, calls: u32) -> io::Result<Self> {
        let routes = Arc::new(Routes::default());
        routes.add(None, |_, GetRelease| async { Ok(RELEASE.to_owned()) });
        let admitting = routes.clone();
        let server = ServerConfig::with_crypto(tls::server(identity, move |key| admitting.greet(key)));
        let endpoint = transport::endpoint(identity, address, server, calls)
            .map_err(|why| io::Error::new(why.kind(), format!("cannot listen on {address}: {why}")))?;
        let own = Peer { key: identity.public(), address: endpoint.local_addr()? };
        if let Some(doubt) = alibi_net::udp::wrong_host(address, own.address) {
            tracing::warn!("{doubt}");
        }
        tokio::spawn(serve::accept(endpoint.clone(), routes.clone()));
        let dialler = Dialler::new(identity.clone(), endpoint.clone());
        Ok(Self(Arc::new(Port { own, dialler, endpoint, routes, misunderstandings: Misunderstandings::default() })))
    }

    /// Opens any free port from which addresses of the same family as `toward` can be called.
    pub fn caller(identity: &Identity, toward: SocketAddr) -> io::Result<Self> {
        let any = if toward.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        Self::bind(identity, SocketAddr::new(any, 0))
    }

    /// From now on, a peer that UDP does not soon reach is also tried through each of these [gateways](crate::Gateway).
    pub fn fall_back_on(&self, gateways: Vec<Peer>) -> io::Result<()> {
        self.0.dialler.tunnels.set(Tunnel::to_each(&self.0.dialler.identity, &gateways)?).ok();
        Ok(())
    }

    /// This node's key and bound address.
    pub fn peer(&self) -> Peer {
        self.0.own
    }

    /// A key that only this node's own can make, and that gives nothing of it away. Each purpose has another.
    pub fn derive(&self, purpose: &str) -> Identity {
        Identity::from_seed(Hash::of(purpose, &self.0.dialler.identity.seed()).0)
    }

    /// Serves a call to the keys that `allow` accepts, replacing any earlier handler of it.
    ///
    /// `allow` is asked at every call, before the request is read, so revoking a key takes effect at once. A key that
    /// no call allows fails the handshake. The handler gets the caller's key, and is dropped if the caller gives up.
    pub fn serve<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
        &self,
        allow: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
        handler: impl Fn(PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        self.serve_or_refuse(allow, move |caller, call| never_refusing(handler(caller, call)));
    }

    /// The same, for a handler that may yet refuse a caller whom `allow` let in.
    pub fn serve_or_refuse<C: Call, F: Future<Output = Result<C::Reply, Error>> + Send + 'static>(
        &self,
        allow: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
        handler: impl Fn(PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        self.0.routes.add(Some(Box::new(allow)), handler);
    }

    /// Serves a call to every key that some other call allows.
    pub fn serve_admitted<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
        &self,
        handler: impl Fn(PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        self.0.routes.add(None, move |caller, call| never_refusing(handler(caller, call)));
    }

    /// Lifts the limit of [`Node::bind_for`] for these callers, as each connects.
    pub fn allow_many_calls(&self, from: impl Fn(&PublicKey) -> bool + Send + Sync + 'static) {
        *self.0.routes.many_calls.write() = Some(Box::new(from));
    }

    /// For a node that does not always know who may call it. While `ready` is false, a key that is not allowed is refused
    /// all the same, but with [`Error::NotReady`] and not [`Error::Denied`].
    pub fn ready_when(&self, ready: impl Fn() -> bool + Send + Sync + 'static) {
        *self.0.routes.ready.write() = Some(Box::new(ready));
    }

    /// For a node that holds no list of some of its callers. A key that no call allows is first given to `inquire`, after
    /// which a call may allow it. None of its requests is read meanwhile. `inquire` returns whether it found out.
    pub fn inquire_about_strangers<F: Future<Output = bool> + Send + 'static>(
        &self,
        inquire: impl Fn(PublicKey) -> F + Send + Sync + 'static,
    ) {
        *self.0.routes.inquirer.write() = Some(Arc::new(Inquirer::new(move |key| Box::pin(inquire(key)))));
    }

    /// Passes callers' calls on to these nodes, and takes their word on who made a call. They must serve the same calls.
    pub fn pass_on_among(&self, find: impl Fn(&PublicKey) -> Option<Peer> + Send + Sync + 'static) {
        *self.0.routes.fellows.write() = Some(Arc::new(Fellows { node: self.clone(), find: Box::new(find) }));
    }

    /// Where a key is connected from. It can be called there, even behind a firewall that lets in only replies.
    pub fn connected(&self, key: PublicKey) -> Option<Peer> {
        self.0.routes.caller(key)
    }

    /// A count that changes whenever a packet comes from a peer that is being called, be it only an acknowledgement.
    pub fn heard_from(&self, peer: Peer) -> u64 {
        self.0.dialler.current(peer).map_or(0, |link| link.heard())
    }

    /// How long a peer that is being called usually takes to acknowledge a packet, at the most.
    pub fn acknowledges_within(&self, peer: Peer) -> Option<Duration> {
        self.0.dialler.current(peer).map(|link| link.connection.rtt() + transport::ACKNOWLEDGE_WITHIN)
    }

    /// The packets of the present connection to each peer that is being called.
    pub fn packets(&self) -> HashMap<Peer, Packets> {
        let of = |peer| {
            let path = self.0.dialler.current(peer)?.connection.stats().path;
            Some((peer, Packets { sent: path.sent_packets, lost: path.lost_packets }))
        };
        self.0.dialler.peers().into_iter().filter_map(of).collect()
    }

    /// Makes one call, connecting first if need be. A dead peer fails it within 5 s, whatever the timeout.
    pub async fn call<C: Call>(&self, peer: Peer, call: &C, timeout: Duration) -> Result<C::Reply, Error> {
        self.call_with_line(peer, call, timeout).await.map(|(reply, _)| reply)
    }

    /// The same, for a caller that must know whether the peer has restarted since an earlier reply.
    pub async fn call_with_line<C: Call>(
        &self,
        peer: Peer,
        call: &C,
        timeout: Duration,
    ) -> Result<(C::Reply, Line), Error> {
        self.call_as(peer, &frame::tag::<C>(), call, timeout).await
    }

    /// Makes a call that shares a line of any speed with others. It times out only once no part of any reply has come from
    /// the peer for so long.
    pub async fn download<C: Call>(&self, peer: Peer, call: &C, patience: Duration) -> Result<C::Reply, Error> {
        let parts = || self.0.dialler.current(peer).map(|link| link.connection.stats().frame_rx.stream);
        let stall = async {
            let mut idle_looks = 0;
            while idle_looks < LOOKS {
                let before = parts();
                sleep(patience / LOOKS).await;
                idle_looks = if parts() == before { idle_looks + 1 } else { 0 };
            }
        };
        tokio::select! {
            reply = self.call(peer, call, LONGEST_DOWNLOAD) => reply,
            () = stall => Err(Error::TimedOut),
        }
    }

    /// Calls the node with the key `to` by way of `helper`, which must [pass calls on](Node::pass_on_among) to it.
    pub async fn call_through<C: Call>(
        &self,
        helper: Peer,
        to: PublicKey,
        call: &C,
        timeout: Duration,
    ) -> Result<C::Reply, Error> {
        let prefix = [&PASS_ON[..], &to.0, &frame::tag::<C>()].concat();
        self.call_as(helper, &prefix, call, timeout).await.map(|(reply, _)| reply)
    }

    async fn call_as<C: Call>(
        &self,
        peer: Peer,
        prefix: &[u8],
        call: &C,
        timeout: Duration,
    ) -> Result<(C::Reply, Line), Error> {
        if let Some(news) = wire::planted_kind() {
            tokio::spawn(self.clone().call_as_a_later_release(peer, news, timeout));
        }
        let awaited = Awaited { max_reply: C::MAX_REPLY, timeout, held_for: call.held_for() };
        let reply = self.exchange(peer, prefix, frame::encode(call, C::MAX_REQUEST)?.into(), awaited).await;
        let reply = reply.and_then(|(reply, line)| Ok((frame::decode(reply)?, line)));
        reply.inspect_err(|error| self.0.misunderstandings.note(peer, C::NAME, error))
    }

    async fn call_as_a_later_release(self, peer: Peer, news: Vec<u8>, timeout: Duration) {
        let awaited = Awaited { max_reply: 0, timeout, held_for: Duration::ZERO };
        if let Err(error) = self.exchange(peer, &frame::Tag::default(), news.into(), awaited).await {
            self.0.misunderstandings.note(peer, "a later release's call", &error);
        }
    }

    pub(crate) async fn exchange(
        &self,
        peer: Peer,
        prefix: &[u8],
        request: Bytes,
        Awaited { max_reply, timeout, held_for }: Awaited,
    ) -> Result<(Vec<u8>, Line), Error> {
        let (deadline, mut is_first_try) = (Instant::now() + timeout, true);
        loop {
            let link = timeout_at(deadline, self.0.dialler.link(peer)).await.map_err(|_| Error::TimedOut)??;
            let (connection, sent, heard) = (&link.connection, Instant::now(), link.heard());
            let _waiting = (held_for < LONG_HOLD).then(|| link.wait());
            let reply = async {
                let (mut sending, mut receiving) = connection.open_bi().await?;
                frame::write(&mut sending, prefix, request.clone()).await;
                frame::read(&mut receiving, max_reply).await
            };
            let error = match timeout_at(deadline, reply).await.unwrap_or(Err(Error::TimedOut)) {
                Ok(reply) => return Ok((reply, Line(connection.clone()))),
                Err(error) => error,
            };
            let (news, is_late) = (link.heard() - heard, sent.elapsed() > 3 * connection.rtt() + ACKNOWLEDGEMENT);
            match connection.close_reason() {
                // The peer restarted while the connection was idle, and its reset is the first word since this call left.
                Some(ConnectionError::Reset) if news <= 1 && !is_late && std::mem::take(&mut is_first_try) => continue,
                Some(_) if link.has_fallen_silent() => return Err(ConnectionError::TimedOut.into()),
                // A silent connection has backed off its resends, and would be slow to notice the peer's return.
                None if error == Error::TimedOut && news == 0 && is_late => self.0.dialler.forget(peer, &link),
                _ => {}
            }
            return Err(error);
        }
    }

    /// Ends every connection and drops every handler, for all clones.
    pub fn close(&self) {
        self.0.close();
    }
}

impl Port {
    fn close(&self) {
        let tunnels = self.dialler.tunnels.get().into_iter().flatten();
        tunnels.chain([&self.endpoint]).for_each(|it| it.close(0u32.into(), b"stopping"));
        self.routes.clear();
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.close();
    }
}

async fn never_refusing<T>(reply: impl Future<Output = T>) -> Result<T, Error> {
    Ok(reply.await)
}
