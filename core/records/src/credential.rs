//! How a node that holds no list of reporters knows one.
//!
//! The directory signs a [`Credential`] only for a key that is enrolled, and only for the *era* that is running.
//! [`Revocations`] has every key that was revoked since the oldest era that it knows began. So a key whose credential is
//! of such an era, and which is not on that list, is enrolled.
//!
//! A restore begins a list that knows no earlier era. So no revocation can be lost with a list, and only the
//! restored members get new credentials.

use std::collections::BTreeSet;

use alibi_base::{Identity, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi credential 1";

/// The directory's word that a key was a reporter's in some era. It is of no use without the key's secret.
///
/// A hello has no room for more than the signature, so whoever checks it tries the eras that it knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential(pub Signature);

/// A credential that the directory is known to have signed, and for which era.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    pub credential: Credential,
    era: u64,
}

/// The reporters' keys that were revoked in this era and the one before it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    running: Era,
    earlier: Option<Era>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Era {
    /// The directory's position when it began. No position is used twice, even after a restore.
    number: u64,
    revoked: BTreeSet<PublicKey>,
}

/// What one order or joining does to the [`Revocations`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub revoked: Vec<PublicKey>,
    /// Keys on the list that are reporters' again.
    pub readmitted: Vec<PublicKey>,
}

impl Admission {
    /// For the directory, which has just found the key enrolled in this era.
    pub fn issue(reporter: &PublicKey, era: u64, snapshot_key: &Identity) -> Self {
        Self { credential: Credential(snapshot_key.sign(PURPOSE, &codec::encode(&(reporter, era)))), era }
    }

    pub fn era(&self) -> u64 {
        self.era
    }
}

impl Credential {
    pub fn check(self, reporter: &PublicKey, eras: &[u64], snapshot_keys: &[PublicKey]) -> Option<Admission> {
        let holds = |key: &PublicKey, era| key.verifies(PURPOSE, &codec::encode(&(reporter, era)), &self.0);
        let era = snapshot_keys.iter().find_map(|key| eras.iter().copied().find(|era| holds(key, *era)))?;
        Some(Admission { credential: self, era })
    }
}

impl Revocations {
    /// An era that has this many revocations ends at the next, so the list is bounded. Each reporter then needs a
    /// new credential for her next circuit, which costs her one call on the directory.
    pub const AN_ERA: usize = 16_384;

    /// The list of a directory that was restored to this position, or is new.
    pub fn since(position: u64) -> Self {
        Self { running: Era { number: position, revoked: BTreeSet::new() }, earlier: None }
    }

    pub fn era(&self) -> u64 {
        self.running.number
    }

    /// The running one first.
    pub fn eras(&self) -> Vec<u64> {
        self.all().map(|era| era.number).collect()
    }

    pub fn has(&self, key: &PublicKey) -> bool {
        self.all().any(|era| era.revoked.contains(key))
    }

    /// Whether the list would have her key, had it been revoked since she got this.
    pub fn covers(&self, admission: &Admission) -> bool {
        self.all().any(|era| era.number == admission.era)
    }

    /// One amendment ends at most one era, so however many it revokes, the others keep their circuits.
    pub fn amend(&mut self, Amendment { revoked, readmitted }: &Amendment, position: u64) {
        if !revoked.is_empty() && self.running.revoked.len() >= Self::AN_ERA {
            self.earlier = Some(std::mem::replace(self, Self::since(position)).running);
        }
        self.running.revoked.extend(revoked);
        for era in self.earlier.iter_mut().chain([&mut self.running]) {
            readmitted.iter().for_each(|key| _ = era.revoked.remove(key));
        }
    }

    fn all(&self) -> impl Iterator<Item = &Era> {
        [&self.running].into_iter().chain(&self.earlier)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Hash;

    use super::*;

    fn key(number: usize) -> PublicKey {
        PublicKey(Hash::of("key", &number).0)
    }

    #[test]
    fn a_credential_holds_for_its_key_its_era_and_its_directory_only() {
        let [directory, other] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let (admission, keys) = (Admission::issue(&key(0), 7, &directory), [other.public(), directory.public()]);
        assert_eq!(admission.credential.check(&key(0), &[9, 7], &keys), Some(admission));
        assert_eq!(admission.credential.check(&key(1), &[9, 7], &keys), None);
        assert_eq!(admission.credential.check(&key(0), &[9, 8], &keys), None);
        assert_eq!(admission.credential.check(&key(0), &[9, 7], &keys[..1]), None);
    }

    #[test]
    fn a_key_leaves_the_list_only_with_every_era_in_which_it_was_enrolled() {
        const AN_ORDER: usize = Revocations::AN_ERA / 2;
        let (mut list, directory, mut gone) = (Revocations::default(), Identity::from_seed([1; 32]), Vec::new());
        for order in 1..=9 {
            let revoked = Vec::from_iter((order * AN_ORDER..).take(AN_ORDER).map(key));
            let stays = Admission::issue(&key(0), list.era(), &directory);
            gone.push((revoked[0], Admission::issue(&revoked[0], list.era(), &directory)));
            list.amend(&Amendment { revoked, readmitted: Vec::new() }, order as u64);
            assert!(gone.iter().all(|(key, last)| list.has(key) || !list.covers(last)));
            assert!(list.covers(&stays) && !list.has(&key(0)));
            assert!(list.all().map(|era| era.revoked.len()).sum::<usize>() <= 2 * Revocations::AN_ERA);
        }
        assert_eq!(list.eras(), [9, 7]);
    }
}
