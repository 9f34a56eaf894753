//! Why a relay is or isn't used. Its owner asks the running process, on its own port and from its own machine.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use alibi_base::{Hash, Home, Identity, PublicKey, codec};
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_records::Network;
use alibi_records::registration::{Answer, Inquiry, Standing};
use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::router::Router;
use crate::uplink::Totals;

/// Longer than any answer.
const QUERY_BYTES: usize = 256;
const QUERY_ATTEMPTS: usize = 4;
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);
/// A relay that no surveyor has reached for this long counts as unreachable.
pub(crate) const UNHEARD_S: u64 = 30;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub key: PublicKey,
    pub port: u16,
    /// The one with which it is listed.
    pub outside_port: u16,
    /// If it asks its router to forward that.
    pub router: Option<Router>,
    /// The version of IP that the directory has, if the machine has no route to it.
    pub lacks_route_by_ipv: Option<u8>,
    /// Where it listens for reporters without UDP, and how many connections it has there.
    pub tcp_ports: Vec<u16>,
    pub connections: u32,
    pub running_s: u64,
    /// The directory's latest answer.
    pub standing: Option<Standing>,
    /// For how long the directory has left a registration unanswered.
    pub unanswered_s: Option<u64>,
    /// How long ago a surveyor's challenge came, which shows that strangers can reach the port.
    pub challenged_s_ago: Option<u64>,
    /// Whether it knows which addresses it may forward to.
    pub knows_next_hops: bool,
    pub circuits: u32,
    pub packets_per_s: u32,
    pub offered_per_s: u32,
    pub month: Option<MonthStatus>,
    pub totals: Totals,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonthStatus {
    pub used_bytes: u64,
    pub cap_bytes: u64,
    pub ends_in_s: u64,
}

/// What only someone with the relay's key file can send.
pub(crate) fn query(identity: &Identity) -> [u8; QUERY_BYTES] {
    let mut query = [0; QUERY_BYTES];
    query[1..][..32].copy_from_slice(&Hash::of("alibi relay status 1", &identity.seed()).0);
    query
}

/// The first answer that `read` takes.
fn exchange<T>(
    socket: &Socket,
    peers: &[SocketAddr],
    question: &[u8],
    attempts: usize,
    read: impl Fn(SocketAddr, &[u8]) -> Option<T>,
) -> std::io::Result<Option<T>> {
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    for _ in 0..attempts {
        peers.iter().for_each(|peer| outbox.push(*peer, None, 0, question));
        socket.send(&mut outbox);
        socket.receive(&mut inbox, Some(QUERY_TIMEOUT))?;
        if let Some(answer) = inbox.datagrams().find_map(|answer| read(answer.peer, answer.bytes)) {
            return Ok(Some(answer));
        }
    }
    Ok(None)
}

impl Status {
    /// Asks the relay of a home, and the directory whether it is still listed. `None` means that it is not running.
    pub fn ask(home: &Home) -> anyhow::Result<Option<Self>> {
        let (mut relay, query) = (Config::of(home)?.listen, query(&home.identity()?));
        let socket = Socket::bind(SocketAddr::new(relay.ip(), 0))?;
        if socket.local_addr().ip().is_unspecified() {
            relay.set_ip(if relay.is_ipv4() { IpAddr::from(Ipv4Addr::LOCALHOST) } else { Ipv6Addr::LOCALHOST.into() });
        }
        let from_relay = |from, bytes: &[u8]| (from == relay).then(|| codec::decode::<Self>(bytes));
        let Some(status) = exchange(&socket, &[relay], &query, QUERY_ATTEMPTS, from_relay)? else { return Ok(None) };
        let mut status = status.context("the relay runs another release; restart it")?;
        if status.standing.is_some_and(Standing::is_listed) {
            let inquiry = Inquiry { nonce: rand::random(), key: status.key };
            let standing = |_, bytes: &[u8]| match codec::decode(bytes) {
                Ok(Answer::Standing { nonce, standing }) if nonce == inquiry.nonce => Some(standing),
                _ => None,
            };
            let registries = Network::of(home)?.registries();
            status.standing = exchange(&socket, &registries, &inquiry.encode(), 1, standing)?.or(status.standing);
        }
        Ok(Some(status))
    }

    pub fn is_resting(&self) -> bool {
        self.month.is_some_and(|month| month.used_bytes >= month.cap_bytes)
    }

    pub fn is_reachable(&self) -> bool {
        self.challenged_s_ago.is_some_and(|ago| ago < UNHEARD_S)
    }

    /// What keeps clients from using the relay, and what to do about it.
    pub fn obstacle(&self) -> Option<String> {
        let (port, outside, ipv) = (self.port, self.outside_port, self.lacks_route_by_ipv.unwrap_or(0));
        Some(match self.standing {
            _ if self.is_resting() => "it has spent its monthly cap, and rests until next month or a higher cap".into(),
            _ if ipv != 0 => format!(
                "this machine has no IPv{ipv} route to the directory, from the address at which the relay listens. A relay needs \
                 IPv{ipv}, and a port that is reachable by it, since the network's other nodes call it by no other"
            ),
            None => "the directory has not answered: check network.toml, and that outgoing UDP is allowed".into(),
            Some(standing) if !standing.is_listed() && standing != Standing::Silent => standing.to_string(),
            _ if !self.is_reachable() => {
                let rest = match self.router {
                    Some(Router::Forwards) => {
                        "; the router says that it forwards it, so your provider may have NAT too".into()
                    }
                    Some(other) => format!("; {}", other.in_words()),
                    None if outside == port => ", and forward it at the router, or give --ask-router".into(),
                    None => format!(", and forward the router's port {outside} to it, or give --ask-router"),
                };
                format!("no surveyor has reached it lately: open UDP port {port} in the firewall{rest}")
            }
            Some(silent @ Standing::Silent) => format!("{silent}; check that outgoing UDP is allowed to every address"),
            Some(_) if !self.knows_next_hops => {
                "the directory has not told it where the other nodes are, so it forwards nothing: check that its line \
                 passes UDP packets of 1,200 bytes, and that you run the operator's release"
                    .into()
            }
            Some(_) => return None,
        })
    }

    fn verdict(&self) -> String {
        match self.obstacle() {
            Some(obstacle) => format!("Not in use: {obstacle}."),
            None if self.circuits > 0 => "In use.".into(),
            None => {
                "Ready, and no circuit needs it now. Clients choose relays that are fast from their place to their \
                     bureau, and outside the countries that they avoid."
                    .into()
            }
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, outside_port: port, running_s, circuits, packets_per_s, offered_per_s, totals, .. } = self;
        writeln!(f, "relay      {key}, running for {running_s} s")?;
        write!(f, "directory  {}", self.standing.map_or("no answer yet".into(), |standing| standing.to_string()))?;
        match self.unanswered_s.filter(|&seconds| seconds > 0) {
            Some(seconds) => writeln!(f, " (unanswered for {seconds} s)")?,
            None => writeln!(f)?,
        }
        let reachable = if self.is_reachable() { "yes" } else { "no" };
        match self.challenged_s_ago {
            Some(ago) => writeln!(f, "reachable  {reachable}: a surveyor reached UDP port {port} {ago} s ago")?,
            None => writeln!(f, "reachable  no: no surveyor has reached UDP port {port}")?,
        }
        self.router.iter().try_for_each(|router| writeln!(f, "upnp       {}", router.in_words()))?;
        match Vec::from_iter(self.tcp_ports.iter().map(u16::to_string)).join(" and ") {
            ports if ports.is_empty() => writeln!(f, "tcp        not offered")?,
            ports => writeln!(f, "tcp        listening on {ports}; {} connections", self.connections)?,
        }
        let Totals { circuits_admitted: admitted, circuits_refused: refused, packets_over_rate: dropped, .. } = totals;
        writeln!(f, "circuits   {circuits} open; {admitted} admitted and {refused} turned away for lack of capacity")?;
        writeln!(
            f,
            "load       {packets_per_s} of {offered_per_s} packets a second; {dropped} dropped at the rate cap"
        )?;
        match self.month {
            Some(MonthStatus { used_bytes, cap_bytes, ends_in_s }) => {
                let (used, cap, days) = (used_bytes as f64 / 1e9, cap_bytes as f64 / 1e9, ends_in_s as f64 / 86_400.0);
                writeln!(f, "month      {used:.4} of {cap} GB, with {days:.1} days to go")?;
            }
            None => writeln!(f, "month      no cap; {:.4} GB since the start", totals.bytes as f64 / 1e9)?,
        }
        f.write_str(&self.verdict())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_relay_that_forwards_nothing_says_why() {
        let status = |knows_next_hops| Status {
            key: PublicKey([0; 32]),
            port: 7400,
            outside_port: 7400,
            router: None,
            lacks_route_by_ipv: None,
            tcp_ports: vec![7400],
            connections: 0,
            running_s: 60,
            standing: Some(Standing::Volunteer),
            unanswered_s: None,
            challenged_s_ago: Some(1),
            knows_next_hops,
            circuits: 0,
            packets_per_s: 0,
            offered_per_s: 400,
            month: None,
            totals: Totals::default(),
        };
        assert_eq!(status(true).obstacle(), None);
        assert!(status(false).obstacle().unwrap().contains("forwards nothing"));
    }
}
