//! Signed checkpoints, in the C2SP formats `tlog-checkpoint` and `signed-note`.

use crate::Network;
use alibi_base::{Hash, Identity, PublicKey, Signature};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use crate::receipts::Flaw;
use crate::receipts::tree::TreeHead;

/// The byte by which a signed note names Ed25519.
const ED25519: u8 = 1;

/// The text of a shard's signed word on its tree.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Checkpoint(String);

impl Checkpoint {
    pub fn sign(network: &Network, shard: u16, head: &TreeHead, key: &Identity) -> Self {
        let origin = origin(network, shard);
        let body = body(&origin, head);
        Self(note(&origin, &body, &key.public(), &key.sign_bare(body.as_bytes())))
    }

    /// The tree that one of the network's log keys, past or present, vouches for as this shard's.
    pub fn verify(&self, network: &Network, shard: u16) -> Result<TreeHead, Flaw> {
        let (head, signature) = self.parse().ok_or(Flaw::Checkpoint)?;
        let origin = origin(network, shard);
        let body = body(&origin, &head);
        // Writing the note again, rather than parsing all of it, leaves no byte that could be changed.
        let signed_by = |key: &PublicKey| {
            self.0 == note(&origin, &body, key, &signature) && key.verifies_bare(body.as_bytes(), &signature)
        };
        network.log_keys.iter().any(signed_by).then_some(head).ok_or(Flaw::Checkpoint)
    }

    fn parse(&self) -> Option<(TreeHead, Signature)> {
        let mut lines = self.0.lines().skip(1);
        let size = lines.next()?.parse().ok()?;
        let root = Hash(BASE64_STANDARD.decode(lines.next()?).ok()?.try_into().ok()?);
        let signature = BASE64_STANDARD.decode(lines.nth(1)?.rsplit(' ').next()?).ok()?;
        Some((TreeHead { size, root }, Signature(*signature.last_chunk()?)))
    }
}

/// It is also the key's name, which may hold no space or plus sign.
fn origin(network: &Network, shard: u16) -> String {
    let name = network.name.replace(|c: char| c.is_whitespace() || c.is_control() || c == '+', "-");
    format!("alibi/{name}/log/{shard}")
}

fn body(origin: &str, head: &TreeHead) -> String {
    format!("{origin}\n{}\n{}\n", head.size, BASE64_STANDARD.encode(head.root.0))
}

fn note(name: &str, body: &str, key: &PublicKey, signature: &Signature) -> String {
    let key_id = Hash::of_parts(&[name.as_bytes(), &[b'\n', ED25519], &key.0]);
    format!("{body}\n\u{2014} {name} {}\n", BASE64_STANDARD.encode([&key_id.0[..4], &signature.0].concat()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_written_as_in_the_specifications_example() {
        let decode = |text| BASE64_STANDARD.decode(text).unwrap();
        let key = PublicKey(*decode("AekyeRrm56hApGFkyQR4ZCbV54Id2LKaANYcrnKv3U2k").last_chunk().unwrap());
        let signed = "Uw2QOkn8srV1yJGh2VYRlL1Tnagv1YEq6TfXppzi2ONncAlTgK7Ztg1ERYNZXsYjOBH3mFXmRKuwHjG1Yu72IneyaQM=";
        let (body, signature) = ("This is an example message.\n", Signature(*decode(signed).last_chunk().unwrap()));
        assert!(key.verifies_bare(body.as_bytes(), &signature));
        assert_eq!(
            note("example.com/foo", body, &key, &signature),
            format!("{body}\n\u{2014} example.com/foo {signed}\n")
        );
    }
}
