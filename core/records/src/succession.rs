//! Replacing the operator's key.
//!
//! Only the last key in `network.toml` is obeyed. The key before it names it in a *succession*, which the directory keeps in
//! its roster. So whoever has an older file follows the successions from the last key that she knows. A file that is handed
//! out needs none, and overrules any that start from an earlier key.

use alibi_base::{Identity, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::roster::{Member, Role};

const PURPOSE: &str = "alibi operator's successor 1";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub from: PublicKey,
    pub to: PublicKey,
    signature: Signature,
}

impl Member {
    pub fn successor(operator: &Identity, key: PublicKey) -> Self {
        let role = Role::Operator { after: operator.public(), signature: operator.sign(PURPOSE, &key.0) };
        Self { key, name: "operator".into(), role }
    }

    pub fn as_succession(&self) -> Option<Succession> {
        let Role::Operator { after, signature } = self.role else { return None };
        Some(Succession { from: after, to: self.key, signature })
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
    /// With the operator's keys that these successions lead to from its last.
    pub fn following(&self, successions: &[Succession]) -> Self {
        let mut keys = self.operator_keys.clone();
        while let Some(next) = successions.iter().find(|Succession { from, to, signature }| {
            Some(from) == keys.last() && !keys.contains(to) && from.verifies(PURPOSE, &to.0, signature)
        }) {
            keys.push(next.to);
        }
        Self { operator_keys: keys, ..self.clone() }
    }

    /// The same with none of her retired keys, for whatever claims to hold now.
    pub fn as_of_now(&self, successions: &[Succession]) -> Self {
        let mut network = self.following(successions);
        network.operator_keys = Vec::from_iter(network.operator_keys.pop());
        network
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Roster;

    #[test]
    fn successions_lead_on_only_from_the_last_key_that_a_file_lists() {
        let [first, second, third, rival] = [1, 2, 3, 4].map(|number| Identity::from_seed([number; 32]));
        let file = |keys: &[&Identity]| {
            let (name, snapshot_keys, log_keys, directory, witnesses) = Default::default();
            let operator_keys = keys.iter().map(|key| key.public()).collect();
            Network {
                format: 1,
                name,
                operator_keys,
                snapshot_keys,
                log_keys,
                directory,
                witnesses,
                retired: Vec::new(),
            }
        };
        let mut roster = Roster::default();
        [(&second, &third), (&first, &second)]
            .iter()
            .for_each(|(from, to)| roster.insert(Member::successor(from, to.public())));
        let sound = roster.successions();
        assert_eq!(file(&[&first]).following(&sound), file(&[&first, &second, &third]));
        assert_eq!(file(&[&first]).as_of_now(&sound), file(&[&third]));
        assert_eq!(
            [&first, &third, &rival].map(|key| roster.operator_after(key.public())),
            [&third, &third, &rival].map(Identity::public)
        );

        let of = |from, to: &Identity| Member::successor(from, to.public()).as_succession().unwrap();
        let (handed_out, forged) =
            (file(&[&first, &second]), Succession { from: second.public(), ..of(&first, &rival) });
        assert_eq!(handed_out.following(&[of(&first, &rival), forged, of(&second, &first)]), handed_out);
    }
}
