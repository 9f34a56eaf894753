//! The lab's own view of the directory.

use alibi_directory::Follower;

use super::network::OPERATOR_KEY;
use super::scenery::Scenery;

/// It has a port of its own, since a follower's last call outlives it.
pub struct Lookout {
    node: alibi_rpc::Node,
    pub directory: Follower,
}

impl Lookout {
    /// Needs a tokio runtime.
    pub fn start(Scenery { cast, network, .. }: &Scenery) -> anyhow::Result<Self> {
        let node = alibi_rpc::Node::caller(&cast.shared_key(OPERATOR_KEY), network.directory[0].address)?;
        Ok(Self { directory: Follower::start(&node, network), node })
    }
}

impl Drop for Lookout {
    fn drop(&mut self) {
        self.node.close();
    }
}
