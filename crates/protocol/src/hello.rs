//! How a client shows who it is.

use alibi_base::{Identity, PublicKey, Signature};
use serde::{Deserialize, Serialize};

const HELLO_PURPOSE: &str = "alibi hello 1";
const REDEEM_PURPOSE: &str = "alibi redemption 1";

/// Carried by a circuit's create. An invitation's key gets a circuit on which it can only be redeemed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub key: PublicKey,
    signature: Signature,
}

impl Hello {
    /// `binding` comes from the handshake, so a hello is good for one circuit only.
    pub fn new(identity: &Identity, binding: &[u8]) -> Self {
        Self { key: identity.public(), signature: identity.sign(HELLO_PURPOSE, binding) }
    }

    #[must_use]
    pub fn is_signed(&self, binding: &[u8]) -> bool {
        self.key.verifies(HELLO_PURPOSE, binding, &self.signature)
    }
}

/// Asks that a key which the operator never saw take an invitation's place in the roster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redemption {
    pub client: PublicKey,
    signature: Signature,
}

impl Redemption {
    pub fn new(client: &Identity, invitation: &PublicKey) -> Self {
        Self { client: client.public(), signature: client.sign(REDEEM_PURPOSE, &invitation.0) }
    }

    #[must_use]
    pub fn is_signed(&self, invitation: &PublicKey) -> bool {
        self.client.verifies(REDEEM_PURPOSE, &invitation.0, &self.signature)
    }
}

/// Why an endpoint refuses or closes a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Dismissal {
    #[error("the endpoint does not know this key: it was revoked, or its invitation was used")]
    NotEnrolled,
    #[error("the endpoint has not yet read the directory")]
    NotReady,
    #[error("the directory no longer lists the endpoint, or a landmark of this circuit")]
    AnchorGone,
}
