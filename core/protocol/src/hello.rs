//! How a client shows who it is.

use alibi_base::version::{MESSAGES, Mismatch};
use alibi_base::{Identity, PublicKey, Signature, codec};
use alibi_records::credential::Credential;
use serde::{Deserialize, Serialize};

const HELLO_PURPOSE: &str = "alibi hello 1";
const REDEEM_PURPOSE: &str = "alibi redemption 1";
/// With an eighth, a hello that has a credential would not fit behind six relays.
const SENDER_BYTES: usize = 7;

/// Carried by a circuit's create. An invitation's key gets a circuit on which it can only be redeemed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub key: PublicKey,
    signature: Signature,
    /// Drawn at each start of the client, and the same on all its circuits. Its messages are numbered under this.
    pub sender: u64,
    /// The last that an endpoint gave her. Without one that holds, the endpoint asks the directory before it answers.
    pub credential: Option<Credential>,
}

impl Hello {
    /// `binding` comes from the handshake, so a hello is good for one circuit only.
    pub fn new(identity: &Identity, credential: Option<Credential>, binding: &[u8], sender: u64) -> Self {
        let sender = sender % (1 << (8 * SENDER_BYTES));
        Self {
            key: identity.public(),
            signature: identity.sign(HELLO_PURPOSE, &codec::encode(&(binding, sender))),
            sender,
            credential,
        }
    }

    /// The version of the client's messages follows the signature, where every release looks for it.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(&(self.key, self.signature, MESSAGES));
        bytes.extend(&self.sender.to_le_bytes()[..SENDER_BYTES]);
        bytes.extend(self.credential.iter().flat_map(|Credential(signature)| signature.0));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Dismissal> {
        let ((key, signature), rest) = codec::decode_prefix(bytes).or(Err(Dismissal::NotEnrolled))?;
        let (&version, rest) = rest.split_first().unwrap_or((&1, &[]));
        Mismatch::check(MESSAGES, version).map_err(Dismissal::Version)?;
        let (sender, rest) = rest.split_at_checked(SENDER_BYTES).ok_or(Dismissal::NotEnrolled)?;
        let sender = sender.iter().rfold(0, |sender, &byte| sender << 8 | u64::from(byte));
        Ok(Self { key, signature, sender, credential: rest.try_into().ok().map(Signature).map(Credential) })
    }

    #[must_use]
    pub fn is_signed(&self, binding: &[u8]) -> bool {
        self.key.verifies(HELLO_PURPOSE, &codec::encode(&(binding, self.sender)), &self.signature)
    }
}

/// Asks that a key which the operator never saw take an invitation's place in the directory.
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
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Dismissal {
    #[error("the endpoint does not know this key: it was revoked, or its invitation was used")]
    NotEnrolled,
    #[error("the bureau cannot reach the directory")]
    NotReady,
    #[error("the directory no longer lists the endpoint, or a landmark of this circuit")]
    AnchorGone,
    #[error("the bureau {0}")]
    Version(Mismatch),
    #[error("this key has more circuits or unfinished messages at the bureau than its share; try again with fewer")]
    OverShare,
    /// Her next circuit fetches a new one, if she is still enrolled.
    #[error("the directory has replaced all credentials; try again")]
    Lapsed,
    #[error("the operator has not stated that the bureau's machine is steady, so it carries no payload")]
    Unsteady,
    #[error("the bureau has had this call before; try again")]
    Repeated,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_of_another_version_is_told_which_side_is_older() {
        let hello = Hello::new(
            &Identity::from_seed([1; 32]),
            Some(Credential(Signature([2; 64]))),
            b"binding",
            0x0102_0304_0506_0708,
        );
        assert_eq!(Hello::decode(&hello.encode()), Ok(hello));
        for (version, told) in [(MESSAGES - 1, Mismatch::Newer), (MESSAGES + 1, Mismatch::Older)] {
            assert_eq!(
                Hello::decode(&codec::encode(&(hello.key, hello.signature, version))),
                Err(Dismissal::Version(told))
            );
        }
    }
}
