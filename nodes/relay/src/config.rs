//! A relay's `node.toml`, and making a home from a volunteer's options.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Home, Identity, files};
use alibi_onion::CELL_BYTES;
use alibi_proof::Point;
use alibi_records::Network;
use alibi_records::registration::Endorsement;
use anyhow::Context;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

/// What IPv6 and UDP add to a datagram, and more than IPv4 and UDP do.
pub(crate) const HEADER_BYTES: usize = 48;
const DEFAULT_PORT: u16 = 7400;
const DEFAULT_RATE_MBIT: f64 = 20.0;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where clients and other relays reach it over UDP, and clients over TCP too.
    pub listen: SocketAddr,
    /// The port at which others reach it, if its router gives it another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outside_port: Option<NonZeroU16>,
    /// Whether it asks its router to forward that port, which spares a volunteer the router's settings. It is off because it opens
    /// her firewall, and calls out on a network that may not be hers. Turn it on at home. See `journal/relays-at-home.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ask_router: bool,
    /// Whether it also takes TCP port 443 if it may, which lets in reporters whose networks pass only the web. A new home
    /// does, unless another program listens there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tcp_443: bool,
    /// Where it says that it is. Only a landmark's place enters a proof.
    pub position: Point,
    /// The packets a second that it offers to send. It admits circuits up to most of this.
    pub capacity: u32,
    /// Names its operator, so that no circuit has two of one person's relays. Without one, it is its own.
    #[serde(default)]
    pub endorsement: Option<Endorsement>,
    /// Whether it times the other relays from its start. A landmark without this begins when the directory says so.
    #[serde(default)]
    pub landmark: bool,
    /// A key that releases up to 0.3.0 wrote.
    #[serde(default, rename = "herding", skip_serializing)]
    pub retired: IgnoredAny,
    #[serde(default)]
    pub caps: Caps,
}

/// Limits that hold whatever clients do.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Caps {
    /// The megabits a second that it may send.
    pub rate_mbit: Option<f64>,
    /// The gigabytes that it may send and receive, together, in a calendar month (UTC).
    pub monthly_gb: Option<f64>,
}

impl Config {
    pub fn of(home: &Home) -> Result<Self, BadInput> {
        let config: Self = home.config()?;
        config.check().map_err(|why| files::blame(&home.config_path(), why))?;
        Ok(config)
    }

    pub fn listed_port(&self) -> u16 {
        self.outside_port.map_or(self.listen.port(), NonZeroU16::get)
    }

    /// Its capacity, within its rate cap.
    pub fn offered_per_s(&self) -> u32 {
        self.caps.rate_mbit.map_or(self.capacity, |mbit| cells_per_s(mbit).min(self.capacity))
    }

    fn check(&self) -> Result<(), BadInput> {
        let within = |name: &str, cap: Option<f64>, least: f64, most: f64| match cap {
            Some(cap) if !(least..=most).contains(&cap) => {
                Err(BadInput(format!("{name} must be between {least} and {most}, not {cap}")))
            }
            _ => Ok(()),
        };
        within("the rate in Mbit/s", self.caps.rate_mbit, 0.1, 100_000.0)?;
        within("the monthly cap in GB", self.caps.monthly_gb, 0.0001, 1e9)?;
        within("the capacity", Some(self.capacity.into()), 1.0, u32::MAX.into())?;
        within("the port", Some(self.listen.port().into()), 1.0, u16::MAX.into())
    }
}

fn cells_per_s(mbit: f64) -> u32 {
    (mbit * 1e6 / 8.0 / (CELL_BYTES + HEADER_BYTES) as f64) as u32
}

/// A volunteer's options. Each one that is given replaces what the home has.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Settings {
    /// A `network.toml` to copy.
    pub network: Option<PathBuf>,
    pub position: Option<Point>,
    pub listen: Option<SocketAddr>,
    pub outside_port: Option<NonZeroU16>,
    pub ask_router: Option<bool>,
    pub tcp_443: Option<bool>,
    pub rate_mbit: Option<f64>,
    /// `Some(None)` lifts the cap.
    pub monthly_gb: Option<Option<f64>>,
    /// A key file that all of one person's relays share. It is made if it is missing.
    pub operator_key: Option<PathBuf>,
}

impl Settings {
    /// Makes the home or updates it. Bad input changes nothing.
    pub fn apply(&self, home: &Home) -> anyhow::Result<()> {
        let existing = home.config_path().exists().then(|| home.config()).transpose()?;
        if existing.is_some() && *self == Self::default() {
            return Ok(());
        }
        let network = match &self.network {
            Some(path) => Network::read(path)?,
            None if existing.is_none() => return Err(missing(home, "--network with the network's network.toml").into()),
            None => Network::of(home)?,
        };
        let mut config = self.merge(home, existing)?;
        for path in self.operator_key.iter().chain([&home.identity_path()]).filter(|path| path.exists()) {
            Identity::read(path)?;
        }
        let mut write = || -> anyhow::Result<()> {
            std::fs::create_dir_all(home.path())?;
            let operator = self.operator_key.as_deref().map(key_at).transpose()?;
            let own = key_at(&home.identity_path())?.public();
            config.endorsement = operator.map(|operator| Endorsement::new(&operator, &own)).or(config.endorsement);
            files::write_toml(&home.network_path(), &network)?;
            Ok(files::write_toml(&home.config_path(), &config)?)
        };
        write().with_context(|| format!("cannot set up the relay in {}", home.path().display()))
    }

    fn merge(&self, home: &Home, existing: Option<Config>) -> Result<Config, BadInput> {
        let mut config = match existing {
            Some(config) => config,
            None => Config {
                listen: (Ipv4Addr::UNSPECIFIED, DEFAULT_PORT).into(),
                outside_port: None,
                ask_router: false,
                // After a reboot it could get there before a web server.
                tcp_443: !crate::door::is_web_port_taken(),
                position: self.position.ok_or_else(|| missing(home, "--place with this machine's city or LAT,LON"))?,
                capacity: cells_per_s(DEFAULT_RATE_MBIT),
                endorsement: None,
                landmark: false,
                retired: IgnoredAny,
                caps: Caps { rate_mbit: Some(DEFAULT_RATE_MBIT), monthly_gb: None },
            },
        };
        config.listen = self.listen.unwrap_or(config.listen);
        config.outside_port = self.outside_port.or(config.outside_port);
        config.outside_port.take_if(|port| port.get() == config.listen.port());
        config.ask_router = self.ask_router.unwrap_or(config.ask_router);
        config.tcp_443 = self.tcp_443.unwrap_or(config.tcp_443);
        config.position = self.position.unwrap_or(config.position);
        config.caps.monthly_gb = self.monthly_gb.unwrap_or(config.caps.monthly_gb);
        if let Some(mbit) = self.rate_mbit {
            (config.capacity, config.caps.rate_mbit) = (cells_per_s(mbit), Some(mbit));
        }
        config.check().map(|()| config)
    }
}

fn missing(home: &Home, option: &str) -> BadInput {
    BadInput(format!("{} holds no relay yet: to make one, give {option}", home.path().display()))
}

/// The key in a file, which is made if it is missing. Relays that start together all get the first one's.
fn key_at(path: &Path) -> anyhow::Result<Identity> {
    if !path.exists() {
        files::write_if_missing(path, Identity::generate().key_file().as_bytes())?;
    }
    Ok(Identity::read(path)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_that_earlier_releases_wrote_still_open() {
        let stored =
            "listen = '0.0.0.0:7400'\nposition = { lat = 50.0, lon = 8.0 }\ncapacity = 400\nherding = 'combined'";
        let config: Config = toml::from_str(stored).unwrap();
        assert!(config.capacity == 400 && !toml::to_string(&config).unwrap().contains("herding"));
    }

    #[test]
    fn relays_that_start_together_on_a_new_operator_key_have_one_operator() {
        let (folder, start) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(8));
        let (key, address) = (Identity::generate().public(), "192.0.2.1:7000".parse().unwrap());
        let network = Network {
            format: 1,
            name: "test".into(),
            operator_keys: vec![key],
            snapshot_keys: vec![key],
            log_keys: vec![key],
            directory: vec![alibi_records::DirectoryReplica { key, address, registry: address }],
            witnesses: None,
            retired: Vec::new(),
        };
        let [network_toml, operator_key] = ["network.toml", "operator.key"].map(|name| folder.path().join(name));
        files::write_toml(&network_toml, &network).unwrap();
        let settings = Settings {
            network: Some(network_toml),
            position: "1,2".parse().ok(),
            operator_key: Some(operator_key.clone()),
            ..Settings::default()
        };
        let homes = Vec::from_iter((0..8).map(|number| Home::new(folder.path().join(number.to_string()))));
        std::thread::scope(|threads| {
            for home in &homes {
                threads.spawn(|| {
                    start.wait();
                    settings.apply(home).unwrap();
                });
            }
        });
        let operator = Identity::read(&operator_key).unwrap().public();
        assert!(homes.iter().all(|home| Config::of(home).unwrap().endorsement.unwrap().operator == operator));
    }
}
