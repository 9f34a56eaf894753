//! The keys and signatures of outside cosigners, in the C2SP format `tlog-cosignature`.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use alibi_base::{BadInput, PublicKey, Signature};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use crate::receipts::Checkpoint;
use crate::receipts::checkpoint::{NoteKey, SignatureLine};

/// The byte by which a signed note names a timestamped Ed25519 cosignature.
const COSIGNATURE: u8 = 4;

/// A cosigner's public key, written `NAME+ID+KEY`. It cosigns no two checkpoints of one origin that contradict each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CosignerKey {
    name: String,
    key: PublicKey,
}

/// What a reader asks of every checkpoint: the signatures of so many of these cosigners. The default asks nothing.
#[derive(Debug, Clone, Default)]
pub struct Cosigners {
    keys: Vec<CosignerKey>,
    needed: usize,
}

impl CosignerKey {
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Of some signature lines, the first that is this cosigner's for the checkpoint.
    pub fn line_among<'a>(&self, lines: &'a str, checkpoint: &Checkpoint) -> Option<&'a str> {
        let (body, _) = checkpoint.parts()?;
        let is_own = |line: &str| {
            let line = SignatureLine::parse(line).filter(|line| line.names(&self.in_notes()))?;
            let (time, signature) = line.signature.split_first_chunk()?;
            let signed = format!("cosignature/v1\ntime {}\n{body}", u64::from_be_bytes(*time));
            Some(self.key.verifies_bare(signed.as_bytes(), &Signature(signature.try_into().ok()?)))
        };
        lines.split('\n').find(|line| is_own(line) == Some(true))
    }

    fn in_notes(&self) -> NoteKey<'_> {
        NoteKey { name: &self.name, kind: COSIGNATURE, key: &self.key }
    }
}

impl Cosigners {
    /// With no number, all are needed.
    pub fn new(keys: Vec<CosignerKey>, needed: Option<usize>) -> Result<Self, BadInput> {
        // A cosignature does not cover its key's name, so one key under two names would count twice.
        if BTreeSet::from_iter(keys.iter().map(|it| it.key)).len() < keys.len() {
            return Err(BadInput::new("one cosigner's key is given twice"));
        }
        match needed {
            Some(needed) if !(1..=keys.len()).contains(&needed) => {
                Err(BadInput(format!("{needed} cosigners cannot be needed of the {} that are named", keys.len())))
            }
            _ => Ok(Self { needed: needed.unwrap_or(keys.len()), keys }),
        }
    }

    pub fn are_needed(&self) -> bool {
        self.needed > 0
    }

    /// If too few have signed, the names of the others.
    pub fn check(&self, checkpoint: &Checkpoint) -> Result<(), String> {
        let (_, lines) = checkpoint.parts().unwrap_or_default();
        let lacking = self.keys.iter().filter(|key| key.line_among(lines, checkpoint).is_none());
        let lacking = Vec::from_iter(lacking.map(CosignerKey::name));
        if self.keys.len() - lacking.len() >= self.needed { Ok(()) } else { Err(lacking.join(", ")) }
    }
}

impl FromStr for CosignerKey {
    type Err = BadInput;

    fn from_str(text: &str) -> Result<Self, BadInput> {
        let parse = || {
            let (name, rest) = text.trim().split_once('+')?;
            let bytes = BASE64_STANDARD.decode(rest.split_once('+')?.1).ok()?;
            (!name.is_empty() && !name.contains(|c: char| c.is_whitespace() || c.is_control())).then_some((name, bytes))
        };
        let (name, bytes) = parse().ok_or(BadInput::new("a cosigner's key is written NAME+ID+KEY"))?;
        let key = bytes.strip_prefix(&[COSIGNATURE]).and_then(|key| key.try_into().ok());
        let key = key.ok_or(BadInput::new("this is not a key for Ed25519 cosignatures, which are of type 4"))?;
        let parsed = Self { name: name.into(), key: PublicKey(key) };
        let is_whole = parsed.to_string() == text.trim();
        is_whole.then_some(parsed).ok_or(BadInput::new("this key's ID does not fit the rest: copy it again"))
    }
}

impl fmt::Display for CosignerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.in_notes().fmt(f)
    }
}

impl TryFrom<String> for CosignerKey {
    type Error = BadInput;

    fn try_from(text: String) -> Result<Self, BadInput> {
        text.parse()
    }
}

impl From<CosignerKey> for String {
    fn from(key: CosignerKey) -> Self {
        key.to_string()
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Identity, codec};

    use super::*;

    fn cosigner(seed: u8) -> (Identity, CosignerKey) {
        let identity = Identity::from_seed([seed; 32]);
        let key = CosignerKey { name: format!("example.org/{seed}"), key: identity.public() };
        (identity, key)
    }

    fn checkpoint(size: u64) -> Checkpoint {
        codec::decode(&codec::encode(&format!("log\n{size}\nAAAA\n\n\u{2014} log AAAAAAAA\n"))).unwrap()
    }

    fn line(signer: &Identity, named: &CosignerKey, checkpoint: &Checkpoint, stated_time: u64) -> String {
        let signed = format!("cosignature/v1\ntime 7\n{}", checkpoint.parts().unwrap().0);
        named.in_notes().line(&[&stated_time.to_be_bytes()[..], &signer.sign_bare(signed.as_bytes()).0].concat())
    }

    #[test]
    fn only_a_cosigners_own_signature_of_that_very_checkpoint_counts() {
        let ([(a, a_key), (b, b_key)], [ours, other]) = ([1, 2].map(cosigner), [5, 6].map(checkpoint));
        let check = |needed, lines: &[&String]| {
            let cosigned = lines.iter().fold(ours.clone(), |so_far, line| so_far.with_line(line));
            Cosigners::new(vec![a_key.clone(), b_key.clone()], needed).unwrap().check(&cosigned)
        };
        let [by_a, by_b] = [line(&a, &a_key, &ours, 7), line(&b, &b_key, &ours, 7)];
        assert_eq!([check(None, &[&by_b, &by_a]), check(Some(1), &[&by_b])], [Ok(()), Ok(())]);
        assert_eq!(check(Some(1), &[]), Err("example.org/1, example.org/2".into()));
        for not_by_b in
            [by_a.clone(), line(&a, &b_key, &ours, 7), line(&b, &b_key, &other, 7), line(&b, &b_key, &ours, 8)]
        {
            assert_eq!(check(None, &[&by_a, &not_by_b]), Err("example.org/2".into()));
        }
        assert_eq!(Cosigners::default().check(&ours), Ok(()));
    }

    #[test]
    fn no_key_counts_twice_and_no_number_asks_for_nothing() {
        let (_, key) = cosigner(1);
        let renamed = CosignerKey { name: "other".into(), ..key.clone() };
        assert!(Cosigners::new(vec![key.clone(), renamed], None).is_err());
        assert_eq!(
            [0, 1, 2].map(|needed| Cosigners::new(vec![key.clone()], Some(needed)).is_ok()),
            [false, true, false]
        );
    }

    #[test]
    fn a_key_that_is_mistyped_cut_short_or_a_logs_is_refused() {
        let (_, key) = cosigner(1);
        let text = key.to_string();
        assert_eq!(format!(" {text}\r\n").parse().ok(), Some(key.clone()));
        for at in 0..text.len() {
            assert!(text[..at].parse::<CosignerKey>().is_err());
            for typo in ["", "+", " ", "é", "7"].into_iter().filter(|typo| text[at..=at] != **typo) {
                let mistyped = [&text[..at], typo, &text[at + 1..]].concat();
                assert!(mistyped.parse::<CosignerKey>().is_err(), "{mistyped}");
            }
        }
        let of_a_log = NoteKey { kind: 1, ..key.in_notes() }.to_string();
        assert!(of_a_log.parse::<CosignerKey>().unwrap_err().0.contains("type 4"));
    }
}
