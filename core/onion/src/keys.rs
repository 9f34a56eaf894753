//! A relay's or endpoint's keys.

use std::sync::Arc;

use alibi_base::{Hash, Identity, PublicKey};
use rand::{CryptoRng, Rng};

use crate::channel::Seed;
use crate::noise::KeyPair;

/// A value that only one circuit to one endpoint has. A hello that signs it is of no use on any other.
pub type Binding = Hash;

/// The nonce travels beside the hello, where only that endpoint can read it.
pub(crate) fn binding(endpoint: &PublicKey, nonce: &Seed) -> Binding {
    Hash::of("alibi circuit binding 1", &(endpoint, nonce))
}

/// The two keys to which a circuit can be built.
#[derive(Clone)]
pub struct NodeKeys {
    pub(crate) identity: PublicKey,
    identity_pair: Arc<KeyPair>,
    circuit_pair: Arc<KeyPair>,
}

impl NodeKeys {
    /// Makes this start's circuit key, which lives in memory only.
    pub fn new(identity: &Identity, rng: &mut impl CryptoRng) -> Self {
        let [identity_pair, circuit_pair] = [identity.x25519(), rng.random()].map(KeyPair::new);
        Self { identity: identity.public(), identity_pair, circuit_pair }
    }

    pub fn circuit_key(&self) -> [u8; 32] {
        self.circuit_pair.public
    }

    pub(crate) fn pair(&self, by_identity: bool) -> &Arc<KeyPair> {
        if by_identity { &self.identity_pair } else { &self.circuit_pair }
    }
}
