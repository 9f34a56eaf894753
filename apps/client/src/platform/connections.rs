//! Her TCP connections, each for one link id.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Once, OnceLock};

use alibi_base::Peer;
use alibi_engine::DriverState;
use alibi_net::tcp::{self, Connection, Heard, Pool, Token, WEB_PORT};
use alibi_net::udp::Beside;
use alibi_onion::LinkId;
use foldhash::HashMap;

/// A connection with more than this waiting has failed. To drop a datagram would put her numbering of them out.
const MOST_WAITING_BYTES: usize = 4 << 20;

static HTTP_PROXY: OnceLock<String> = OnceLock::new();
/// Done once the proxy has opened a connection, or she has been told why it does not.
static PROXY_JUDGED: Once = Once::new();

/// Has the clients that this program starts from now on make their connections through an HTTP proxy. They still take UDP
/// where that works, and look up its `HOST:PORT` only where it does not. Only the first call counts.
pub fn use_http_proxy(proxy: &str) {
    HTTP_PROXY.get_or_init(|| proxy.into());
}

fn look_up(proxy: &str) -> Option<SocketAddr> {
    let tell =
        |why: &io::Error| PROXY_JUDGED.call_once(|| tracing::warn!("the HTTP proxy {proxy} is not found: {why}"));
    proxy.to_socket_addrs().inspect_err(tell).ok()?.min_by_key(SocketAddr::is_ipv6)
}

pub struct Connections {
    pool: Pool,
    /// The name that she gave, and its address once that is found.
    proxy: Option<(&'static str, Option<SocketAddr>)>,
    lines: HashMap<LinkId, Line>,
    /// Each connection's link id, and whether it is to the relay's own port.
    links: HashMap<Token, (LinkId, bool)>,
    /// Those that have failed, and are yet to be told of.
    ended: Vec<LinkId>,
    /// Whether the latest dial got through at a relay's own port. Otherwise port 443 is tried beside it.
    own_port_serves: bool,
}

enum Line {
    Dialling { racers: Vec<Token>, waiting: Vec<Vec<u8>> },
    Open(Token),
    Ended,
}

impl Connections {
    pub fn new() -> io::Result<Self> {
        let (pool, (lines, links, ended)) = (Pool::new()?, Default::default());
        Ok(Self {
            pool,
            proxy: HTTP_PROXY.get().map(|name| (&**name, None)),
            lines,
            links,
            ended,
            own_port_serves: false,
        })
    }

    /// Tells the engine what they are good for.
    pub fn offer_to(&self, shared: &mut DriverState) {
        (shared.has_tcp, shared.counts_resends) = (tcp::is_carried(), tcp::COUNTS_RESENDS && self.proxy.is_none());
    }

    pub fn connect(&mut self, link: LinkId, relay: Peer) {
        self.reset(link);
        let proxy = match &mut self.proxy {
            None => None,
            Some((name, found)) => match found.or_else(|| look_up(name)) {
                Some(address) => Some(*found.insert(address)),
                None => return self.fail(link),
            },
        };
        let own = relay.address.port();
        let ports = [own].into_iter().chain(Some(WEB_PORT).filter(|&web| web != own && !self.own_port_serves));
        let racers = Vec::from_iter(ports.filter_map(|port| {
            let relay = Peer { address: SocketAddr::new(relay.address.ip(), port), ..relay };
            let dialled = proxy.map_or_else(|| Connection::dial(relay), |it| Connection::dial_through(it, relay));
            let token = dialled.and_then(|connection| self.pool.add(connection)).ok()?;
            self.links.insert(token, (link, port == own));
            Some(token)
        }));
        if racers.is_empty() {
            return self.fail(link);
        }
        self.lines.insert(link, Line::Dialling { racers, waiting: Vec::new() });
    }

    pub fn reset(&mut self, link: LinkId) {
        match self.lines.remove(&link) {
            Some(Line::Dialling { racers, .. }) => {
                self.own_port_serves = false;
                racers.into_iter().for_each(|token| self.drop_connection(token));
            }
            Some(Line::Open(token)) => self.drop_connection(token),
            Some(Line::Ended) | None => {}
        }
    }

    fn drop_connection(&mut self, token: Token) {
        self.pool.reset(token);
        self.links.remove(&token);
    }

    fn fail(&mut self, link: LinkId) {
        self.reset(link);
        self.lines.insert(link, Line::Ended);
        self.ended.push(link);
    }

    /// Returns whether the datagram was a connection's, and so must not go by UDP.
    pub fn send(&mut self, datagram: &[u8]) -> bool {
        let Some((link, line)) = LinkId::of(datagram).and_then(|link| Some((link, self.lines.get_mut(&link)?))) else {
            return false;
        };
        match line {
            Line::Dialling { waiting, .. } => waiting.push(datagram.to_vec()),
            Line::Open(token) if !self.pool.send(*token, datagram, MOST_WAITING_BYTES) => self.fail(link),
            Line::Open(_) | Line::Ended => {}
        }
        true
    }

    pub fn ask(&mut self, link: LinkId) {
        if let Some(Line::Open(token)) = self.lines.get(&link) {
            self.pool.ask(*token);
        }
    }

    pub fn flush(&mut self) {
        self.pool.flush();
    }

    /// What to wait on, if there is any connection.
    pub fn watched(&self) -> Option<Beside<'_>> {
        (!self.pool.is_empty()).then(|| self.pool.watched())
    }

    /// Whether [`Self::receive`] has something to tell without any wait.
    pub fn has_news(&self) -> bool {
        !self.ended.is_empty()
    }

    pub fn receive(&mut self, mut hear: impl FnMut(LinkId, Heard<'_>)) -> io::Result<()> {
        let mut changed = Vec::new();
        if !self.pool.is_empty() {
            self.pool.receive(|token, heard| match heard {
                Heard::Opened => changed.push((token, true)),
                Heard::Ended => changed.push((token, false)),
                heard => match self.links[&token].0 {
                    link if matches!(self.lines[&link], Line::Open(_)) => hear(link, heard),
                    // She has said nothing yet, and what a racer that loses has brought must not be numbered.
                    _ => changed.push((token, false)),
                },
            })?;
        }
        changed.into_iter().for_each(|(token, is_open)| self.change(token, is_open));
        self.ended.drain(..).for_each(|link| hear(link, Heard::Ended));
        Ok(())
    }

    fn change(&mut self, token: Token, is_open: bool) {
        let Some(&(link, is_own_port)) = self.links.get(&token) else { return };
        let Some(Line::Dialling { racers, waiting }) = self.lines.get_mut(&link) else { return self.fail(link) };
        racers.retain(|racer| *racer != token);
        if is_open {
            PROXY_JUDGED.call_once(|| ());
            let waiting = std::mem::take(waiting);
            self.reset(link);
            self.own_port_serves = is_own_port;
            self.lines.insert(link, Line::Open(token));
            waiting.iter().for_each(|datagram| _ = self.send(datagram));
        } else {
            self.links.remove(&token);
            if racers.is_empty() {
                self.fail(link);
                if let Some(((proxy, _), trouble)) = self.proxy.zip(self.pool.proxy_trouble) {
                    PROXY_JUDGED.call_once(|| tracing::warn!("the HTTP proxy at {proxy} {trouble}"));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use alibi_base::Identity;

    use super::*;

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_another_address_of_an_http_proxy_is_tried_once_the_first_has_failed() {
        let live = TcpListener::bind("127.0.0.1:0").unwrap();
        let (name, first) = (live.local_addr().unwrap().to_string().leak(), "127.0.0.1:1".parse().unwrap());
        let mut connections = Connections { proxy: Some((name, Some(first))), ..Connections::new().unwrap() };
        let relay = Peer { key: Identity::from_seed([1; 32]).public(), address: first };
        for link in 0..3 {
            connections.connect(LinkId(link), relay);
            std::thread::sleep(Duration::from_millis(100));
            connections.receive(|_, _| ()).unwrap();
        }
        live.set_nonblocking(true).unwrap();
        assert!(live.accept().is_ok(), "a known issue");
    }
}
