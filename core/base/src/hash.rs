//! SHA-256.

use serde::Serialize;
use sha2::{Digest, Sha256};

crate::byte_string!(
    /// A SHA-256 digest.
    Hash,
    32
);

impl Hash {
    pub const ZERO: Self = Self([0; 32]);

    /// The digest of the parts, one after another.
    pub fn of_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }

    /// The digest of a value's encoding. The domain keeps equal bytes of different types apart.
    pub fn of<T: Serialize + ?Sized>(domain: &str, value: &T) -> Self {
        Self::of_parts(&[domain.as_bytes(), &[0], &crate::codec::encode(value)])
    }
}
