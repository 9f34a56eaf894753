//! `world.toml`.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::landmarks;

/// The longest warm-up or run: a week.
pub(crate) const LONGEST_S: f64 = 604_800.0;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub seed: u64,
    /// Load runs, and nothing is scored. False proofs always count.
    pub warmup_s: f64,
    /// The scored time. Event times count from its start.
    pub duration_s: f64,
    /// When the clients marked `story` surge, which the report compares with the time before.
    pub story_at_s: Option<f64>,
    pub network: Network,
    pub infrastructure: Infrastructure,
}

/// One-way delay = geodesic × stretch / (2/3 c) + `hop_ms` + jitter + queueing.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// Uniform, drawn once for each ordered pair of 1° cells.
    pub stretch: [f64; 2],
    pub hop_ms: f64,
    /// The mean of an exponential, for each packet.
    pub jitter_ms: f64,
    /// The share of packets dropped on each link.
    pub loss: f64,
    /// The share of clients whose networks pass only TCP, which only the simulator carries.
    #[serde(skip_serializing_if = "is_zero")]
    pub udp_blocked: f64,
    /// A folder of measured pings that replaces `stretch`. Reading a world resolves it against the world's folder.
    pub pings: Option<PathBuf>,
    #[serde(rename = "link", skip_serializing_if = "Vec::is_empty")]
    pub assumed: Vec<Assumed>,
}

/// A link whose stretch is assumed, and neither drawn nor measured. It holds both ways, for all hosts near its ends.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assumed {
    /// Latitude and longitude.
    pub from: [f64; 2],
    pub to: [f64; 2],
    pub stretch: f64,
}

fn is_zero(share: &f64) -> bool {
    *share == 0.0
}

/// What the cooperative runs.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Infrastructure {
    /// How many of the built-in landmarks run, unless `landmarks.csv` lists others.
    pub landmarks: usize,
    /// Of the landmarks, and of the endpoints. The rest must carry no payload.
    pub steady_share: f64,
    /// Of the directory and of each log shard.
    pub replicas: usize,
    pub shards: usize,
    pub planners: usize,
    /// Processes for each endpoint.
    pub endpoint_instances: usize,
    /// Skips a replica's wipe, rollback or corruption if so many others are still catching up after theirs that
    /// the good disks would be no majority.
    pub keep_majority: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seed: 7,
            warmup_s: 30.0,
            duration_s: 120.0,
            story_at_s: None,
            network: Network::default(),
            infrastructure: Infrastructure::default(),
        }
    }
}

impl Default for Network {
    fn default() -> Self {
        Self {
            stretch: [1.0, 1.15],
            hop_ms: 0.1,
            jitter_ms: 0.2,
            loss: 0.0,
            udp_blocked: 0.0,
            pings: None,
            assumed: Vec::new(),
        }
    }
}

impl Default for Infrastructure {
    fn default() -> Self {
        Self {
            landmarks: landmarks::COUNT,
            steady_share: 1.0,
            replicas: 3,
            shards: 2,
            planners: 3,
            endpoint_instances: 1,
            keep_majority: false,
        }
    }
}

impl Settings {
    pub(crate) fn check(&self) -> Result<(), String> {
        let (network, run) = (&self.network, &self.infrastructure);
        let limits = [
            ("warmup_s", self.warmup_s, 0.0, LONGEST_S),
            ("duration_s", self.duration_s, 0.001, LONGEST_S),
            ("story_at_s", self.story_at_s.unwrap_or(0.0), 0.0, LONGEST_S),
            ("the lower stretch", network.stretch[0], 1.0, 100.0),
            ("the upper stretch", network.stretch[1], network.stretch[0], 100.0),
            ("hop_ms", network.hop_ms, 0.0, 10_000.0),
            ("jitter_ms", network.jitter_ms, 0.0, 10_000.0),
            ("loss", network.loss, 0.0, 1.0),
            ("udp_blocked", network.udp_blocked, 0.0, 1.0),
            ("landmarks", run.landmarks as f64, 0.0, landmarks::MOST as f64),
            ("steady_share", run.steady_share, 0.0, 1.0),
            ("replicas", run.replicas as f64, 1.0, 9.0),
            ("shards", run.shards as f64, 1.0, 256.0),
            ("planners", run.planners as f64, 1.0, 256.0),
            ("endpoint_instances", run.endpoint_instances as f64, 1.0, 64.0),
        ];
        let assumed = network.assumed.iter().flat_map(|link| {
            let ends = [link.from, link.to].map(|[lat, lon]| {
                [("a link's latitude", lat, -90.0, 90.0), ("a link's longitude", lon, -180.0, 180.0)]
            });
            ends.into_iter().flatten().chain([("a link's stretch", link.stretch, 1.0, 100.0)])
        });
        match limits.into_iter().chain(assumed).find(|(_, value, least, most)| !(least..=most).contains(&value)) {
            Some((key, value, least, most)) => Err(format!("{key} is {value}, and must be from {least} to {most}")),
            None => Ok(()),
        }
    }
}
