//! The lab's network file, and the names of its shared keys.

use alibi_records::witness::WitnessSet;
use alibi_records::{DirectoryReplica, Network};

use super::addresses::{NODE_PORT, REGISTRY_PORT};
use super::cast::Cast;

pub const OPERATOR_KEY: &str = "operator";
pub const SNAPSHOT_KEY: &str = "snapshots";
pub const LOG_KEY: &str = "checkpoints";

pub fn network(cast: &Cast) -> Network {
    let replica = |id| {
        let member = cast.member(id);
        DirectoryReplica { key: member.key, address: member.at(NODE_PORT), registry: member.at(REGISTRY_PORT) }
    };
    let keys = |name| vec![cast.shared_key(name).public()];
    let witnesses = cast.witnesses.clone().map(|id| cast.member(id).peer()).collect();
    Network {
        format: Network::FORMAT,
        name: "lab".into(),
        operator_keys: keys(OPERATOR_KEY),
        snapshot_keys: keys(SNAPSHOT_KEY),
        log_keys: keys(LOG_KEY),
        directory: cast.directory.clone().map(replica).collect(),
        witnesses: Some(WitnessSet::first(&cast.shared_key(OPERATOR_KEY), witnesses)),
        retired: Vec::new(),
    }
}
