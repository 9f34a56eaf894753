//! The encodings of types that are signed or kept on disk, where those differ from the types themselves.
//!
//! The encoding names no field, and a variant is known by its position. So what a later release adds is a further
//! variant here, and every earlier value keeps its bytes.

use std::marker::PhantomData;
use std::net::{Ipv6Addr, SocketAddr};

use alibi_proof::{Disc, Point};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::receipts::Day;
use crate::registration::Endorsement;
use crate::snapshot::{CircuitKey, Root, SnapshotId};
use crate::{registration, roster, snapshot};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Kind {
    Volunteer { claimed: Point },
    Landmark { surveyed: Disc },
    Endpoint { name: String, surveyed: Disc },
    SteadyLandmark { surveyed: Disc },
    SteadyEndpoint { name: String, surveyed: Disc },
    Ipv6Volunteer { claimed: Point, ipv6: Ipv6Addr },
    ProvedLandmark { disc: Disc, steady: bool, root: Box<Root> },
    ProvedEndpoint { name: String, disc: Disc, steady: bool, root: Box<Root> },
}

impl From<snapshot::Kind> for Kind {
    fn from(kind: snapshot::Kind) -> Self {
        match kind {
            snapshot::Kind::Volunteer { claimed, ipv6: None } => Self::Volunteer { claimed },
            snapshot::Kind::Volunteer { claimed, ipv6: Some(ipv6) } => Self::Ipv6Volunteer { claimed, ipv6 },
            snapshot::Kind::Landmark { surveyed, steady: false, root: None } => Self::Landmark { surveyed },
            snapshot::Kind::Landmark { surveyed, steady: true, root: None } => Self::SteadyLandmark { surveyed },
            snapshot::Kind::Endpoint { name, surveyed, steady: false, root: None } => Self::Endpoint { name, surveyed },
            snapshot::Kind::Endpoint { name, surveyed, steady: true, root: None } => {
                Self::SteadyEndpoint { name, surveyed }
            }
            snapshot::Kind::Landmark { surveyed: disc, steady, root: Some(root) } => {
                Self::ProvedLandmark { disc, steady, root }
            }
            snapshot::Kind::Endpoint { name, surveyed: disc, steady, root: Some(root) } => {
                Self::ProvedEndpoint { name, disc, steady, root }
            }
        }
    }
}

impl From<Kind> for snapshot::Kind {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Volunteer { claimed } => Self::Volunteer { claimed, ipv6: None },
            Kind::Ipv6Volunteer { claimed, ipv6 } => Self::Volunteer { claimed, ipv6: Some(ipv6) },
            Kind::Landmark { surveyed } => Self::Landmark { surveyed, steady: false, root: None },
            Kind::SteadyLandmark { surveyed } => Self::Landmark { surveyed, steady: true, root: None },
            Kind::Endpoint { name, surveyed } => Self::Endpoint { name, surveyed, steady: false, root: None },
            Kind::SteadyEndpoint { name, surveyed } => Self::Endpoint { name, surveyed, steady: true, root: None },
            Kind::ProvedLandmark { disc, steady, root } => Self::Landmark { surveyed: disc, steady, root: Some(root) },
            Kind::ProvedEndpoint { name, disc, steady, root } => {
                Self::Endpoint { name, surveyed: disc, steady, root: Some(root) }
            }
        }
    }
}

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
    SignedEditor { stories: Option<Vec<String>>, signatures: Vec<alibi_base::Signature> },
}

impl From<roster::Role> for Role {
    fn from(role: roster::Role) -> Self {
        match role {
            roster::Role::Client => Self::Client,
            roster::Role::Invitation => Self::Invitation,
            roster::Role::Editor { stories, signatures } if signatures.is_empty() => Self::Editor { stories },
            roster::Role::Editor { stories, signatures } => Self::SignedEditor { stories, signatures },
            roster::Role::Landmark { surveyed, steady: false } => Self::Landmark { surveyed },
            roster::Role::Landmark { surveyed, steady: true } => Self::SteadyLandmark { surveyed },
            roster::Role::Endpoint { surveyed, steady: false } => Self::Endpoint { surveyed },
            roster::Role::Endpoint { surveyed, steady: true } => Self::SteadyEndpoint { surveyed },
            roster::Role::Planner { address } => Self::Planner { address },
            roster::Role::Log { shard, address, started: false, .. } => Self::UnstartedLog { shard, address },
            roster::Role::Log { shard, address, full: false, .. } => Self::Log { shard, address },
            roster::Role::Log { shard, address, full: true, .. } => Self::FullLog { shard, address },
            roster::Role::Banned => Self::Banned,
            roster::Role::Disowned { from } => Self::Disowned { from },
        }
    }
}

impl From<Role> for roster::Role {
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
            Role::Banned => Self::Banned,
            Role::Disowned { from } => Self::Disowned { from },
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Descriptor(Listening, CircuitKey, Point, u32, Endorsement);

impl From<registration::Descriptor> for Descriptor {
    fn from(it: registration::Descriptor) -> Self {
        Self(Listening(it.port, it.ipv6), it.circuit_key, it.claimed, it.capacity, it.endorsement)
    }
}

impl From<Descriptor> for registration::Descriptor {
    fn from(Descriptor(Listening(port, ipv6), circuit_key, claimed, capacity, endorsement): Descriptor) -> Self {
        Self { port, ipv6, circuit_key, claimed, capacity, endorsement }
    }
}

/// A bare port, or else a number that is no port, and then the port and an IPv6 address.
struct Listening(u16, Option<Ipv6Addr>);

impl Serialize for Listening {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self(port, None) => (port,).serialize(to),
            Self(port, ipv6) => (1_u32 << 16, (port, ipv6)).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Listening {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (port, rest) = escaped(from, |number| number > u16::MAX.into())?;
        Ok(rest.map_or(Self(port as u16, None), |(port, ipv6)| Self(port, ipv6)))
    }
}

/// A bare number, or else 0, which no snapshot has, and then the number and the hash.
impl Serialize for SnapshotId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self { number: number @ 1.., hash: None } => (number,).serialize(to),
            Self { number, hash } => (0_u64, (number, hash.unwrap_or_default())).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for SnapshotId {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (number, rest) = escaped(from, |number| number == 0)?;
        Ok(rest.map_or(Self { number, hash: None }, |(number, hash)| Self { number, hash: Some(hash) }))
    }
}

/// Reads a number, and if it is one that no earlier release wrote, what follows it.
fn escaped<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
    is_escape: fn(u64) -> bool,
) -> Result<(u64, Option<T>), D::Error> {
    struct Fields<T>(fn(u64) -> bool, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
        type Value = (u64, Option<T>);

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a number, or an escape and what it announces")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
            let short = || A::Error::invalid_length(0, &self);
            let number = fields.next_element()?.ok_or_else(short)?;
            Ok((number, if self.0(number) { Some(fields.next_element()?.ok_or_else(short)?) } else { None }))
        }
    }

    from.deserialize_tuple(2, Fields(is_escape, PhantomData))
}
