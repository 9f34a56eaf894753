//! The credentials that a node has checked lately, so that each costs it one signature.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_records::Network;
use alibi_records::credential::{Admission, Credential, Revocations};
use alibi_records::roster::Roster;
use foldhash::HashMap;
use parking_lot::RwLock;

/// A credential that is not asked for is kept for at least this long, which is longer than an idle circuit is.
const PERIOD: Duration = Duration::from_secs(300);

/// Clones share one memory.
#[derive(Clone)]
pub struct Admissions {
    network: Arc<Network>,
    checked: Arc<RwLock<Checked>>,
}

#[derive(Default)]
struct Checked {
    /// Those in force. A key that was retired, perhaps for having leaked, admits nobody new.
    keys: Arc<[PublicKey]>,
    /// Those asked for in this period, and in the one before it.
    recent: HashMap<PublicKey, Admission>,
    older: HashMap<PublicKey, Admission>,
    period_ends: Stamp,
}

impl Admissions {
    pub fn new(network: &Network) -> Self {
        let checked = Checked { keys: network.snapshot_keys_in_force().into(), ..Checked::default() };
        Self { network: network.clone().into(), checked: Arc::new(checked.into()) }
    }

    /// Takes up the key that the roster's successions lead to.
    pub(crate) fn follow(&self, roster: &Roster) {
        if let Some(last) = self.network.operator_keys.last().and_then(|key| roster.successions_after(*key).last()) {
            self.checked.write().keys = [last.keys.directory].into();
        }
    }

    /// The evidence that a key is a reporter's as of this list: what she has `shown`, or what she showed lately.
    pub fn admit(
        &self,
        key: &PublicKey,
        shown: Option<Credential>,
        list: &Revocations,
        now: Stamp,
    ) -> Option<Admission> {
        if list.has(key) {
            return None;
        }
        let known = self.recall(key, now).filter(|known| list.covers(known));
        let is_news = |shown: &Credential| known.is_none_or(|it| it.era() != list.era() && it.credential != *shown);
        let checked = shown.filter(is_news).and_then(|shown| {
            let keys = self.checked.read().keys.clone();
            shown.check(key, &list.eras(), &keys)
        });
        checked.inspect(|admission| self.remember(*key, *admission, now)).or(known)
    }

    pub(crate) fn remember(&self, key: PublicKey, admission: Admission, now: Stamp) {
        let mut checked = self.checked.write();
        if checked.period_ends <= now {
            checked.older = std::mem::take(&mut checked.recent);
            checked.period_ends = now + PERIOD;
        }
        checked.recent.insert(key, admission);
    }

    fn recall(&self, key: &PublicKey, now: Stamp) -> Option<Admission> {
        let checked = self.checked.read();
        if let Some(admission) = checked.recent.get(key) {
            return Some(*admission);
        }
        let admission = *checked.older.get(key)?;
        drop(checked);
        self.remember(*key, admission, now);
        Some(admission)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;
    use alibi_records::credential::Amendment;
    use alibi_records::roster::Member;
    use alibi_records::succession::NewKeys;

    use super::*;

    const ANA: PublicKey = PublicKey([9; 32]);

    fn signer(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    fn admissions() -> Admissions {
        let ((name, log_keys, directory, witnesses), operator_keys) = (Default::default(), vec![signer(7).public()]);
        let snapshot_keys = [0, 1, 2].map(|number| signer(number).public()).into();
        Admissions::new(&Network {
            format: 1,
            name,
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses,
            retired: Vec::new(),
        })
    }

    #[test]
    fn neither_a_credential_nor_the_memory_of_it_outlasts_a_revocation_or_a_restore() {
        let (node, mut list, now) = (admissions(), Revocations::since(5), Stamp::default());
        let admission = Admission::issue(&ANA, 5, &signer(1));
        let admitted =
            |list: &Revocations| [None, Some(admission.credential), None].map(|it| node.admit(&ANA, it, list, now));
        assert_eq!(admitted(&list), [None, Some(admission), Some(admission)]);
        assert_eq!(admitted(&Revocations::since(900)), [None; 3]);
        list.amend(&Amendment { revoked: vec![ANA], readmitted: Vec::new() }, 6);
        assert_eq!(admitted(&list), [None; 3]);
    }

    #[test]
    fn a_retired_key_admits_nobody() {
        let admits = |number, roster: &Roster| {
            let (node, shown) = (admissions(), Admission::issue(&ANA, 0, &signer(number)).credential);
            node.follow(roster);
            node.admit(&ANA, Some(shown), &Revocations::default(), Stamp::default()).is_some()
        };
        let mut roster = Roster::default();
        assert_eq!([0, 1, 2, 3].map(|it| admits(it, &roster)), [false, true, true, false]);
        let keys = NewKeys { directory: signer(3).public(), log: ANA, last_day: Default::default() };
        roster.insert(Member::successor(&signer(7), signer(8).public(), keys));
        assert_eq!([0, 1, 2, 3].map(|it| admits(it, &roster)), [false, false, false, true]);
    }

    #[test]
    fn a_node_remembers_only_those_who_are_active() {
        let (node, list) = (admissions(), Revocations::default());
        let admission = Admission::issue(&ANA, 0, &signer(1));
        node.remember(ANA, admission, Stamp::default());
        for period in 100..110 {
            let now = Stamp::default() + PERIOD * u32::from(period);
            node.remember(PublicKey([period; 32]), admission, now);
            assert!(node.admit(&ANA, None, &list, now).is_some());
        }
        let checked = node.checked.read();
        assert_eq!((checked.recent.len(), checked.older.len()), (2, 2));
    }
}
