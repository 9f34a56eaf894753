//! Signed checkpoints, in the C2SP formats `tlog-checkpoint` and `signed-note`.

use std::fmt;

use crate::Network;
use crate::receipts::Day;
use alibi_base::{Hash, Identity, PublicKey, Signature};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use crate::receipts::Flaw;
use crate::receipts::tree::TreeHead;
use crate::vouched::Mark;
use crate::witness::Epoch;

/// The byte by which a signed note names Ed25519.
const ED25519: u8 = 1;
/// The format asks for room for 16.
const MOST_SIGNATURES: usize = 100;

/// The text of a shard's signed word on its tree.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Checkpoint(String);

impl Checkpoint {
    /// For a shard that was never restored.
    pub fn sign(network: &Network, shard: u16, head: &TreeHead, key: &Identity) -> Self {
        Self::sign_in(Epoch::default(), network, shard, head, key)
    }

    /// Each epoch has a name of its own, so a restored shard never contradicts what it signed under one.
    pub fn sign_in(epoch: Epoch, network: &Network, shard: u16, head: &TreeHead, key: &Identity) -> Self {
        let origin = origin(network, &log_name(epoch), shard);
        let body = body(&origin, head);
        Self(note(&origin, &body, &key.public(), &key.sign_bare(body.as_bytes())))
    }

    /// The name of the tree that it says it is of.
    pub fn origin(&self) -> &str {
        self.0.lines().next().unwrap_or_default()
    }

    /// The shard that it says it is of, which [`Self::verify`] bears out or not.
    pub fn shard(&self) -> Option<u16> {
        self.origin().rsplit('/').next()?.parse().ok()
    }

    /// Whether it says that it is of this epoch, which [`Self::verify`] bears out or not.
    pub fn is_of(&self, epoch: Epoch) -> bool {
        self.log_name() == log_name(epoch)
    }

    fn log_name(&self) -> &str {
        self.origin().rsplit('/').nth(1).unwrap_or_default()
    }

    /// The tree that one of the network's log keys, past or present, vouches for as this shard's.
    pub fn verify(&self, network: &Network, shard: u16) -> Result<TreeHead, Flaw> {
        self.check(&origin(network, self.log_name(), shard), &network.log_keys).ok_or(Flaw::Checkpoint)
    }

    /// The last day for which it vouches, if only retired keys have signed it.
    pub fn last_day(&self, network: &Network) -> Option<Day> {
        let signers = network.log_keys.iter().filter(|key| self.check(self.origin(), &[**key]).is_some());
        signers.map(|key| network.last_day_of(key)).collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Cosignatures do not change it.
    pub fn mark(&self, network: &Network) -> Option<Mark> {
        let signer = network.log_keys.iter().rfind(|key| self.check(self.origin(), &[**key]).is_some())?;
        Some(Mark::new(*signer, self.parts()?.0.as_bytes()))
    }

    /// Fails if its signers vouch for nothing of this day.
    pub fn check_day(&self, network: &Network, day: Day) -> Result<(), Flaw> {
        self.last_day(network).filter(|last| *last < day).map_or(Ok(()), |last| Err(Flaw::Retired(last)))
    }

    /// The log's keys that are not retired, as a cosigner of this origin must be given them.
    pub fn verifier_keys(&self, network: &Network) -> Vec<String> {
        let mut keys = network.unretired().log_keys;
        keys.dedup();
        keys.iter().map(|key| log_key(self.origin(), key).to_string()).collect()
    }

    /// The body of `tlog-witness`'s `add-checkpoint`, for a cosigner that holds a tree of `old` leaves.
    pub fn offer(&self, old: u64, proof: &[Hash]) -> String {
        let proof = String::from_iter(proof.iter().map(|hash| BASE64_STANDARD.encode(hash.0) + "\n"));
        format!("old {old}\n{proof}\n{}", self.0)
    }

    /// The same, with one more signature.
    pub fn with_line(self, line: &str) -> Self {
        Self(self.0 + line + "\n")
    }

    /// Whether it has any signature beside the log's. Only a cosigner's key bears that out.
    pub fn seems_cosigned(&self) -> bool {
        self.parts().is_some_and(|(_, lines)| lines.lines().count() > 1)
    }

    /// Who those are by: each one's name, and the start of its key's id.
    pub fn cosigners(&self) -> std::collections::BTreeSet<String> {
        let lines = self.parts().into_iter().flat_map(|(_, lines)| lines.lines().skip(1));
        lines
            .filter_map(|line| line.rsplit_once(' ').map(|(name, signature)| format!("{name} {signature:.5}")))
            .collect()
    }

    /// What is signed, and the lines of signatures.
    pub(super) fn parts(&self) -> Option<(&str, &str)> {
        self.0.find("\n\n").map(|end| (&self.0[..=end], &self.0[end + 2..]))
    }

    /// Signatures under other keys, such as a cosigner's, are passed over. Each under a known key must be right.
    fn check(&self, origin: &str, keys: &[PublicKey]) -> Option<TreeHead> {
        let mut lines = self.0.lines().skip(1);
        let size = lines.next()?.parse().ok()?;
        let head = TreeHead { size, root: Hash(BASE64_STANDARD.decode(lines.next()?).ok()?.try_into().ok()?) };
        // Writing the body again, rather than parsing all of it, leaves no byte that could be changed.
        let body = body(origin, &head);
        let lines = self.0.strip_prefix(&body)?.strip_prefix('\n')?.strip_suffix('\n')?.split('\n');
        let mut signed = false;
        for (number, line) in lines.enumerate() {
            let line = SignatureLine::parse(line).filter(|_| number < MOST_SIGNATURES)?;
            if let Some(key) = keys.iter().find(|key| line.names(&log_key(origin, key))) {
                key.verifies_bare(body.as_bytes(), &Signature(line.signature.try_into().ok()?)).then_some(())?;
                signed = true;
            }
        }
        signed.then_some(head)
    }
}

/// It is also the key's name, which may hold no space or plus sign.
fn origin(network: &Network, log: &str, shard: u16) -> String {
    let name = network.name.replace(|c: char| c.is_whitespace() || c.is_control() || c == '+', "-");
    format!("alibi/{name}/{log}/{shard}")
}

/// Whatever a release before 0.7 left is of epoch 0, and keeps its origin.
fn log_name(epoch: Epoch) -> String {
    if epoch.number() == 0 { "log".into() } else { format!("log.{epoch}") }
}

fn body(origin: &str, head: &TreeHead) -> String {
    format!("{origin}\n{}\n{}\n", head.size, BASE64_STANDARD.encode(head.root.0))
}

fn log_key<'a>(name: &'a str, key: &'a PublicKey) -> NoteKey<'a> {
    NoteKey { name, kind: ED25519, key }
}

fn note(name: &str, body: &str, key: &PublicKey, signature: &Signature) -> String {
    format!("{body}\n{}\n", log_key(name, key).line(&signature.0))
}

/// A key as signed notes name it. It is shown as `NAME+ID+KEY`.
pub(super) struct NoteKey<'a> {
    pub name: &'a str,
    /// The byte that names its kind of signature.
    pub kind: u8,
    pub key: &'a PublicKey,
}

impl NoteKey<'_> {
    pub fn line(&self, signature: &[u8]) -> String {
        format!("\u{2014} {} {}", self.name, BASE64_STANDARD.encode([&self.id()[..], signature].concat()))
    }

    fn id(&self) -> [u8; 4] {
        let hash = Hash::of_parts(&[self.name.as_bytes(), &[b'\n', self.kind], &self.key.0]);
        *hash.0.first_chunk().expect("a hash is longer")
    }
}

impl fmt::Display for NoteKey<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = BASE64_STANDARD.encode([&[self.kind][..], &self.key.0].concat());
        write!(f, "{}+{:08x}+{key}", self.name, u32::from_be_bytes(self.id()))
    }
}

/// One line of a note's signatures.
pub(super) struct SignatureLine<'a> {
    name: &'a str,
    id: [u8; 4],
    pub signature: Vec<u8>,
}

impl<'a> SignatureLine<'a> {
    pub fn parse(line: &'a str) -> Option<Self> {
        let (name, bytes) = line.strip_prefix("\u{2014} ")?.split_once(' ')?;
        let bytes = BASE64_STANDARD.decode(bytes).ok()?;
        bytes.split_first_chunk().map(|(id, signature)| Self { name, id: *id, signature: signature.into() })
    }

    pub fn names(&self, key: &NoteKey) -> bool {
        self.name == key.name && self.id == key.id()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_further_signature_is_passed_over_unless_it_claims_to_be_the_logs() {
        let [log, witness] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let (origin, head) = ("alibi/test/log/0", TreeHead { size: 7, root: Hash([9; 32]) });
        let body = body(origin, &head);
        let line = |name, key: &Identity, signer: &Identity| {
            note(name, "", &key.public(), &signer.sign_bare(body.as_bytes())).split_off(1)
        };
        let check = |lines: &[&str]| Checkpoint(format!("{body}\n{}", lines.concat())).check(origin, &[log.public()]);
        let (ours, theirs, forged) =
            (line(origin, &log, &log), line("witness", &witness, &witness), line(origin, &log, &witness));
        let same_name = line(origin, &witness, &witness);
        for good in [[&ours, &theirs], [&theirs, &ours], [&same_name, &ours]] {
            assert_eq!(check(&good.map(String::as_str)), Some(head));
        }
        for bad in [[&theirs, ""], [&ours, &forged], [&ours, "words\n"], [&ours, "\n"]] {
            assert_eq!(check(&bad), None, "{bad:?}");
        }
    }

    #[test]
    fn each_epoch_has_an_origin_of_its_own_and_those_of_earlier_releases_keep_theirs() {
        let (key, head) = (Identity::from_seed([1; 32]), TreeHead { size: 7, root: Hash([9; 32]) });
        let (name, log_keys, [operator_keys, snapshot_keys]) = ("a/b".into(), vec![key.public()], Default::default());
        let network = Network {
            format: 1,
            name,
            operator_keys,
            snapshot_keys,
            log_keys,
            directory: Vec::new(),
            witnesses: None,
            retired: Vec::new(),
        };
        let (released, moved) = (Epoch(1 << 63 | 5), Epoch::after(Epoch::default()));
        let [old, new] = [released, moved].map(|epoch| Checkpoint::sign_in(epoch, &network, 3, &head, &key));
        assert!(old.0.starts_with("alibi/a/b/log/3\n") && old == Checkpoint::sign(&network, 3, &head, &key));
        assert_eq!((new.shard(), new.verify(&network, 3)), (Some(3), Ok(head)));
        assert!(new.is_of(moved) && !new.is_of(released) && !new.is_of(Epoch(moved.0 ^ 1)) && !old.is_of(moved));
        let renamed = Checkpoint(new.0.replace(&log_name(moved), "log"));
        assert_eq!(renamed.verify(&network, 3), Err(Flaw::Checkpoint));
    }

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
