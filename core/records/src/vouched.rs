//! What the log's retired keys signed while they were in force, on the word of the operator's present key.
//!
//! Nothing in a checkpoint, a permit or a word shows when it was signed. So the log has the witnesses note each that it gives
//! to a reader, and a change of keys closes that list.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use alibi_base::{BadInput, Hash, Identity, PublicKey, Signature, codec, files};
use serde::{Deserialize, Serialize};

use crate::Network;

const PURPOSE: &str = "alibi vouched 1";

type Print = [u8; 16];

/// Stands for one thing that one key has signed, and tells nothing of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub key: PublicKey,
    print: Print,
}

impl Mark {
    pub(crate) fn new(key: PublicKey, signed: &[u8]) -> Self {
        Self { key, print: *Hash::of(PURPOSE, &signed).0.first_chunk().expect("a hash is longer") }
    }
}

impl Network {
    /// `None` unless one of the log's keys has signed it.
    pub(crate) fn mark_of(&self, purpose: &str, signed: &[u8], signature: &Signature) -> Option<Mark> {
        let signer = self.log_keys.iter().rfind(|key| key.verifies(purpose, signed, signature))?;
        Some(Mark::new(*signer, &signature.0))
    }
}

/// A mark counts only for its own key, so whoever notes one under a later key gains nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Vouched(BTreeMap<PublicKey, BTreeSet<Print>>);

impl Vouched {
    pub const FILE: &str = "vouched.list";

    pub fn path_beside(network: &Path) -> PathBuf {
        network.with_file_name(Self::FILE)
    }

    pub fn has(&self, mark: &Mark) -> bool {
        self.0.get(&mark.key).is_some_and(|prints| prints.contains(&mark.print))
    }

    pub fn add(&mut self, marks: impl IntoIterator<Item = Mark>) {
        marks.into_iter().for_each(|Mark { key, print }| _ = self.0.entry(key).or_default().insert(print));
    }

    pub fn join(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, prints)| self.0.entry(key).or_default().extend(prints));
    }

    /// Its file, which begins with her key.
    pub fn sign(&self, operator: &Identity) -> Vec<u8> {
        let list = codec::encode(&self.0);
        [&operator.public().0[..], &operator.sign(PURPOSE, &list).0, &list].concat()
    }

    /// `None` if it is signed by none of these keys.
    pub fn parse(bytes: &[u8], signers: &[PublicKey]) -> Result<Option<Self>, BadInput> {
        let parse = || {
            let (signer, (signature, list)) =
                bytes.split_first_chunk().and_then(|(key, rest)| Some((PublicKey(*key), rest.split_first_chunk()?)))?;
            signer.verifies(PURPOSE, list, &Signature(*signature)).then_some((signer, codec::decode(list).ok()?))
        };
        let (signer, list) =
            parse().ok_or(BadInput::new("it is damaged, or is no list of what retired keys signed"))?;
        Ok(signers.contains(&signer).then_some(Self(list)))
    }

    /// The same, and `None` if there is no such file.
    pub fn read(path: &Path, signers: &[PublicKey]) -> Result<Option<Self>, BadInput> {
        match fs::read(path) {
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map_err(BadInput::new).and_then(|bytes| Self::parse(&bytes, signers)),
        }
        .map_err(|why| files::blame(path, why))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_holds_only_whole_and_as_its_signer_gave_it_and_a_mark_only_for_its_key() {
        let (operator, [old, new]) = (Identity::from_seed([1; 32]), [2, 3].map(|it| PublicKey([it; 32])));
        let mut list = Vouched::default();
        list.add([Mark::new(old, b"honest"), Mark::new(new, b"forged")]);
        let (file, signers) = (list.sign(&operator), [operator.public()]);
        let read = Vouched::parse(&file, &signers).unwrap().unwrap();
        assert!(read.has(&Mark::new(old, b"honest")) && !read.has(&Mark::new(old, b"forged")));
        assert_eq!(Vouched::parse(&file, &[old]).unwrap(), None);
        for place in 0..file.len() {
            let mut flipped = file.clone();
            flipped[place] ^= 1;
            assert!(Vouched::parse(&flipped, &signers).is_err() && Vouched::parse(&file[..place], &signers).is_err());
        }
    }
}
