//! A relay's or endpoint's keys.
use alibi_base::{Identity, PublicKey};

/// A value that belongs to one circuit to one endpoint.
pub type Binding = alibi_base::Hash;

#[derive(Clone)]
pub struct NodeKeys;

impl NodeKeys {
    /// Makes this start's circuit key, which lives in memory only.
    pub fn new(identity: &Identity, rng: &mut impl rand::CryptoRng) -> Self {
        todo!()
    }

    pub fn circuit_key(&self) -> [u8; 32] {
        todo!()
    }
}
