//! What a command's driver shares with the other commands of her home.

use alibi_base::{BadInput, Home, PublicKey};
use alibi_engine::DriverState;
use alibi_records::{DirectoryKeys, Network};

use crate::Profile;

/// What her home says now.
pub(crate) struct Word {
    pub profile: Profile,
    pub network: Network,
}

pub(crate) trait Follow: Send {
    /// `None` if nothing has changed. It is asked before payload leaves, so that answer must be cheap.
    fn news(&mut self) -> Result<Option<Word>, BadInput>;
}

pub(super) struct AtHome {
    home: Home,
    pub follower: Box<dyn Follow>,
    /// The operator's keys that it has known. A file that ends in an earlier one of them was put back from a copy.
    operators: Vec<PublicKey>,
    /// How many of the changes that the driver has followed are among those.
    followed: usize,
}

impl AtHome {
    pub fn new(home: Home, network: &Network, follower: Box<dyn Follow>) -> Self {
        Self { home, follower, operators: network.operator_keys.clone(), followed: 0 }
    }

    /// Takes the keys of her `network.toml`, unless it has those or later ones. Returns whether it did.
    pub fn take_keys(&mut self, file: &Network, shared: &mut DriverState) -> bool {
        self.keep_keys(shared);
        let keys = DirectoryKeys::from(file);
        let is_retired = |key| Some(key) != shared.keys().operator() && self.operators.contains(&key);
        if keys.operator().is_some_and(is_retired) || keys.believe_as(shared.keys()) {
            return false;
        }
        self.operators.extend(&file.operator_keys);
        self.followed = 0;
        shared.take_keys(keys);
        true
    }

    /// So that her other commands believe no retired key either. If that fails, they follow the change by themselves.
    pub fn keep_keys(&mut self, shared: &DriverState) {
        let followed = shared.keys().followed();
        if self.followed == followed.len() {
            return;
        }
        self.operators.extend(followed[self.followed..].iter().map(|it| it.to));
        self.followed = followed.len();
        let file = Network::of(&self.home).map_err(std::io::Error::other);
        if let Err(why) = file.and_then(|file| file.following(followed).keep_keys_in(&self.home)) {
            tracing::warn!("the network's new keys are not kept: {why}");
        }
    }
}
