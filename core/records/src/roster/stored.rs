//! The [encoding](crate::stored) of a role.

use std::net::SocketAddr;

use alibi_base::{PublicKey, Signature};
use alibi_proof::Disc;
use serde::{Deserialize, Serialize};

use crate::receipts::Day;
use crate::succession::NewKeys;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Client,
    Invitation,
    Editor { stories: Option<Vec<String>> },
    Landmark { surveyed: Disc },
    Endpoint { surveyed: Disc },
    Planner { address: SocketAddr },
    Log { shard: u16, address: SocketAddr },
    Banned,
    SteadyLandmark { surveyed: Disc },
    SteadyEndpoint { surveyed: Disc },
    FullLog { shard: u16, address: SocketAddr },
    UnstartedLog { shard: u16, address: SocketAddr },
    Disowned { from: Day },
    SignedEditor { stories: Option<Vec<String>>, signatures: Vec<Signature> },
    Spare { editor: PublicKey, stories: Option<Vec<String>>, signature: Signature, is_apart: bool },
    Operator { after: PublicKey, keys: NewKeys, signature: Signature },
}

impl From<super::Role> for Role {
    fn from(role: super::Role) -> Self {
        match role {
            super::Role::Client => Self::Client,
            super::Role::Invitation => Self::Invitation,
            super::Role::Editor { stories, signatures } if signatures.is_empty() => Self::Editor { stories },
            super::Role::Editor { stories, signatures } => Self::SignedEditor { stories, signatures },
            super::Role::Landmark { surveyed, steady: false } => Self::Landmark { surveyed },
            super::Role::Landmark { surveyed, steady: true } => Self::SteadyLandmark { surveyed },
            super::Role::Endpoint { surveyed, steady: false } => Self::Endpoint { surveyed },
            super::Role::Endpoint { surveyed, steady: true } => Self::SteadyEndpoint { surveyed },
            super::Role::Planner { address } => Self::Planner { address },
            super::Role::Log { shard, address, started: false, .. } => Self::UnstartedLog { shard, address },
            super::Role::Log { shard, address, full: false, .. } => Self::Log { shard, address },
            super::Role::Log { shard, address, full: true, .. } => Self::FullLog { shard, address },
            super::Role::Spare { editor, stories, signature, is_apart } => {
                Self::Spare { editor, stories, signature, is_apart }
            }
            super::Role::Operator { after, keys, signature } => Self::Operator { after, keys, signature },
            super::Role::Banned => Self::Banned,
            super::Role::Disowned { from } => Self::Disowned { from },
        }
    }
}

impl From<Role> for super::Role {
    fn from(role: Role) -> Self {
        match role {
            Role::Client => Self::Client,
            Role::Invitation => Self::Invitation,
            Role::Editor { stories } => Self::Editor { stories, signatures: Vec::new() },
            Role::SignedEditor { stories, signatures } => Self::Editor { stories, signatures },
            Role::Landmark { surveyed } => Self::Landmark { surveyed, steady: false },
            Role::SteadyLandmark { surveyed } => Self::Landmark { surveyed, steady: true },
            Role::Endpoint { surveyed } => Self::Endpoint { surveyed, steady: false },
            Role::SteadyEndpoint { surveyed } => Self::Endpoint { surveyed, steady: true },
            Role::Planner { address } => Self::Planner { address },
            Role::Log { shard, address } => Self::Log { shard, address, full: false, started: true },
            Role::FullLog { shard, address } => Self::Log { shard, address, full: true, started: true },
            Role::UnstartedLog { shard, address } => Self::Log { shard, address, full: false, started: false },
            Role::Spare { editor, stories, signature, is_apart } => {
                Self::Spare { editor, stories, signature, is_apart }
            }
            Role::Operator { after, keys, signature } => Self::Operator { after, keys, signature },
            Role::Banned => Self::Banned,
            Role::Disowned { from } => Self::Disowned { from },
        }
    }
}
