//! The shards' bookmarks of endpoints that the directory has forgotten or revoked.
//!
//! No audit asks such an endpoint, and it may be the only node that knows of lost receipts. So it leaves its bookmarks
//! with the directory. Their shards have signed them, so they need no trust.
//! The directory's register has each until its shard has answered for it, so that no restore drops it.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi shard bookmark";
/// Of one endpoint and shard. An honest one has no more than it had calls under way.
const MOST: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Deposit {
    pub shard: u16,
    pub bookmark: Vec<u8>,
    pub signature: Signature,
}

impl Call for Deposit {
    const NAME: &'static str = "directory.deposit";
    type Reply = Result<(), Unavailable>;
}

impl Deposit {
    /// For a shard that gives an endpoint a bookmark. No other key can deposit it.
    pub fn sign(shard: u16, endpoint: PublicKey, bookmark: &[u8], log_key: &Identity) -> Signature {
        log_key.sign(PURPOSE, &text(shard, endpoint, bookmark))
    }

    pub(crate) fn is_signed(&self, endpoint: PublicKey, log_keys: &[PublicKey]) -> bool {
        let text = text(self.shard, endpoint, &self.bookmark);
        log_keys.iter().any(|key| key.verifies(PURPOSE, &text, &self.signature))
    }

    pub(crate) fn left_by(&self, endpoint: PublicKey) -> Kept {
        Kept { shard: self.shard, endpoint, bookmark: self.bookmark.clone() }
    }
}

fn text(shard: u16, endpoint: PublicKey, bookmark: &[u8]) -> Vec<u8> {
    codec::encode(&(shard, endpoint, bookmark))
}

/// The reply has each bookmark with its shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetDeposits(pub u16);

impl Call for GetDeposits {
    const NAME: &'static str = "directory.deposits";
    const MAX_REPLY: usize = 64 << 20;
    type Reply = Result<Vec<(u16, Vec<u8>)>, Unavailable>;
}

/// From a shard's leader. It has all of these bookmarks or has recorded their loss, and its witnesses hold that.
#[derive(Serialize, Deserialize)]
pub struct Answered {
    pub shard: u16,
    pub bookmarks: BTreeSet<Hash>,
}

impl Call for Answered {
    const NAME: &'static str = "directory.deposits.answered";
    const MAX_REQUEST: usize = 1 << 20;
    type Reply = Result<(), Unavailable>;
}

impl Answered {
    pub(crate) fn name_of(bookmark: &[u8]) -> Hash {
        Hash::of(PURPOSE, &bookmark)
    }

    fn covers(&self, kept: &Kept) -> bool {
        kept.shard == self.shard && self.bookmarks.contains(&Self::name_of(&kept.bookmark))
    }
}

/// A deposit whose signature has been checked.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kept {
    shard: u16,
    endpoint: PublicKey,
    bookmark: Vec<u8>,
}

/// Each with whether its shard has answered for it.
#[derive(Default, Serialize, Deserialize)]
pub struct Deposits(BTreeMap<Kept, bool>);

impl Deposits {
    pub fn would_keep(&self, new: &Kept) -> bool {
        let is_alike = |old: &&Kept| (old.shard, old.endpoint) == (new.shard, new.endpoint);
        !self.0.contains_key(new) && self.0.keys().filter(is_alike).count() < MOST
    }

    pub fn keep(&mut self, new: Kept) {
        if self.would_keep(&new) {
            self.0.insert(new, false);
        }
    }

    /// Those of which only the directory may know.
    pub fn unanswered(&self) -> impl Iterator<Item = &Kept> {
        self.0.iter().filter(|(_, is_answered)| !**is_answered).map(|(kept, _)| kept)
    }

    pub fn awaits(&self, answered: &Answered) -> bool {
        self.unanswered().any(|kept| answered.covers(kept))
    }

    pub fn note(&mut self, answered: &Answered) {
        self.0.iter_mut().for_each(|(kept, is_answered)| *is_answered |= answered.covers(kept));
    }

    /// With those of shards that the directory has forgotten too.
    pub fn for_audit(&self, shard: u16, listed_shards: u16) -> Vec<(u16, Vec<u8>)> {
        let wanted = self.0.keys().filter(|kept| kept.shard == shard || kept.shard >= listed_shards);
        wanted.map(|kept| (kept.shard, kept.bookmark.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use alibi_replica::Machine;

    use super::*;

    const ENDPOINT: PublicKey = PublicKey([1; 32]);

    fn deposit(shard: u16, bookmark: &[u8], key: &Identity) -> Deposit {
        Deposit { shard, bookmark: bookmark.into(), signature: Deposit::sign(shard, ENDPOINT, bookmark, key) }
    }

    #[test]
    fn a_deposit_holds_only_as_the_log_gave_it() {
        let key = Identity::generate();
        let (sound, keys) = (|| deposit(0, b"one", &key), [key.public()]);
        assert!(sound().is_signed(ENDPOINT, &keys));
        assert!(!sound().is_signed(PublicKey([2; 32]), &keys));
        assert!(!Deposit { shard: 1, ..sound() }.is_signed(ENDPOINT, &keys));
        assert!(!Deposit { bookmark: b"two".into(), ..sound() }.is_signed(ENDPOINT, &keys));
        assert!(!deposit(0, b"one", &Identity::generate()).is_signed(ENDPOINT, &keys));
    }

    #[test]
    fn an_audit_gets_each_once_of_its_own_shard_and_of_forgotten_ones() {
        let (key, mut deposits) = (Identity::generate(), Deposits::default());
        for shard in [0u8, 0, 1, 2] {
            deposits.keep(deposit(shard.into(), &[shard], &key).left_by(ENDPOINT));
        }
        assert_eq!(deposits.for_audit(0, 2), [(0, vec![0]), (2, vec![2])]);
    }

    #[test]
    fn the_register_has_as_many_as_fit_until_their_own_shard_has_answered() {
        let (key, (mut state, _folder)) = (Identity::generate(), crate::state::tests::blank());
        let (bare, bookmarks) = (state.head(), Vec::from_iter((0..40).map(|byte| [byte; 4000])));
        bookmarks.iter().for_each(|it| state.deposits.keep(deposit(0, it, &key).left_by(ENDPOINT)));
        let mut answer = |shard, bookmarks: &[[u8; 4000]]| {
            let bookmarks = bookmarks.iter().map(|it| Answered::name_of(it)).collect();
            state.deposits.note(&Answered { shard, bookmarks });
            assert!(state.head().len() <= alibi_witness::MAX_HEAD && state.descends_from(&state.head()).unwrap());
            state.head()
        };
        let count = |head: Vec<u8>| crate::head::Head::decode(&head).unwrap().1.len();
        assert_eq!([answer(1, &bookmarks), answer(0, &bookmarks[1..])].map(count), [16, 1]);
        assert_eq!(answer(0, &bookmarks), bare);
        assert_eq!(state.deposits.for_audit(0, 1).len(), 40);
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_the_register_gives_a_restore_every_bookmark_that_no_shard_has_answered_for() {
        let (key, (mut state, _folder)) = (Identity::generate(), crate::state::tests::blank());
        (0..40).for_each(|byte| state.deposits.keep(deposit(0, &[byte; 4000], &key).left_by(ENDPOINT)));
        let (_, carried) = crate::head::Head::decode(&state.head()).unwrap();
        assert_eq!(carried.len(), state.deposits.unanswered().count(), "a known issue");
    }
}
