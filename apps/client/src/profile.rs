//! All that a client is told when it starts.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use alibi_base::Identity;
use alibi_proof::Policy;
use alibi_protocol::{Bureau, Contacts};

use crate::Position;

/// The Unproved round trips that one circuit is allowed, unless the reporter says otherwise.
pub const DEFAULT_MAX_UNPROVED: u32 = 3;

#[derive(Debug, Clone)]
pub struct Profile {
    pub identity: Identity,
    pub position: Position,
    /// The endpoint's name.
    pub endpoint: String,
    /// Where to start from, besides the contacts that earlier runs cached.
    pub contacts: Arc<Contacts>,
    pub policy: Policy,
    /// The count that she gave, if any.
    pub max_unproved: Option<u32>,
    /// The Unproved round trips after which the whole session sends no more.
    pub stop_after: Option<u32>,
    pub story: Option<String>,
    /// The address to send from, if one socket serves many. With `None`, the driver watches the machine's network.
    pub local_ip: Option<IpAddr>,
}

/// The names that these instances go by, in order and each once.
pub fn bureau_names<'a>(instances: impl IntoIterator<Item = &'a Bureau>) -> Vec<String> {
    instances.into_iter().map(|bureau| bureau.name.clone()).collect::<BTreeSet<_>>().into_iter().collect()
}
