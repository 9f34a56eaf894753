//! The one memory of a bureau's stored items that is off its site.
//!
//! An item's *mark* is eight bytes of a hash of its name, which is random. So it tells nothing of content or sender.
//! The directory only keeps the marks. Each endpoint adds its own, checks them against its stores, and drops old ones.
//!
//! Neither the directory nor the witnesses have room for every mark, so both keep the *sum* of each endpoint's. Marks are
//! random, so a list that has that sum is whole, from whatever memories it was put together. A restore that cannot make
//! up a sum leaves a *gap*, which the endpoint reports until its roll has filled it or the operator has accepted it.
//! The witnesses keep the sums that changed last. A restore takes any other from its source if that is new enough,
//! and otherwise leaves a gap that no list fills.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Identity, PublicKey, Signature, codec};
use alibi_records::roster::{Role, Roster};
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi marks 1";
/// The marks' share of a head. That is a sum and a mark for each of 300 endpoints.
const HEAD_BYTES: usize = 20_000;
const MOST_IN_HEAD: usize = 16;

pub type Mark = [u8; 8];

pub fn sum_of<'a>(marks: impl IntoIterator<Item = &'a Mark>) -> Mark {
    marks.into_iter().copied().map(u64::from_be_bytes).fold(0, u64::wrapping_add).to_be_bytes()
}

/// Where the last restore counted on from, and the changes since.
type Turn = (u64, u64);

/// The account of a revoked endpoint passes to its bureau's others.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    entries: BTreeMap<PublicKey, Entry>,
    turn: Turn,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    bureau: String,
    account: Account,
    changed: Turn,
}

/// What the directory knows of the items for which an endpoint answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The newest is last.
    pub marks: Vec<Mark>,
    /// Of all the items' marks, kept or not. `None` if a restore has lost it.
    pub sum: Option<Mark>,
    pub has_gap: bool,
}

/// What the witnesses keep.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newest {
    /// A bureau, a sum, and the last few marks, which the endpoint may not have put on its roll yet.
    entries: BTreeMap<PublicKey, (String, Option<Mark>, Vec<Mark>)>,
    turn: Turn,
    /// The last change of an entry for which there was no room.
    left_out: Turn,
    /// The same among revoked endpoints, for which any other may have to answer.
    revoked_left_out: Turn,
}

/// Each does no more when it is repeated.
#[derive(Serialize, Deserialize)]
pub enum Change {
    Add(Vec<Mark>),
    /// They stay in the sum.
    Drop(Vec<Mark>),
    /// The endpoint's roll has filled the gap. These are in the sum already.
    Recall(Vec<Mark>),
    /// The operator gives up all but the marks that are kept, and others that have this sum.
    Accept(Mark),
}

/// An endpoint's word that a caller speaks for it. A command on its host calls under a key of its own, since the
/// directory calls an endpoint back on the newest connection that has the endpoint's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Warrant {
    endpoint: PublicKey,
    signature: Signature,
}

impl Warrant {
    pub fn new(endpoint: &Identity, caller: &PublicKey) -> Self {
        Self { endpoint: endpoint.public(), signature: endpoint.sign(PURPOSE, &caller.0) }
    }

    pub fn endpoint_of(&self, caller: &PublicKey) -> Option<PublicKey> {
        self.endpoint.verifies(PURPOSE, &caller.0, &self.signature).then_some(self.endpoint)
    }
}

pub(crate) fn bureau_of<'a>(endpoint: &PublicKey, roster: &'a Roster) -> Option<&'a String> {
    roster.get(endpoint).filter(|member| matches!(member.role, Role::Endpoint { .. })).map(|member| &member.name)
}

impl Default for Account {
    fn default() -> Self {
        Self { marks: Vec::new(), sum: Some(Mark::default()), has_gap: false }
    }
}

impl Account {
    /// Those of a roll's marks that it lacks.
    pub fn lacks(&self, roll: &[Mark]) -> Vec<Mark> {
        let mut known = BTreeSet::from_iter(&self.marks);
        roll.iter().filter(|mark| known.insert(mark)).copied().collect()
    }

    /// The marks that make it whole, if the roll has them all. The roll may go on with items that came later.
    pub fn rest_in(&self, roll: &[Mark]) -> Option<Vec<Mark>> {
        let (mut rest, mut sum, mut count) = (self.lacks(roll), sum_of(&self.marks), 0);
        while sum != self.sum? {
            (sum, count) = (sum_of([&sum, rest.get(count)?]), count + 1);
        }
        rest.truncate(count);
        Some(rest)
    }

    /// The same for the marks of the stores' items, of which one or two may never have been confirmed.
    ///
    /// Among a million marks, some pair passes for that by chance once in 30 million times. Three would too often.
    pub fn rest_among(&self, stored: &[Mark]) -> Option<Vec<Mark>> {
        self.rest_in(stored).or_else(|| {
            let (mut rest, number) = (self.lacks(stored), u64::from_be_bytes);
            let excess = number(sum_of(self.marks.iter().chain(&rest))).wrapping_sub(number(self.sum?));
            let odd = BTreeSet::from_iter(rest.iter().copied().map(number).chain([0]));
            let mut pairs = odd.iter().map(|&one| [one, excess.wrapping_sub(one)]);
            let pair = pairs.find(|[one, other]| one != other && odd.contains(other))?;
            rest.retain(|mark| !pair.contains(&number(*mark)));
            Some(rest)
        })
    }

    pub fn change(&mut self, change: &Change) {
        match change {
            Change::Add(marks) => {
                let once = Self::default().lacks(marks);
                let mut new = BTreeSet::from_iter(marks);
                self.marks.retain(|mark| !new.remove(mark));
                self.sum = self.sum.map(|sum| sum_of([&sum, &sum_of(new)]));
                self.marks.extend(once);
            }
            Change::Drop(marks) => {
                let dropped = BTreeSet::from_iter(marks);
                self.marks.retain(|mark| !dropped.contains(mark));
            }
            Change::Recall(marks) => {
                let (recalled, newest) = (self.lacks(marks), self.marks.pop());
                self.marks.extend(recalled.into_iter().chain(newest));
                self.has_gap = false;
            }
            Change::Accept(others) => {
                (self.sum, self.has_gap) = (Some(sum_of(self.marks.iter().chain([others]))), false)
            }
        }
    }
}

impl Marks {
    /// The revoked endpoints for which a bureau's others answer.
    fn revoked(&self, bureau: &str, roster: &Roster) -> Vec<PublicKey> {
        self.entries.iter().filter(|(key, it)| it.bureau == bureau && !roster.is_node(key)).map(|it| *it.0).collect()
    }

    pub fn of(&self, endpoint: &PublicKey, roster: &Roster) -> Option<Account> {
        let (revoked, mut all) = (self.revoked(bureau_of(endpoint, roster)?, roster), Account::default());
        for Entry { account, .. } in revoked.iter().chain([endpoint]).filter_map(|key| self.entries.get(key)) {
            all.marks.extend(&account.marks);
            all.sum = all.sum.zip(account.sum).map(|(one, other)| sum_of([&one, &other]));
            all.has_gap |= account.has_gap;
        }
        Some(all)
    }

    /// Those that the other enrolled instances of its bureau keep.
    pub(crate) fn beside(&self, endpoint: &PublicKey, roster: &Roster) -> Vec<Mark> {
        let Some(bureau) = bureau_of(endpoint, roster) else { return Vec::new() };
        let others = self.entries.iter().filter(|(key, _)| *key != endpoint && bureau_of(key, roster) == Some(bureau));
        others.flat_map(|(_, entry)| &entry.account.marks).copied().collect()
    }

    fn edit(&mut self, endpoint: PublicKey, bureau: &str) -> &mut Account {
        let new = || Entry { bureau: bureau.into(), account: Account::default(), changed: self.turn };
        let entry = self.entries.entry(endpoint).or_insert_with(new);
        entry.changed = self.turn;
        &mut entry.account
    }

    pub fn change(&mut self, endpoint: &PublicKey, change: Change, roster: &Roster) {
        let Some(bureau) = bureau_of(endpoint, roster) else { return };
        self.turn.1 += 1;
        self.edit(*endpoint, bureau).change(&change);
        let inherited = match change {
            Change::Add(_) => return,
            Change::Drop(_) => change,
            Change::Recall(_) => Change::Recall(Vec::new()),
            Change::Accept(_) => Change::Accept(Mark::default()),
        };
        self.revoked(bureau, roster).into_iter().for_each(|key| self.edit(key, bureau).change(&inherited));
    }

    pub(crate) fn newest(&self, roster: &Roster) -> Newest {
        let each = (HEAD_BYTES / 8 / size_of::<Mark>() / self.entries.len().max(1)).clamp(1, MOST_IN_HEAD);
        let mut entries = Vec::from_iter(&self.entries);
        entries.sort_by_key(|(_, entry)| entry.changed);
        let (mut newest, mut bytes) = (Newest { turn: self.turn, ..Newest::default() }, 0);
        for (key, Entry { bureau, account: Account { marks, sum, .. }, changed }) in entries.into_iter().rev() {
            let entry = (bureau.clone(), *sum, marks[marks.len().saturating_sub(each)..].to_vec());
            bytes += codec::encode(&(key, &entry)).len();
            if bytes <= HEAD_BYTES {
                newest.entries.insert(*key, entry);
            } else {
                newest.left_out = newest.left_out.max(*changed);
                if !roster.is_node(key) {
                    newest.revoked_left_out = newest.revoked_left_out.max(*changed);
                }
            }
        }
        newest
    }

    /// Goes on from an old copy, with what the witnesses kept if they can be believed. `start` is above any earlier one.
    pub(crate) fn succeed(&mut self, newest: Option<Newest>, start: u64, roster: &Roster) {
        let source = std::mem::replace(&mut self.turn, (start, 0));
        let is_known = |key: &PublicKey| {
            let needed = |it: &Newest| if it.entries.contains_key(key) { it.revoked_left_out } else { it.left_out };
            newest.as_ref().is_some_and(|newest| needed(newest) <= source)
        };
        let enrolled = roster.members().filter_map(|it| Some((it.key, bureau_of(&it.key, roster)?.clone())));
        let all = enrolled.chain(self.entries.iter().map(|(key, entry)| (*key, entry.bureau.clone())));
        let unknown = Vec::from_iter(all.filter(|(key, _)| !is_known(key)));
        for (key, (bureau, sum, marks)) in newest.filter(|it| it.turn > source).unwrap_or_default().entries {
            let account = self.edit(key, &bureau);
            account.change(&Change::Add(marks));
            account.has_gap |= account.sum != sum;
            account.sum = sum;
        }
        for (key, bureau) in unknown {
            let account = self.edit(key, &bureau);
            (account.sum, account.has_gap) = (None, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Hash;
    use alibi_records::roster::Member;

    use super::*;

    struct Network {
        keys: Vec<PublicKey>,
        roster: Roster,
        marks: Marks,
        rolls: BTreeMap<PublicKey, Vec<Mark>>,
    }

    impl Network {
        fn of(endpoints: usize) -> Self {
            let keys = Vec::from_iter((0..endpoints).map(|number| PublicKey(Hash::of("key", &number).0)));
            let surveyed = alibi_proof::Disc::new("48.9,2.4".parse().unwrap(), 1000);
            let (role, mut roster) = (Role::Endpoint { surveyed, steady: true }, Roster::default());
            for &key in &keys {
                roster.insert(Member { key, name: "bureau-00001".into(), role: role.clone() });
            }
            Self { keys, roster, marks: Marks::default(), rolls: BTreeMap::new() }
        }

        fn store(&mut self, endpoints: usize, items: usize) {
            for key in &self.keys[..endpoints] {
                let roll = self.rolls.entry(*key).or_default();
                let mark = |number| *Hash::of("item", &(key, number)).0.first_chunk().unwrap();
                let new = Vec::from_iter((roll.len()..).take(items).map(mark));
                roll.extend(&new);
                self.marks.change(key, Change::Add(new), &self.roster);
            }
        }

        fn restore(&mut self, backup: &Marks, start: u64) {
            let newest = std::mem::replace(&mut self.marks, backup.clone()).newest(&self.roster);
            self.marks.succeed(Some(newest), start, &self.roster);
        }

        fn accounts(&self) -> impl Iterator<Item = (Account, &Vec<Mark>)> {
            self.rolls.iter().map(|(key, roll)| (self.marks.of(key, &self.roster).unwrap(), roll))
        }
    }

    #[test]
    fn at_any_size_a_restored_account_has_every_mark_or_shows_a_gap() {
        for (endpoints, before, after) in
            [(1, 5, 16), (1, 5, 17), (1, 0, 20_000), (300, 1, 20), (1000, 0, 1), (1000, 2, 3)]
        {
            let mut network = Network::of(endpoints);
            network.store(endpoints.min(before * 400), before);
            let backup = network.marks.clone();
            network.store(endpoints, after);
            for start in [10, 20] {
                network.restore(&backup, start);
                for (account, roll) in network.accounts() {
                    assert!(account.has_gap || account.marks == *roll);
                    assert_eq!(account.rest_in(&[]).is_none(), account.has_gap);
                    if endpoints <= 300 {
                        assert_eq!(account.has_gap, account.marks != *roll);
                        assert_eq!(account.marks.last(), roll.last());
                        assert_eq!(account.rest_in(roll), Some(account.lacks(roll)));
                    }
                }
            }
        }
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_sound_rolls_fill_the_gaps_of_any_number_of_endpoints() {
        let mut network = Network::of(1000);
        network.store(1000, 1);
        network.restore(&Marks::default(), 10);
        assert!(network.accounts().all(|(account, roll)| account.rest_in(roll).is_some()), "a known issue");
    }

    #[test]
    fn an_endpoint_is_shown_only_the_marks_of_its_own_bureaus_other_instances() {
        let mut network = Network::of(3);
        let [own, other, foreign] = network.keys[..] else { unreachable!() };
        let member = network.roster.get(&foreign).unwrap().clone();
        network.roster.insert(Member { name: "rome".into(), ..member });
        network.store(3, 2);
        let beside = |key| network.marks.beside(&key, &network.roster);
        assert_eq!([own, foreign, PublicKey([0; 32])].map(beside), [network.rolls[&other].clone(), vec![], vec![]]);
    }

    #[test]
    fn endpoints_that_stored_nothing_since_the_backup_need_no_room_at_the_witnesses() {
        let mut network = Network::of(1000);
        network.store(1000, 3);
        let backup = network.marks.clone();
        network.store(300, 3);
        network.restore(&backup, 10);
        assert_eq!(network.accounts().filter(|(account, _)| account.has_gap).count(), 300);
        assert!(network.accounts().all(|(account, roll)| account.rest_in(roll).is_some()));
    }

    #[test]
    fn a_source_ahead_of_the_witnesses_leaves_no_gap_and_one_without_witnesses_leaves_one_until_it_is_accepted() {
        let mut network = Network::of(1);
        network.store(1, 3);
        let (newest, key) = (network.marks.newest(&network.roster), network.keys[0]);
        network.store(1, 3);
        let is_whole =
            |network: &Network| network.accounts().all(|(it, roll)| !it.has_gap && it.rest_in(roll).is_some());
        network.marks.succeed(Some(newest), 10, &network.roster);
        assert!(is_whole(&network));
        network.marks.succeed(None, 20, &network.roster);
        assert!(network.accounts().all(|(it, roll)| it.has_gap && it.rest_in(roll).is_none()));
        network.marks.change(&key, Change::Accept(Mark::default()), &network.roster);
        assert!(is_whole(&network));
    }
}
