//! Asking any of the cooperative's nodes what it runs, and with which keys.

use alibi_base::PublicKey;
use alibi_base::version::RELEASE;
use alibi_records::Network;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct GetRunning;

impl Call for GetRunning {
    const NAME: &'static str = "node.running";
    type Reply = Running;
}

/// None of it is secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Running {
    pub release: String,
    /// The `network.toml` that it goes by, which may be older than its home's.
    pub network: Network,
    /// A log replica's.
    pub signs_with: Option<PublicKey>,
    /// An endpoint's, if that answers: its release, which an earlier one does not tell.
    pub inbox: Option<Option<String>>,
    /// What a cosigner refuses a log replica, or an inbox an endpoint, until somebody acts.
    pub refusals: Vec<String>,
}

impl Running {
    pub fn of(network: &Network) -> Self {
        Self { release: RELEASE.into(), network: network.clone(), signs_with: None, inbox: None, refusals: Vec::new() }
    }
}
