//! The roster, where the copy and the operator's folder each have orders that the other lacks.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_records::roster::{Member, Role};

use super::Restoring;
use crate::Ledger;

#[derive(Default)]
pub(super) struct Agreed {
    pub members: BTreeMap<PublicKey, Member>,
    /// The names of those on whom the two differ.
    pub disputed: BTreeSet<String>,
    /// Whether it has a person whom the copy may have revoked.
    pub may_lack_a_revocation: bool,
}

impl Restoring<'_> {
    /// Hers, and whatever is stricter in the copy and may be by an order that she never saw.
    pub(super) fn roster(&self) -> Agreed {
        let Self { copy, seen, legacy, .. } = self;
        let members = seen.members.iter().map(|member| (member.key, member.clone())).collect();
        let (mut agreed, has_parted) = (Agreed { members, ..Agreed::default() }, self.has_parted());
        if !has_parted && copy.view.position >= seen.position {
            return agreed;
        }
        let is_copy_last =
            legacy.last_order.is_some_and(|id| !seen.orders.contains(&id) && copy.ledger.done.contains(&id));
        let has_forked = has_parted && !copy.ledger.done.is_subset(&seen.orders);
        // The ledger does not say whom an order was about that came through an earlier restore.
        let is_untraced = has_forked && copy.leapt_to > 0 && !self.has_seen_all;
        let changed = BTreeSet::from_iter(copy.ledger.changed_beyond(&seen.orders));
        let in_copy = copy.view.roster.members().cloned().chain(copy.reporters.table().members()).map(|it| it.key);
        for key in BTreeSet::from_iter(in_copy.chain(agreed.members.keys().copied())) {
            let (hers, its) = (agreed.members.get(&key).cloned(), copy.member(&key));
            let word = match (&hers, &its) {
                (Some(hers), None) if self.is_spent(hers) => None,
                _ if hers == its || !has_forked => continue,
                (None, Some(its)) if !its.role.is_bar() && seen.former_nodes.contains(&key) => continue,
                // A replica votes whether or not it is listed.
                (None, Some(Member { role: Role::Log { started: true, .. }, .. })) => its.clone(),
                // Either she has revoked it, or never saw it added.
                (None, Some(its)) if !its.role.is_bar() => None,
                _ if !changed.contains(&key) && !is_untraced => continue,
                // Either she has added it since, or the copy has revoked it. Only of a node does the copy say which.
                (Some(hers), None) if !changed.contains(&key) && !copy.listing.is_revoked(&key) => {
                    if hers.role.is_node() || hers.role.is_bar() {
                        continue;
                    }
                    agreed.may_lack_a_revocation |= !is_copy_last;
                    Some(hers.clone()).filter(|_| !is_copy_last)
                }
                _ if is_copy_last => stricter(its.clone(), hers.clone()),
                _ => stricter(hers.clone(), its.clone()),
            };
            agreed.disputed.extend(hers.or(its).map(|member| format!("{} ({key:.12})", member.name)));
            agreed.members.remove(&key);
            agreed.members.extend(word.map(|member| (key, member)));
        }
        agreed
    }

    /// Whether it is an invitation that the copy has seen used. The register's joinings are made again at the end.
    fn is_spent(&self, Member { key, role, .. }: &Member) -> bool {
        let id = Ledger::id_of_joining(key);
        *role == Role::Invitation
            && (self.copy.reporters.table().joinings().contains(&id) || self.copy.ledger.done.contains(&id))
            && self.legacy.joinings.by(key).is_none()
    }
}

/// What allows the key no more than either does. `last` is of the side on which the directory ended.
fn stricter(last: Option<Member>, other: Option<Member>) -> Option<Member> {
    let bars = last.iter().chain(&other).filter(|member| member.role.is_bar());
    let bar = bars.min_by_key(|member| if let Role::Disowned { from } = member.role { Ok(from) } else { Err(()) });
    if bar.is_some() {
        return bar.cloned();
    }
    let (mut last, other) = last.zip(other)?;
    match &mut last.role {
        Role::Editor { stories: None, .. } => return Some(other),
        Role::Editor { stories: Some(stories), signatures } => {
            let mut are_shared = stories.iter().map(|story| other.edits(story));
            signatures.retain(|_| are_shared.next() == Some(true));
            stories.retain(|story| other.edits(story));
        }
        Role::Landmark { steady, .. } | Role::Endpoint { steady, .. } => *steady &= other.role.is_steady(),
        _ => {}
    }
    Some(last)
}

#[cfg(test)]
mod tests {
    use alibi_base::{Identity, PublicKey};
    use alibi_records::receipts::Day;

    use super::*;

    #[test]
    fn the_stricter_word_stands_whichever_side_has_it() {
        let (key, operator) = (PublicKey([1; 32]), Identity::from_seed([2; 32]));
        let member = |role| Some(Member { key, name: "it".into(), role });
        let editor = |stories: Option<&str>| {
            let stories = stories.map(|all| all.split_whitespace().map(str::to_owned).collect());
            Some(Member::editor(key, "it".into(), stories, &operator))
        };
        let surveyed = alibi_proof::Disc::new("48.9,2.4".parse().unwrap(), 1000);
        let landmark = |steady| member(Role::Landmark { surveyed, steady });
        let disowned = |day| member(Role::Disowned { from: Day(day) });
        for (one, other, both) in [
            (disowned(5), disowned(3), disowned(3)),
            (disowned(5), member(Role::Banned), disowned(5)),
            (disowned(5), landmark(true), disowned(5)),
            (member(Role::Banned), None, member(Role::Banned)),
            (landmark(true), None, None),
            (landmark(true), landmark(false), landmark(false)),
            (editor(None), editor(Some("a")), editor(Some("a"))),
            (editor(Some("a b")), editor(Some("b c")), editor(Some("b"))),
        ] {
            assert_eq!([stricter(one.clone(), other.clone()), stricter(other, one)], [both.clone(), both]);
        }
    }
}
