//! The [encoding](crate::stored) of a descriptor.

use std::net::Ipv6Addr;

use alibi_proof::Point;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Endorsement;
use crate::snapshot::CircuitKey;
use crate::stored::escaped;

#[derive(Serialize, Deserialize)]
pub struct Descriptor(Listening, CircuitKey, Point, u32, Endorsement);

impl From<super::Descriptor> for Descriptor {
    fn from(it: super::Descriptor) -> Self {
        Self(Listening(it.port, it.ipv6), it.circuit_key, it.claimed, it.capacity, it.endorsement)
    }
}

impl From<Descriptor> for super::Descriptor {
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
