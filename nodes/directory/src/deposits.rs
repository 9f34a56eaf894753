//! The shards' bookmarks of endpoints that the directory has forgotten.
//!
//! No audit asks such an endpoint, and it may be the only node that knows of lost receipts. So it leaves its bookmarks
//! with the directory. Their shards have signed them, so they need no trust.

use std::collections::BTreeMap;

use alibi_base::{Identity, PublicKey, Signature, codec};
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

#[derive(Default, Serialize, Deserialize)]
pub struct Deposits(BTreeMap<(u16, PublicKey), Vec<Vec<u8>>>);

impl Deposits {
    pub fn would_keep(&self, endpoint: PublicKey, deposit: &Deposit) -> bool {
        self.0.get(&(deposit.shard, endpoint)).is_none_or(|kept| kept.len() < MOST && !kept.contains(&deposit.bookmark))
    }

    pub fn keep(&mut self, endpoint: PublicKey, deposit: Deposit) {
        if self.would_keep(endpoint, &deposit) {
            self.0.entry((deposit.shard, endpoint)).or_default().push(deposit.bookmark);
        }
    }

    /// With those of shards that the directory has forgotten too.
    pub fn for_audit(&self, shard: u16, listed_shards: u16) -> Vec<(u16, Vec<u8>)> {
        let wanted = self.0.iter().filter(|((of, _), _)| *of == shard || *of >= listed_shards);
        wanted.flat_map(|((of, _), kept)| kept.iter().map(|bookmark| (*of, bookmark.clone()))).collect()
    }
}

#[cfg(test)]
mod tests {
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
        [0, 0, 1, 2].into_iter().for_each(|shard: u8| deposits.keep(ENDPOINT, deposit(shard.into(), &[shard], &key)));
        assert_eq!(deposits.for_audit(0, 2), [(0, vec![0]), (2, vec![2])]);
    }
}
