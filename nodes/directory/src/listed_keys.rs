//! How the operator finds out, while the directory is down or refuses her, that her folder has missed a change of keys.

use alibi_base::PublicKey;
use alibi_records::Network;
use alibi_records::succession::Succession;
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};

/// From the operator to a replica of any group: the `log_keys` of the `network.toml` with which it started.
#[derive(Serialize, Deserialize)]
pub struct ListedKeys;

impl Call for ListedKeys {
    const NAME: &'static str = "network.listed-keys";
    type Reply = Vec<PublicKey>;
}

impl ListedKeys {
    /// To any key of the operator's that the file lists, and to one that `is_later`.
    pub fn serve(node: &Node, network: &Network, is_later: impl Fn(&PublicKey) -> bool + Send + Sync + 'static) {
        let (operators, keys) = (network.operator_keys.clone(), network.log_keys.clone());
        node.serve(
            move |key| operators.contains(key) || is_later(key),
            move |_, ListedKeys| std::future::ready(keys.clone()),
        );
    }
}

/// From an operator, past or present, to a replica of any group: all that it has heard of. They are public, and signed.
#[derive(Serialize, Deserialize)]
pub struct Successions;

impl Call for Successions {
    const NAME: &'static str = "network.successions";
    const MAX_REPLY: usize = 1 << 20;
    type Reply = Vec<Succession>;
}

impl Successions {
    pub fn serve(node: &Node, network: &Network, known: impl Fn() -> Vec<Succession> + Send + Sync + 'static) {
        let operators = network.operator_keys.clone();
        node.serve(move |key| operators.contains(key), move |_, Successions| std::future::ready(known()));
    }
}
