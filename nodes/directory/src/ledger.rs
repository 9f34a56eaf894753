//! Which of the operator's orders have been carried out, so that none counts twice, or after what it relied on has changed.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::succession::Succession;
use serde::{Deserialize, Serialize};

use crate::reporters::Table;
use crate::succession::RosterPart;

/// A change to the members.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Order {
    /// Random. Every copy of the order has the same.
    pub id: u64,
    /// The [`Ledger::turn`] as it was before the roster on which this order rests was read. `None` if it rests on none.
    pub turn: Option<u64>,
    /// Added, or put in place of those with the same keys.
    pub enrolled: Vec<Member>,
    pub removed: Vec<PublicKey>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The id of every order that was carried out. Release 0.6 added one for each invitation that was used.
    pub done: BTreeSet<u64>,
    /// It moves on with each order that names it, and leaps at a restore.
    pub turn: u64,
    /// During a restore: the copy lacks an order that the operator saw carried out.
    lacked: bool,
    /// During a restore: the orders that she saw.
    recalled: BTreeSet<u64>,
    /// The last order that removed, changed or banned each key.
    last_about: BTreeMap<PublicKey, u64>,
}

impl Ledger {
    /// Whether an order has removed, changed or banned this key.
    pub fn has_changed(&self, key: &PublicKey) -> bool {
        self.last_about.contains_key(key)
    }

    /// Whether to carry the order out. One that is refused once is refused for good.
    pub(crate) fn admit(&mut self, order: &Order, roster: &Roster, reporters: &Table) -> bool {
        let is_member = |key| roster.get(key).is_some() || reporters.get(key).is_some();
        // A reporter who joins changes her key with no order.
        let as_expected = |turn| turn == self.turn && order.removed.iter().all(is_member);
        let is_rival = |it: Succession| roster.operator_after(it.from) != it.from;
        let admitted = !order.enrolled.iter().filter_map(Member::as_succession).any(is_rival)
            && order.turn.is_none_or(|turn| as_expected(turn) && !drops_a_used_shard(order, roster))
            && self.done.insert(order.id);
        if admitted {
            self.turn += u64::from(order.turn.is_some());
            let changed = order.enrolled.iter().filter(|it| it.role.is_bar() || is_member(&it.key));
            self.last_about.extend(changed.map(|it| &it.key).chain(&order.removed).map(|key| (*key, order.id)));
        }
        admitted
    }

    pub(crate) fn for_operator(&self) -> Self {
        Self { done: self.done.clone(), turn: self.turn, ..Self::default() }
    }

    pub(crate) fn id_of_joining(invitation: &PublicKey) -> u64 {
        u64::from_le_bytes(*invitation.0.first_chunk().expect("a key is longer"))
    }

    /// Takes note, in a restore, of orders that the operator saw carried out.
    pub(crate) fn recall(&mut self, ids: Vec<u64>) {
        self.recalled.extend(&ids);
        ids.into_iter().for_each(|id| self.lacked |= self.done.insert(id));
    }

    /// Takes note, in a restore, that the copy lacked a joining that the operator saw.
    pub(crate) fn recall_joining(&mut self) {
        self.lacked = true;
    }

    /// The keys whose last order is none of these.
    pub(crate) fn changed_beyond<'a>(&'a self, orders: &'a BTreeSet<u64>) -> impl Iterator<Item = PublicKey> + 'a {
        self.last_about.iter().filter(|(_, id)| !orders.contains(id)).map(|(key, _)| *key)
    }

    /// An order that the restore did not recall came after all that the operator saw, so it stands.
    pub(crate) fn spare_later_orders(
        &self,
        mut part: RosterPart,
        member: impl Fn(&PublicKey) -> Option<Member>,
    ) -> RosterPart {
        let mut members = BTreeMap::from_iter(std::mem::take(&mut part.members).into_iter().map(|it| (it.key, it)));
        for (key, _) in self.last_about.iter().filter(|(key, id)| part.covers(key) && !self.recalled.contains(id)) {
            // If she lacks the key, she has revoked it herself.
            let is_hers = members.remove(key).is_some();
            members.extend(member(key).filter(|it| is_hers || it.role.is_bar()).map(|it| (*key, it)));
        }
        part.members = members.into_values().collect();
        part
    }

    /// Positions cannot show this, since a directory on old disks counts on from its own.
    pub(crate) fn lacked_an_order(&self) -> bool {
        self.lacked
    }

    /// Ends a restore. No order that was sent before it can be carried out after it.
    pub(crate) fn leap(&mut self, start: u64) {
        (self.turn, self.lacked) = (start.max(self.turn + 1), false);
        self.recalled.clear();
    }
}

/// A shard starts with no order too.
fn drops_a_used_shard(order: &Order, roster: &Roster) -> bool {
    order.removed.iter().any(|key| {
        matches!(roster.role(key), Some(&Role::Log { shard, started: true, .. })
            if roster.log_replicas(shard).iter().all(|peer| order.removed.contains(&peer.key)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: PublicKey = PublicKey([1; 32]);

    fn order(id: u64, turn: Option<u64>, removed: &[PublicKey]) -> Order {
        Order { id, turn, enrolled: Vec::new(), removed: removed.into() }
    }

    #[test]
    fn an_order_counts_once_and_only_on_the_roster_that_it_was_made_for() {
        let (mut ledger, mut roster) = (Ledger::default(), Roster::default());
        assert!(
            !ledger.admit(&order(1, Some(0), &[KEY]), &roster, &Table::default()),
            "she has joined under another key"
        );
        roster.insert(Member { key: KEY, name: "ana".into(), role: Role::Client });
        let orders = [order(2, None, &[]), order(3, Some(0), &[KEY]), order(4, Some(0), &[]), order(5, Some(1), &[])];
        assert_eq!(
            orders.each_ref().map(|order| ledger.admit(order, &roster, &Table::default())),
            [true, true, false, true]
        );
        assert_eq!(orders.each_ref().map(|order| ledger.admit(order, &roster, &Table::default())), [false; 4]);
    }

    #[test]
    fn a_key_of_the_operators_has_one_successor() {
        let (mut ledger, mut roster, old) = (Ledger::default(), Roster::default(), alibi_base::Identity::generate());
        let change = |id: u8| Order {
            enrolled: vec![Member::successor(
                &old,
                PublicKey([id; 32]),
                alibi_records::succession::NewKeys {
                    directory: PublicKey([id; 32]),
                    log: PublicKey([id; 32]),
                    last_day: Default::default(),
                },
            )],
            ..order(id.into(), None, &[])
        };
        assert!(ledger.admit(&change(1), &roster, &Table::default()));
        roster.insert(change(1).enrolled.remove(0));
        assert!(!ledger.admit(&change(2), &roster, &Table::default()));
    }

    #[test]
    fn a_shard_is_taken_out_only_until_it_has_started() {
        for started in [false, true] {
            let (mut roster, address) = (Roster::default(), ([192, 0, 2, 1], 1).into());
            let role = Role::Log { shard: 0, address, full: false, started };
            roster.insert(Member { key: KEY, name: "log".into(), role });
            assert_eq!(Ledger::default().admit(&order(1, Some(0), &[KEY]), &roster, &Table::default()), !started);
        }
    }

    #[test]
    fn no_order_from_before_a_restore_is_carried_out_after_it() {
        let (mut ledger, roster) = (Ledger::default(), Roster::default());
        ledger.recall(vec![1]);
        assert!(ledger.lacked_an_order());
        ledger.leap(1000);
        assert!(
            !ledger.admit(&order(1, None, &[]), &roster, &Table::default())
                && !ledger.admit(&order(2, Some(0), &[]), &roster, &Table::default())
        );
        ledger.recall(vec![1]);
        assert!(!ledger.lacked_an_order());
    }
}
