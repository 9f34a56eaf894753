//! An endpoint's `node.toml`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroUsize};

use alibi_proof::Point;
use serde::{Deserialize, Deserializer, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where exit relays reach it, over UDP.
    pub listen: SocketAddr,
    /// Where it stands. It is listed only if that is inside the disc that the operator surveyed.
    pub position: Point,
    /// How many threads carry circuits; one for each core if unset.
    #[serde(default)]
    pub threads: Option<NonZeroUsize>,
    /// The ports, such as 80 and 443, at which reporters' proxies may reach any public site. There are none by default, since
    /// sites take that traffic for the bureau's own. List them where the bureau will answer for it. See `journal/web-exit.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub web_exit_ports: Vec<NonZeroU16>,
    /// The only other places that it forwards to.
    #[serde(default)]
    pub services: BTreeMap<String, Service>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    /// `HOST:PORT`. A name may mean something only at the endpoint, so it is looked up there, for each connection.
    #[serde(deserialize_with = "host_and_port")]
    pub address: String,
    #[serde(default)]
    pub protocol: Protocol,
}

/// The service that gets whatever a reporter sends without naming one.
pub const INBOX: &str = "inbox";

impl Service {
    /// Whether `alibi inbox` must be behind it, when it is listed under this name.
    ///
    /// Nothing on the wire tells a forwarder whose inbox is down from another program, and `init` writes `plain` for
    /// a layout that names no protocol. So the name decides, unless the operator has said otherwise.
    pub(crate) fn is_inbox(&self, name: &str) -> bool {
        matches!(self.protocol, Protocol::Inbox | Protocol::OwnInbox)
            || (self.protocol == Protocol::Plain && name == INBOX)
    }
}

fn host_and_port<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    let text = String::deserialize(from)?;
    let is_name = |host: &str| !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    let is_named = text.split_once(':').is_some_and(|(host, port)| is_name(host) && port.parse::<u16>().is_ok());
    match is_named || text.parse::<SocketAddr>().is_ok() {
        true => Ok(text),
        false => Err(serde::de::Error::custom(format!("{text:?} is not HOST:PORT"))),
    }
}

/// How messages are told apart on a service's TCP connections.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    /// One connection for each message: it is written, the sending half is closed, and the reply is read to the end.
    #[default]
    Plain,
    /// Long-lived connections that carry `[u64 id][u32 length][bytes]` both ways, big-endian, replies in any order.
    Framed,
    /// As plain, with `alibi inbox` behind it, so that no other answer is taken for the inbox's.
    Inbox,
    /// As plain, with a program of the bureau's own behind it, even if the service is named `inbox`.
    Custom,
    /// As inbox, where each instance of the bureau has an inbox of its own, and those share stores.
    OwnInbox,
}
