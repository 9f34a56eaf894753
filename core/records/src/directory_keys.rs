//! Which of the directory's keys a reporter believes.

use alibi_base::PublicKey;

use crate::Network;
use crate::network::in_force;
use crate::snapshot::{SignedHead, VerifiedHead};
use crate::succession::Succession;

/// Only those that are in force. Nothing in a snapshot shows when it was signed, so a retired key vouches for none that she uses.
#[derive(Debug, Clone, Default)]
pub struct DirectoryKeys {
    in_force: Vec<PublicKey>,
    operator: Option<PublicKey>,
    followed: Vec<Succession>,
}

impl From<&Network> for DirectoryKeys {
    fn from(network: &Network) -> Self {
        Self { operator: network.operator_keys.last().copied(), ..network.snapshot_keys.clone().into() }
    }
}

/// Of a list that no succession can change.
impl From<Vec<PublicKey>> for DirectoryKeys {
    fn from(listed: Vec<PublicKey>) -> Self {
        Self { in_force: in_force(&listed).into(), ..Self::default() }
    }
}

impl DirectoryKeys {
    pub fn verify(&self, head: &SignedHead) -> Option<VerifiedHead> {
        head.verify(&self.in_force).ok()
    }

    /// Whether the two believe the same heads and successions.
    pub fn believe_as(&self, other: &Self) -> bool {
        let has_all = |one: &Self, other: &Self| other.in_force.iter().all(|key| one.in_force.contains(key));
        self.operator == other.operator && has_all(self, other) && has_all(other, self)
    }

    /// The key from which the next succession must start.
    pub fn operator(&self) -> Option<PublicKey> {
        self.operator
    }

    /// Those that have led here.
    pub fn followed(&self) -> &[Succession] {
        &self.followed
    }

    /// Follows these as far as the key that signed the head, which retires the others. Returns whether they lead there.
    ///
    /// It goes no further, since the directory may not have taken up a later key yet.
    pub fn follow(&mut self, successions: &[Succession], head: &SignedHead) -> bool {
        let chain = self.operator.map(|from| Succession::chain(from, successions)).unwrap_or_default();
        let Some(last) = chain.iter().position(|it| head.verify(&[it.keys.directory]).is_ok()) else { return false };
        (self.in_force, self.operator) = (vec![chain[last].keys.directory], Some(chain[last].to));
        self.followed.extend(&chain[..=last]);
        true
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, Identity};

    use super::*;
    use crate::roster::Member;
    use crate::snapshot::Head;
    use crate::succession::NewKeys;

    fn key(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    fn head_by(number: u8) -> SignedHead {
        let [previous, anchors_root, relays_root] = [Hash::ZERO; 3];
        Head { number: 1, previous, anchors_root, anchor_count: 0, relays_root }.sign(&key(number))
    }

    /// The directory's key is ten more than the operator's.
    fn succession(from: u8, to: u8) -> Succession {
        let keys = NewKeys { directory: key(to + 10).public(), log: key(0).public(), last_day: Default::default() };
        Member::successor(&key(from), key(to).public(), keys).as_succession().unwrap()
    }

    #[test]
    fn a_reporter_follows_only_to_a_key_that_signs_and_never_goes_back() {
        let listed = Vec::from_iter([9, 10, 11].map(|it| key(it).public()));
        let mut keys = DirectoryKeys { operator: Some(key(1).public()), ..listed.into() };
        let believed = |keys: &DirectoryKeys| Vec::from_iter((9..20).filter(|it| keys.verify(&head_by(*it)).is_some()));
        assert_eq!(believed(&keys), [10, 11]);

        let all = [succession(3, 4), succession(1, 2), succession(2, 3)];
        assert!(!keys.follow(&all, &head_by(9)) && !keys.follow(&all[..2], &head_by(14)));
        assert_eq!(believed(&keys), [10, 11]);
        assert!(keys.follow(&all, &head_by(13)));
        assert_eq!((believed(&keys), keys.followed()), (vec![13], &all[1..]));
        assert!(!keys.follow(&[succession(1, 5), succession(2, 5)], &head_by(15)) && !keys.follow(&all, &head_by(12)));
        assert!(keys.follow(&all, &head_by(14)));
    }
}
