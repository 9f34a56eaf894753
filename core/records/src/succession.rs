//! Replacing the operator's key.
//!
//! Only the last key in `network.toml` is obeyed. The key before it names it in a *succession*, which the directory keeps in
//! its roster. So whoever has an older file follows the successions from the last key that she knows. A file that is handed
//! out needs none, and overrules any that start from an earlier key. The keys that those name may have been in use all the
//! same, so they count as retired ones.
//!
//! A succession names new keys for the directory and the log too. Spares would not do, since every copy of her folder has those.

use std::collections::BTreeSet;
use std::io;

use alibi_base::{Home, Identity, PublicKey, Signature, codec, files};
use serde::{Deserialize, Serialize};

use crate::receipts::Day;
use crate::roster::{Member, Role};
use crate::witness::WitnessSet;
use crate::{Network, Retired};

const PURPOSE: &str = "alibi operator's successor 1";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub from: PublicKey,
    pub to: PublicKey,
    pub keys: NewKeys,
    signature: Signature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewKeys {
    pub directory: PublicKey,
    pub log: PublicKey,
    /// That of the log's keys which it retires.
    pub last_day: Day,
}

impl Succession {
    /// Those that lead on from this key of the operator's, in their order, each signed by the key before.
    pub fn chain(first: PublicKey, all: &[Self]) -> Vec<Self> {
        let mut chain = Vec::<Self>::new();
        while let Some(next) = all.iter().find(|it| {
            it.from == chain.last().map_or(first, |last| last.to)
                && it.to != it.from
                && chain.iter().all(|earlier| earlier.from != it.to)
                && it.is_signed()
        }) {
            chain.push(*next);
        }
        chain
    }

    fn is_signed(&self) -> bool {
        self.from.verifies(PURPOSE, &codec::encode(&(self.to, self.keys)), &self.signature)
    }
}

impl Member {
    pub fn successor(operator: &Identity, key: PublicKey, keys: NewKeys) -> Self {
        let signature = operator.sign(PURPOSE, &codec::encode(&(key, keys)));
        let role = Role::Operator { after: operator.public(), keys, signature };
        Self { key, name: "operator".into(), role }
    }

    pub fn as_succession(&self) -> Option<Succession> {
        let Role::Operator { after, keys, signature } = self.role else { return None };
        Some(Succession { from: after, to: self.key, keys, signature })
    }

    /// An editor or a spare, as this key would sign her. `None` for any other member.
    pub fn signed_by(&self, operator: &Identity) -> Option<Self> {
        let Self { key, name, mut role } = self.clone();
        match &mut role {
            Role::Editor { stories, .. } => return Some(Self::editor(key, name, stories.take(), operator)),
            Role::Spare { editor, signature, .. } => *signature = crate::keyholders::sign_spare(key, *editor, operator),
            _ => return None,
        }
        Some(Self { key, name, role })
    }
}

impl Network {
    /// Lists the new keys, and retires all the others.
    pub fn succeed(&mut self, operator: PublicKey, keys: NewKeys) {
        let listed = |key| self.retired.iter().copied().find(|it| it.key == key);
        let retired = |&key| listed(key).unwrap_or(Retired { key, last_day: keys.last_day });
        self.retired = BTreeSet::from_iter(&self.log_keys).into_iter().map(retired).collect();
        self.operator_keys.push(operator);
        // The key in use is the last but one. It stands in the spare's place too.
        self.snapshot_keys.extend([keys.directory; 2]);
        self.log_keys.extend([keys.log; 2]);
    }

    /// With the keys that these successions lead to from its last key of the operator's.
    pub fn following(&self, successions: &[Succession]) -> Self {
        let mut network = self.clone();
        let chain = self.operator_keys.last().into_iter().flat_map(|last| Succession::chain(*last, successions));
        chain.take_while(|it| !self.operator_keys.contains(&it.to)).for_each(|it| network.succeed(it.to, it.keys));
        network
    }

    /// The same, with those of the successions that were overruled among its retired keys. For whatever was signed in the past.
    ///
    /// Whoever can sign such a succession has retired keys of each kind already, and the new ones last no longer than those.
    pub fn with_history(&self, successions: &[Succession]) -> Self {
        let mut network = self.following(successions);
        let Some(earliest) = network.retired.iter().map(|it| it.last_day).min() else { return network };
        while let Some(Succession { from, to, keys, .. }) = successions.iter().find(|it| {
            let (listed, present) = (&network.operator_keys, network.operator_keys.last());
            let is_new = !listed.contains(&it.to) && !network.log_keys.contains(&it.keys.log);
            listed.contains(&it.from) && present != Some(&it.from) && is_new && it.is_signed()
        }) {
            network.retired.push(Retired { key: keys.log, last_day: network.last_day_under(from).unwrap_or(earliest) });
            list_as_earlier(&mut network.operator_keys, &[*to]);
            list_as_earlier(&mut network.snapshot_keys, &[keys.directory; 2]);
            list_as_earlier(&mut network.log_keys, &[keys.log; 2]);
        }
        network
    }

    /// That of the log's key which went with one of the operator's. Each change has added one of each to the lists' ends.
    fn last_day_under(&self, operator: &PublicKey) -> Option<Day> {
        let later = self.operator_keys.iter().rev().position(|key| key == operator)?;
        let mut seen = BTreeSet::new();
        let log = self.log_keys.iter().rev().filter(|key| seen.insert(*key)).nth(later)?;
        self.retired.iter().find(|it| it.key == *log).map(|it| it.last_day)
    }

    /// Writes its keys into this home's `network.toml`, if it has all of those and more.
    ///
    /// Newer witnesses go with them, since her file will no longer believe the key that named those.
    pub fn keep_keys_in(&self, home: &Home) -> io::Result<()> {
        let file = Self::of(home).map_err(io::Error::other)?;
        let Self { operator_keys, snapshot_keys, log_keys, retired, witnesses, .. } = self.clone();
        let Some((present, earlier)) = operator_keys.split_last() else { return Ok(()) };
        if operator_keys.len() <= file.operator_keys.len()
            || !file.operator_keys.iter().all(|key| operator_keys.contains(key))
            || file.operator_keys.contains(present) && file.operator_keys.last().is_some_and(|it| earlier.contains(it))
        {
            return Ok(());
        }
        let witnesses = [witnesses, file.witnesses.clone()].into_iter().flatten().max_by_key(WitnessSet::age);
        let kept = Self { operator_keys, snapshot_keys, log_keys, retired, witnesses, ..file };
        files::write_toml(&home.network_path(), &kept)
    }

    /// The same with none of her retired keys, for whatever claims to hold now.
    pub fn as_of_now(&self, successions: &[Succession]) -> Self {
        let mut network = self.following(successions);
        network.operator_keys = Vec::from_iter(network.operator_keys.pop());
        network
    }
}

/// Puts them before as many that are in force, unless the list has them.
fn list_as_earlier(listed: &mut Vec<PublicKey>, keys: &[PublicKey]) {
    if !keys.iter().any(|key| listed.contains(key)) {
        let place = listed.len().saturating_sub(keys.len());
        listed.splice(place..place, keys.iter().copied());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Roster;

    #[test]
    fn successions_lead_on_only_from_the_last_key_that_a_file_lists() {
        let [first, second, third, rival] = [1, 2, 3, 4].map(|number| Identity::from_seed([number; 32]));
        let keys_of = |operator: &Identity| {
            let number = operator.seed()[0];
            NewKeys { directory: PublicKey([!number; 32]), log: PublicKey([number; 32]), last_day: Day(number.into()) }
        };
        let file = |keys: &[&Identity]| {
            let (name, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired) = Default::default();
            let mut file =
                Network { format: 1, name, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired };
            keys.iter().for_each(|key| file.succeed(key.public(), keys_of(key)));
            file
        };
        let member = |from, to: &Identity| Member::successor(from, to.public(), keys_of(to));
        let mut roster = Roster::default();
        [(&second, &third), (&first, &second)].iter().for_each(|(from, to)| roster.insert(member(from, to)));
        let sound = roster.successions();
        let followed = file(&[&first]).following(&sound);
        assert_eq!(followed, file(&[&first, &second, &third]));
        assert_eq!(
            [&first, &second, &third].map(|it| followed.last_day_of(&keys_of(it).log)),
            [Some(Day(2)), Some(Day(3)), None]
        );
        assert_eq!(file(&[&first]).as_of_now(&sound).operator_keys, [third.public()]);
        assert_eq!(
            [&first, &third, &rival].map(|key| roster.operator_after(key.public())),
            [&third, &third, &rival].map(Identity::public)
        );

        let of = |from, to| member(from, to).as_succession().unwrap();
        let handed_out = file(&[&first, &second]);
        let forged = Succession { from: second.public(), ..of(&first, &rival) };
        let swapped = Succession { keys: keys_of(&rival), ..of(&second, &third) };
        assert_eq!(handed_out.following(&[of(&first, &rival), forged, swapped, of(&second, &first)]), handed_out);

        assert_eq!(handed_out.with_history(&[forged, swapped, of(&second, &first)]), handed_out);
        let whole = handed_out.with_history(&[of(&rival, &third), of(&first, &rival)]);
        assert_eq!(whole.operator_keys, [&first, &rival, &third, &second].map(Identity::public));
        assert_eq!(whole.unretired().log_keys, handed_out.unretired().log_keys);
        assert_eq!(whole.snapshot_keys_in_force(), handed_out.snapshot_keys_in_force());
        assert_eq!(whole.last_day_of(&keys_of(&third).log), Some(Day(2)));
        let usurping = Member::successor(&first, rival.public(), keys_of(&second)).as_succession().unwrap();
        assert_eq!(handed_out.with_history(&[usurping]).last_day_of(&keys_of(&second).log), None);

        // A later change of keys gives the first operator no more time, by however many steps he goes.
        let [fifth, sixth] = [5, 6].map(|number| Identity::from_seed([number; 32]));
        let padding = Member::successor(&first, fifth.public(), keys_of(&first)).as_succession().unwrap();
        let renewed = followed.with_history(&[padding, of(&first, &rival)]);
        let renewed = renewed.with_history(&[of(&rival, &sixth), of(&fifth, &sixth)]);
        assert_eq!([&rival, &sixth].map(|it| renewed.last_day_of(&keys_of(it).log)), [Some(Day(2)); 2]);
        assert_eq!(followed.with_history(&[of(&second, &rival)]).last_day_of(&keys_of(&rival).log), Some(Day(3)));

        let invited = followed.abridged();
        assert_eq!((invited.operator_keys.len(), invited.snapshot_keys.len(), invited.log_keys.len()), (1, 3, 3));
        assert_eq!(invited.unretired().log_keys, followed.unretired().log_keys);
    }
}
