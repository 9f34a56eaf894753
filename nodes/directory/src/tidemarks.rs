//! How far each shard's log has reached. If all of a shard's disks go back, only this and the endpoints still know.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_records::roster::Role;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::state::State;

/// What the directory knows of a shard.
#[derive(Serialize, Deserialize)]
pub struct Marked {
    /// In the log's own encoding.
    pub mark: Option<Vec<u8>>,
    /// The endpoints that may have saved to it, listed or not, and so may know more. `None` until it has started.
    pub savers: Option<BTreeSet<PublicKey>>,
}

impl Marked {
    pub(crate) fn of(shard: u16, state: &State) -> Self {
        // A directory that has lost its latest history may have lost an endpoint's first registration with it.
        let (roster, before_loss) = (&state.view.roster, state.listing.doubts().anchors());
        let endpoints = roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. })).map(|node| node.key);
        let savers = endpoints.filter(|key| state.listing.last_run(key).is_some() || before_loss.contains(key));
        Self { mark: state.tidemarks.of(shard).cloned(), savers: roster.has_started(shard).then(|| savers.collect()) }
    }
}

/// From a log replica, about its shard.
#[derive(Serialize, Deserialize)]
pub struct GetTidemarks;

impl Call for GetTidemarks {
    const NAME: &'static str = "directory.tidemarks.2";
    type Reply = Result<Marked, Unavailable>;
}

/// From a shard's leader. The reply says whether the directory then has the new mark.
#[derive(Clone, Serialize, Deserialize)]
pub struct SetTidemark {
    /// The mark that the leader has checked, and that the new one covers. If that has changed since, nothing is done.
    pub expected: Option<Vec<u8>>,
    pub new: Vec<u8>,
}

impl Call for SetTidemark {
    const NAME: &'static str = "directory.set-tidemark.2";
    type Reply = Result<bool, Unavailable>;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tidemarks(BTreeMap<u16, Vec<u8>>);

impl Tidemarks {
    pub fn of(&self, shard: u16) -> Option<&Vec<u8>> {
        self.0.get(&shard)
    }

    pub fn set(&mut self, shard: u16, SetTidemark { expected, new }: SetTidemark) {
        if self.of(shard) == expected.as_ref() {
            self.0.insert(shard, new);
        }
    }
}
