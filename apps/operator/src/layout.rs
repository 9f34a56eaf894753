//! The file in which the operator says which nodes run where.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use alibi_base::{BadInput, files};
use alibi_endpoint::Service;
use alibi_proof::{Disc, Point};
use serde::{Deserialize, Deserializer, Serialize};

use crate::placing::Hosts;

/// A whole new network, or nodes to add to one.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    pub name: Option<String>,
    /// Each replica also takes the next port, for registrations.
    #[serde(default, deserialize_with = "addresses")]
    pub directory: Vec<SocketAddr>,
    /// The replicas of each shard.
    #[serde(default, deserialize_with = "shards")]
    pub log_shards: Vec<Vec<SocketAddr>>,
    #[serde(default, deserialize_with = "addresses")]
    pub planners: Vec<SocketAddr>,
    /// With none, `alibi init` chooses hosts for them.
    #[serde(default, deserialize_with = "addresses", skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<SocketAddr>,
    #[serde(default, rename = "landmark")]
    pub landmarks: Vec<Site>,
    #[serde(default, rename = "endpoint")]
    pub endpoints: Vec<Site>,
}

/// A landmark or an endpoint, at its surveyed place.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub name: String,
    #[serde(deserialize_with = "address")]
    pub address: SocketAddr,
    #[serde(deserialize_with = "coordinates")]
    pub place: Point,
    #[serde(default = "default_radius_m")]
    pub radius_m: u32,
    /// The operator's statement that the host is one physical machine, which nothing pauses or migrates.
    ///
    /// Steady landmarks end stages, which on measured pings lets 34% of never-once offers prove in place of 21%. It is
    /// off because a clock that stops there could make a proof false, and no check can see that. Turn it on for every
    /// host of which it is true. See `journal/stages.md` and `journal/figures-of-stages.md`.
    #[serde(default)]
    pub steady: bool,
    /// For an endpoint: see [`alibi_endpoint::Config::web_exit_ports`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub web_exit_ports: Vec<std::num::NonZeroU16>,
    /// For an endpoint.
    #[serde(default)]
    pub services: BTreeMap<String, Service>,
}

const MAX_NAME_BYTES: usize = 64;

fn coordinates<'de, D: Deserializer<'de>>(from: D) -> Result<Point, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

/// Reads `IP:PORT` or `NAME:PORT`. A name is looked up now and never again, and IPv4 is preferred, which most relays have.
pub fn resolve(text: &str) -> Result<SocketAddr, BadInput> {
    let found = text.to_socket_addrs().map_err(|why| BadInput(format!("cannot find {text:?} as HOST:PORT: {why}")))?;
    choose(text, found)
}

/// Many systems list a host's own name under a loopback address, which is not where other hosts find it.
fn choose(text: &str, found: impl Iterator<Item = SocketAddr>) -> Result<SocketAddr, BadInput> {
    let means_loopback = text.parse::<SocketAddr>().is_ok() || text.to_lowercase().starts_with("localhost:");
    match found.min_by_key(|address| (is_loopback(*address), address.is_ipv6())) {
        None => Err(BadInput(format!("{text:?} has no address"))),
        Some(address) if is_loopback(address) && !means_loopback => Err(BadInput(format!(
            "on this host {text:?} is {address}, which no other host can reach; write its IP address instead"
        ))),
        Some(address) => Ok(address),
    }
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

fn address<'de, D: Deserializer<'de>>(from: D) -> Result<SocketAddr, D::Error> {
    resolve(&String::deserialize(from)?).map_err(serde::de::Error::custom)
}

fn addresses<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<SocketAddr>, D::Error> {
    #[derive(Deserialize)]
    struct Address(#[serde(deserialize_with = "address")] SocketAddr);
    Ok(Vec::deserialize(from)?.into_iter().map(|Address(address)| address).collect())
}

fn shards<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Vec<SocketAddr>>, D::Error> {
    #[derive(Deserialize)]
    struct Shard(#[serde(deserialize_with = "addresses")] Vec<SocketAddr>);
    Ok(Vec::deserialize(from)?.into_iter().map(|Shard(replicas)| replicas).collect())
}

/// It covers a city's centre that is typed for one of its suburbs.
fn default_radius_m() -> u32 {
    30_000
}

impl Site {
    pub fn surveyed(&self) -> Disc {
        Disc::new(self.place, self.radius_m)
    }
}

pub fn registry_of(replica: SocketAddr) -> SocketAddr {
    SocketAddr::new(replica.ip(), replica.port().wrapping_add(1))
}

pub fn check_name(name: &str) -> Result<(), BadInput> {
    check_name_within(name, MAX_NAME_BYTES)
}

/// It is in no snapshot, so it has room for as many letters of any script.
pub fn check_persons_name(name: &str) -> Result<(), BadInput> {
    check_name_within(name, char::MAX.len_utf8() * MAX_NAME_BYTES)
}

fn check_name_within(name: &str, most_bytes: usize) -> Result<(), BadInput> {
    if name.trim().is_empty() || name.len() > most_bytes || name.contains(char::is_control) {
        return Err(BadInput(format!("the name {name:?} must be 1 to {most_bytes} bytes of printable text")));
    }
    Ok(())
}

/// Refuses an address that another node could not call. A node calls the others from the one port at which it listens.
pub fn check_reach(address: SocketAddr, of_network: SocketAddr) -> Result<(), BadInput> {
    if is_loopback(address) && !is_loopback(of_network) {
        return Err(BadInput(format!("{address} is a loopback address, which the node at {of_network} cannot reach")));
    }
    if address.is_ipv4() != of_network.is_ipv4() {
        return Err(BadInput(format!(
            "{address} and {of_network} cannot call each other: the cooperative's nodes must be all on IPv4 or all on IPv6"
        )));
    }
    Ok(())
}

pub fn check_address(address: SocketAddr) -> Result<(), BadInput> {
    if address.ip().is_unspecified() || address.port() == 0 {
        return Err(BadInput(format!("{address} is not an address at which other hosts can reach a node")));
    }
    Ok(())
}

impl Layout {
    pub fn read(path: &Path) -> Result<Self, BadInput> {
        let layout: Self = files::read_toml(path)?;
        layout.check().map_err(|why| files::blame(path, why))?;
        Ok(layout)
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let sites = self.landmarks.iter().chain(&self.endpoints).map(|site| site.address);
        let replicas = self.directory.iter().flat_map(|address| [*address, registry_of(*address)]);
        let others = self.log_shards.iter().flatten().chain(&self.planners).chain(&self.witnesses);
        replicas.chain(others.copied()).chain(sites)
    }

    /// Those that it names, or else ones on the hosts of its landmarks or replicas.
    pub(crate) fn witnesses(&self) -> Vec<SocketAddr> {
        if !self.witnesses.is_empty() {
            return self.witnesses.clone();
        }
        let places = |sites: &[Site]| sites.iter().map(|site| (site.address.ip(), site.place)).collect();
        let replicas = self.directory.iter().chain(self.log_shards.iter().flatten()).map(SocketAddr::ip).collect();
        let hosts = Hosts { landmarks: places(&self.landmarks), endpoints: places(&self.endpoints), replicas };
        hosts.place(|address| self.addresses().all(|used| used != address))
    }

    pub(crate) fn instances(&self) -> Vec<crate::instances::Instance<'_>> {
        self.endpoints.iter().map(|site| (&*site.name, site.address, &site.services)).collect()
    }

    fn check(&self) -> Result<(), BadInput> {
        let mut seen = BTreeSet::new();
        for address in self.addresses() {
            check_address(address)?;
            if !seen.insert(address) {
                return Err(BadInput(format!("{address} is used twice (a directory replica takes the next port too)")));
            }
        }
        self.landmarks
            .iter()
            .chain(&self.endpoints)
            .map(|site| &site.name)
            .chain(&self.name)
            .try_for_each(|name| check_name(name))?;
        let faults = [
            (seen.is_empty(), "it lists no node"),
            (self.log_shards.iter().any(Vec::is_empty), "a log shard has no replica"),
            (self.landmarks.iter().any(|site| !site.services.is_empty()), "only an endpoint has services"),
            (self.landmarks.iter().any(|site| !site.web_exit_ports.is_empty()), "only an endpoint has a web exit"),
            (self.endpoints.iter().any(|site| site.services.is_empty()), "an endpoint lists no service"),
        ];
        faults.iter().find(|(found, _)| *found).map_or(Ok(()), |(_, why)| Err(BadInput::new(why)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_gets_a_loopback_address_unless_all_are_meant_to() {
        let [own, public] = ["127.0.1.1:7000", "192.0.2.1:7000"].map(|text| text.parse().unwrap());
        assert!(choose("one.example.org:7000", [own].into_iter()).unwrap_err().0.contains("no other host"));
        assert_eq!(choose("one.example.org:7000", [own, public].into_iter()).unwrap(), public);
        assert!(["localhost:7000", "127.0.1.1:7000"].iter().all(|text| choose(text, [own].into_iter()).is_ok()));
        // The second is how such an address is replaced.
        assert!(check_reach(own, public).is_err() && check_reach(public, own).is_ok());
    }
}
