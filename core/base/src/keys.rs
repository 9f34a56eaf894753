//! Ed25519 identities. Every signature names its purpose, so that none can stand in for another.

use std::net::SocketAddr;

use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

crate::byte_string!(
    /// The public half of an [`Identity`].
    PublicKey,
    32
);
crate::byte_string!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// A secret signing key.
#[derive(Clone)]
pub struct Identity {
    key: SigningKey,
    /// The same key, once it has signed. See `journal/the-clients-cost.md`.
    #[cfg(feature = "quick-signing")]
    quick: std::sync::OnceLock<std::sync::Arc<aws_lc_rs::signature::Ed25519KeyPair>>,
}

/// A node: whom to expect, and where.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub key: PublicKey,
    pub address: SocketAddr,
}

impl Identity {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            key: SigningKey::from_bytes(&seed),
            #[cfg(feature = "quick-signing")]
            quick: Default::default(),
        }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.key.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.key.verifying_key().to_bytes())
    }

    pub fn sign(&self, purpose: &str, message: &[u8]) -> Signature {
        self.sign_bare(&Signature::message(purpose, message))
    }

    /// Signs with no purpose prefix, for outside formats that fix the signed bytes.
    #[cfg(feature = "quick-signing")]
    pub fn sign_bare(&self, message: &[u8]) -> Signature {
        let pair = || aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(&self.seed()).expect("a whole seed");
        let signature = self.quick.get_or_init(|| pair().into()).sign(message);
        Signature(signature.as_ref().try_into().expect("an Ed25519 signature"))
    }

    /// Signs with no purpose prefix, for outside formats that fix the signed bytes.
    #[cfg(not(feature = "quick-signing"))]
    pub fn sign_bare(&self, message: &[u8]) -> Signature {
        Signature(ed25519_dalek::Signer::sign(&self.key, message).to_bytes())
    }

    /// The X25519 secret whose public half is [`PublicKey::x25519`].
    pub fn x25519(&self) -> [u8; 32] {
        self.key.to_scalar_bytes()
    }

    /// A secret that only the holders of these two keys can work out, unless the other is no sound key.
    pub fn shared_with(&self, other: &PublicKey) -> [u8; 32] {
        other.point().map_or([0; 32], |it| it.to_montgomery().mul_clamped(self.x25519()).to_bytes())
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Identity({:?})", self.public())
    }
}

impl Signature {
    /// The bytes that [`Identity::sign`] really signs, for batch verification.
    pub fn message(purpose: &str, message: &[u8]) -> Vec<u8> {
        [purpose.as_bytes(), &[0], message].concat()
    }
}

impl PublicKey {
    #[must_use]
    pub fn verifies(&self, purpose: &str, message: &[u8], signature: &Signature) -> bool {
        self.verifies_bare(&Signature::message(purpose, message), signature)
    }

    #[must_use]
    pub fn verifies_bare(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        self.point().is_some_and(|key| key.verify_strict(message, &signature).is_ok())
    }

    /// The decompressed key, or `None` if the bytes are not one.
    pub fn point(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(&self.0).ok()
    }

    pub fn x25519(&self) -> Option<[u8; 32]> {
        self.point().map(|key| key.to_montgomery().to_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log knows a repeat of a run by its bytes.
    #[test]
    fn every_build_makes_the_same_signatures() {
        for length in 0..300_usize {
            let (identity, message) = (Identity::from_seed([length as u8; 32]), vec![length as u8; length]);
            assert_eq!(identity.sign_bare(&message).0, ed25519_dalek::Signer::sign(&identity.key, &message).to_bytes());
        }
    }

    #[test]
    fn a_signature_holds_for_its_purpose_and_key_only() {
        let identity = Identity::from_seed([1; 32]);
        let signature = identity.sign("claim", b"text");
        assert!(identity.public().verifies("claim", b"text", &signature));
        assert!(!identity.public().verifies("head", b"text", &signature));
        assert!(!Identity::from_seed([2; 32]).public().verifies("claim", b"text", &signature));
    }
}
