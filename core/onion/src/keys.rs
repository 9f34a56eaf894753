//! A relay's or endpoint's keys.

use alibi_base::{Hash, Identity, PublicKey};
use rand::{CryptoRng, Rng};

use crate::channel::{Secret, Seed};
use crate::noise;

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
    identity_secret: Secret,
    circuit_secret: Secret,
    circuit_key: [u8; 32],
}

impl NodeKeys {
    /// Makes this start's circuit key, which lives in memory only.
    pub fn new(identity: &Identity, rng: &mut impl CryptoRng) -> Self {
        let circuit_secret = rng.random();
        let circuit_key = noise::public_key(&circuit_secret);
        Self { identity: identity.public(), identity_secret: identity.x25519(), circuit_secret, circuit_key }
    }

    pub fn circuit_key(&self) -> [u8; 32] {
        self.circuit_key
    }

    pub(crate) fn secret(&self, by_identity: bool) -> &Secret {
        if by_identity { &self.identity_secret } else { &self.circuit_secret }
    }
}
