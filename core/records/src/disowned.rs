//! The anchors that the operator has disowned, and the receipts that rest on them.
//!
//! A disowning comes after the receipts that it fails, so no export can hold it. The directory therefore signs the whole
//! list with the time at which it read it. A check against that list is true as of that time, and says so.

use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use alibi_base::{Identity, PublicKey, Signature, codec, files};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::receipts::{Context, Day};
use crate::roster::{Member, Role, Roster};
use crate::snapshot::Root;

const PURPOSE: &str = "alibi disowned 1";

/// `disowned.toml`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disowned {
    /// A time that a majority of the directory's clocks had reached. The list has every disowning that was confirmed before then.
    pub as_of: String,
    /// The directory's, which orders lists whatever its clocks said. Release 0.7.0 signed none.
    #[serde(default)]
    position: Option<u64>,
    signature: Signature,
    anchors: Vec<Anchor>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Anchor {
    key: PublicKey,
    name: String,
    from: Day,
}

fn signed(as_of: &str, position: Option<u64>, anchors: &[Anchor]) -> Vec<u8> {
    [codec::encode(&(as_of, anchors)), position.map(|it| codec::encode(&it)).unwrap_or_default()].concat()
}

impl Disowned {
    /// The roster must have been read after that time.
    pub fn sign(snapshot_key: &Identity, as_of: SystemTime, position: u64, roster: &Roster) -> Self {
        let as_of = jiff::Timestamp::try_from(as_of).unwrap_or_default().strftime("%Y-%m-%d %H:%M:%S UTC").to_string();
        let disowned = |Member { key, name, role }: &Member| match *role {
            Role::Disowned { from } => Some(Anchor { key: *key, name: name.clone(), from }),
            _ => None,
        };
        let anchors = Vec::from_iter(roster.members().filter_map(disowned));
        let (position, signed) = (Some(position), signed(&as_of, Some(position), &anchors));
        Self { signature: snapshot_key.sign(PURPOSE, &signed), as_of, position, anchors }
    }

    /// Where the list is kept that goes with a `network.toml`.
    pub fn path_beside(network: &Path) -> PathBuf {
        network.with_file_name("disowned.toml")
    }

    /// Writes it there, unless a quicker command has written a later list.
    pub fn keep_at(&self, path: &Path, network: &Network) -> io::Result<()> {
        let _turn = files::take_turn(&path.with_extension("lock"))?;
        if files::read_toml::<Self>(path).is_ok_and(|kept| kept.is_in_force(network) && kept.supersedes(self)) {
            return Ok(());
        }
        files::write_toml(path, self)
    }

    /// Whether any key of the directory's has signed it. That will do only for a list that she has kept herself.
    #[must_use]
    pub fn is_of(&self, network: &Network) -> bool {
        self.is_by(&network.snapshot_keys)
    }

    /// The same for a key that is not retired. Whoever has a retired one can sign any date.
    #[must_use]
    pub fn is_in_force(&self, network: &Network) -> bool {
        self.is_by(network.snapshot_keys_in_force())
    }

    fn is_by(&self, keys: &[PublicKey]) -> bool {
        let signed = signed(&self.as_of, self.position, &self.anchors);
        keys.iter().any(|key| key.verifies(PURPOSE, &signed, &self.signature))
    }

    /// Whether it is the later word on every anchor that `other` has. A disowning's day can be corrected, but it never goes.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.position > other.position
            && other.anchors.iter().all(|theirs| self.anchors.iter().any(|it| it.key == theirs.key))
    }

    /// Whether it is of a later day, and has any anchor.
    pub fn supersedes_those_of(&self, day: Day) -> bool {
        self.as_of > Day(day.0.saturating_add(1)).to_string() && !self.anchors.is_empty()
    }

    /// Why a proof of this day is worth nothing, if it rests on one. `root_of` gives the root of an anchor's proved disc.
    pub fn objection<'a>(
        &self,
        context: &Context,
        day: Day,
        root_of: impl Fn(&PublicKey) -> Option<&'a Root>,
    ) -> Option<String> {
        let used = || context.anchors().map(|it| it.key);
        let is_behind = |key: &PublicKey| used().any(|used| root_of(&used).is_some_and(|root| root.rests_on(key)));
        let passed = self.find(day, |key| used().any(|used| used == *key)).map(|which| format!("it passed {which}"));
        passed.or_else(|| Some(format!("it used a disc that was proved from {}", self.find(day, is_behind)?)))
    }

    /// Names one of these anchors that was disowned by this day.
    pub fn find(&self, day: Day, is_meant: impl Fn(&PublicKey) -> bool) -> Option<String> {
        let Anchor { key, name, from } =
            self.anchors.iter().find(|anchor| anchor.from <= day && is_meant(&anchor.key))?;
        Some(format!("{name} ({key:?}), which the operator has disowned from {from}"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn no_wrong_clock_makes_an_earlier_list_the_later_word() {
        let key = Identity::from_seed([1; 32]);
        let list =
            |position, at_s| Disowned::sign(&key, UNIX_EPOCH + Duration::from_secs(at_s), position, &Roster::default());
        let (earlier, later) = (list(5, 9_000), list(6, 1_000));
        assert!(later.supersedes(&earlier) && !earlier.supersedes(&later));
    }
}
