//! The [encodings](crate::stored) of an entry's kind and of a snapshot's id.

use std::net::Ipv6Addr;

use alibi_proof::{Disc, Point};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Root, SnapshotId};
use crate::stored::escaped;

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

impl From<super::Kind> for Kind {
    fn from(kind: super::Kind) -> Self {
        match kind {
            super::Kind::Volunteer { claimed, ipv6: None } => Self::Volunteer { claimed },
            super::Kind::Volunteer { claimed, ipv6: Some(ipv6) } => Self::Ipv6Volunteer { claimed, ipv6 },
            super::Kind::Landmark { surveyed, steady: false, root: None } => Self::Landmark { surveyed },
            super::Kind::Landmark { surveyed, steady: true, root: None } => Self::SteadyLandmark { surveyed },
            super::Kind::Endpoint { name, surveyed, steady: false, root: None } => Self::Endpoint { name, surveyed },
            super::Kind::Endpoint { name, surveyed, steady: true, root: None } => {
                Self::SteadyEndpoint { name, surveyed }
            }
            super::Kind::Landmark { surveyed: disc, steady, root: Some(root) } => {
                Self::ProvedLandmark { disc, steady, root }
            }
            super::Kind::Endpoint { name, surveyed: disc, steady, root: Some(root) } => {
                Self::ProvedEndpoint { name, disc, steady, root }
            }
        }
    }
}

impl From<Kind> for super::Kind {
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
