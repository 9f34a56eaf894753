//! The keys that can open a story's items: its editors', and their spares.
//!
//! A *spare* is a second key of one editor's, which she keeps offline. Items are sealed to it for as long as they are to
//! her. It reads none of them: it can only hand them over to the story's editors, and can do that after she is revoked.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Identity, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::masthead::{Card, Masthead, SignedMasthead};
use crate::receipts::story_key;
use crate::roster::{Member, Role, Roster};
use crate::succession::Succession;

/// Holds the spare in an editor's home, until she moves it out.
pub const SPARE_FILE: &str = "spare.key";
const SPARE: &str = "alibi spare 1";
const KEYRING: &str = "alibi keyring 1";

/// The operator's word that a key is an editor's spare.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spare {
    pub key: PublicKey,
    pub editor: PublicKey,
    /// She has said that it has left her home.
    pub is_apart: bool,
    signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyholders {
    pub editors: Vec<Card>,
    pub spares: Vec<Spare>,
    /// They lead to the key that signed these.
    pub successions: Vec<Succession>,
}

/// The enrolled keys that count towards an item's two: editors', with their names, and spares that have left home.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keepers {
    pub editors: Vec<(PublicKey, String)>,
    pub spares: Vec<PublicKey>,
}

/// The directory's word to one reporter on a story's keys. Only its masthead goes into an item.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyring {
    pub masthead: SignedMasthead,
    spares: Vec<Spare>,
    successions: Vec<Succession>,
    signature: Signature,
}

impl Member {
    /// It may hand over the items of every story that she has now.
    pub fn spare_of(editor: &Member, key: PublicKey, operator: &Identity) -> Self {
        let stories = if let Role::Editor { stories, .. } = &editor.role { stories.clone() } else { Some(Vec::new()) };
        let (name, editor) = (format!("{}'s spare", editor.name), editor.key);
        let signature = sign_spare(key, editor, operator);
        Self { key, name, role: Role::Spare { editor, stories, signature, is_apart: false } }
    }

    pub fn as_spare(&self) -> Option<Spare> {
        let Role::Spare { editor, signature, is_apart, .. } = self.role else { return None };
        Some(Spare { key: self.key, editor, is_apart, signature })
    }
}

pub(crate) fn sign_spare(key: PublicKey, editor: PublicKey, operator: &Identity) -> Signature {
    operator.sign(SPARE, &codec::encode(&(key, editor)))
}

impl Role {
    /// The stories of an editor, or those whose items a spare may hand over. `Some(None)` is every story.
    pub fn stories(&self) -> Option<Option<&[String]>> {
        match self {
            Self::Editor { stories, .. } | Self::Spare { stories, .. } => Some(stories.as_deref()),
            _ => None,
        }
    }
}

impl Spare {
    fn is_signed(&self, network: &Network) -> bool {
        let text = codec::encode(&(self.key, self.editor));
        network.operator_keys.iter().any(|operator| operator.verifies(SPARE, &text, &self.signature))
    }
}

impl Keyholders {
    /// Editors whose keys the operator has yet to sign are left out.
    pub fn of(roster: &Roster, story: &str) -> Self {
        let mut editors = Vec::from_iter(roster.members().filter_map(|it| it.card(story)));
        editors.sort_by_key(|card| card.key);
        let is_present = |spare: &Spare| editors.binary_search_by_key(&spare.editor, |card| card.key).is_ok();
        let mut spares = Vec::from_iter(roster.members().filter_map(Member::as_spare).filter(is_present));
        spares.sort_by_key(|spare| spare.key);
        Self { editors, spares, successions: roster.successions() }
    }

    /// Whether the present key of this network's operator has put each on this story.
    #[must_use]
    pub fn are_signed(&self, story: &str, network: &Network) -> bool {
        let network = &network.as_of_now(&self.successions);
        let is_an_editors = |spare: &Spare| self.editors.iter().any(|card| card.key == spare.editor);
        self.editors.iter().all(|card| card.is_for(story, network))
            && self.spares.iter().all(|spare| is_an_editors(spare) && spare.is_signed(network))
    }

    /// The editors' and then the spares'.
    pub fn keys(&self) -> Vec<PublicKey> {
        self.editors.iter().map(|card| card.key).chain(self.spares.iter().map(|spare| spare.key)).collect()
    }

    pub fn keepers(&self) -> Keepers {
        Keepers {
            editors: self.editors.iter().map(|card| (card.key, card.name.clone())).collect(),
            spares: self.spares.iter().filter(|spare| spare.is_apart).map(|spare| spare.key).collect(),
        }
    }

    /// Whether those that `open` something are kept in two [places](Keepers::places).
    pub fn are_two(&self, open: impl Fn(&PublicKey) -> bool) -> bool {
        self.keepers().places(open) > 1
    }
}

impl Keepers {
    /// All who can reach a story's locks: its editors, the spares that have it, and those spares' editors.
    pub fn of(roster: &Roster, is_story: impl Fn(&str) -> bool) -> Self {
        let has_story =
            |it: &&Member| it.role.stories().is_some_and(|all| all.is_none_or(|all| all.iter().any(|it| is_story(it))));
        let (mut editors, mut spares) = (BTreeMap::new(), Vec::new());
        for member in roster.members().filter(has_story) {
            let editor = member.as_spare().map_or(Some(member), |spare| roster.get(&spare.editor));
            editors.extend(editor.map(|it| (it.key, it.name.clone())));
            spares.extend(member.as_spare().filter(|spare| spare.is_apart).map(|spare| spare.key));
        }
        Self { editors: editors.into_iter().collect(), spares }
    }

    /// In how many places those that `open` something are kept, up to two. Editors of one name count once, since one of
    /// their keys is often that of a lost machine.
    pub fn places(&self, open: impl Fn(&PublicKey) -> bool) -> usize {
        let mut people = self.editors.iter().filter(|(key, _)| open(key)).map(|(_, name)| story_key(name));
        let people = people.next().map_or(0, |first| 1 + usize::from(people.any(|other| other != first)));
        people + self.spares.iter().filter(|key| open(key)).take(2 - people).count()
    }
}

impl Roster {
    /// The stories that have an editor but not [two keys](Keyholders::are_two). `None` stands for all that nobody is given by name.
    pub fn stories_with_one_key(&self) -> Vec<Option<String>> {
        let spares = self.members().filter_map(Member::as_spare);
        let spared = BTreeSet::from_iter(spares.filter(|spare| spare.is_apart).map(|spare| spare.editor));
        let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
        for editor in self.members().filter(|it| !it.is_unsigned_editor()) {
            let Role::Editor { stories, .. } = &editor.role else { continue };
            let hers = [Some(story_key(&editor.name))].into_iter().chain(spared.contains(&editor.key).then_some(None));
            let labels = stories.as_ref().map_or(vec![None], |all| all.iter().map(|it| Some(story_key(it))).collect());
            labels.into_iter().for_each(|label| keys.entry(label).or_default().extend(hers.clone()));
        }
        let of_all = keys.get(&None).cloned().unwrap_or_default();
        let lone = keys.into_iter().filter(|(_, own)| own.union(&of_all).count() < 2);
        lone.map(|(label, _)| label.map(String::from)).collect()
    }
}

/// Names [such stories](Roster::stories_with_one_key).
pub fn in_words(stories: &[Option<String>]) -> String {
    let others = "any story that has no editor of its own";
    let named = stories.iter().flatten().map(|label| format!("{label:?}"));
    Vec::from_iter(named.chain(stories.contains(&None).then(|| others.into()))).join(", ")
}

impl Keyring {
    /// `None` unless she is a reporter.
    pub fn of(roster: &Roster, story: String, asker: Member, nonce: [u8; 16], key: &Identity) -> Option<Self> {
        let Keyholders { spares, successions, .. } = Keyholders::of(roster, &story);
        let masthead = Masthead::of(roster, story, asker, nonce)?.sign(key);
        let signature = key.sign(KEYRING, &codec::encode(&(&masthead, &spares, &successions)));
        Some(Self { masthead, spares, successions, signature })
    }

    /// As [`SignedMasthead::verify`], for the spares too, and by no key that her file has retired.
    pub fn verify(&self, network: &Network, reporter: &PublicKey, story: &str) -> Option<(&Masthead, Keyholders)> {
        let Self { masthead, spares, successions, .. } = self;
        let text = codec::encode(&(masthead, spares, successions));
        let followed = network.following(successions);
        let masthead = masthead.verify(&followed, reporter, story)?;
        let holders =
            Keyholders { editors: masthead.editors.clone(), spares: spares.clone(), successions: successions.clone() };
        let retired = network.snapshot_keys.len() - network.snapshot_keys_in_force().len();
        let is_signed =
            followed.snapshot_keys[retired..].iter().any(|key| key.verifies(KEYRING, &text, &self.signature));
        (is_signed && holders.are_signed(story, network)).then_some((masthead, holders))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn identity(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    fn editor(number: u8, name: &str, stories: Option<&[&str]>) -> Member {
        let stories = stories.map(|labels| labels.iter().map(|label| label.to_string()).collect());
        Member::editor(identity(number).public(), name.into(), stories, &identity(1))
    }

    fn spare(editor: &Member, number: u8, apart: bool, signer: u8) -> Member {
        let mut spare = Member::spare_of(editor, identity(number).public(), &identity(signer));
        if let Role::Spare { is_apart, .. } = &mut spare.role {
            *is_apart = apart;
        }
        spare
    }

    fn roster_of(members: &[&Member]) -> Roster {
        let mut roster = Roster::default();
        members.iter().for_each(|&member| roster.insert(member.clone()));
        roster
    }

    #[test]
    fn two_keys_are_two_peoples_or_an_editors_and_a_spare_that_has_left_home() {
        let [edna, again, fay] = [(5, "edna"), (6, "edna "), (7, "fay")].map(|(key, name)| editor(key, name, None));
        let (at_home, apart) = (spare(&edna, 8, false, 1), spare(&edna, 8, true, 1));
        let are_two = |members: &[&Member], closed: Option<&Member>| {
            Keyholders::of(&roster_of(members), "harbour").are_two(|key| closed.is_none_or(|it| it.key != *key))
        };
        assert!(are_two(&[&edna, &fay], None) && are_two(&[&edna, &apart], None));
        for members in [&[&edna][..], &[&edna, &at_home], &[&edna, &again], &[&fay, &apart], &[&apart]] {
            assert!(!are_two(members, None));
        }
        assert!(!are_two(&[&edna, &fay], Some(&fay)));
        assert!(!are_two(&[&edna, &apart], Some(&apart)) && !are_two(&[&edna, &apart], Some(&edna)));
    }

    #[test]
    fn the_stories_with_one_key_are_those_whose_senders_keep_their_copies() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..100 {
            let mut roster = Roster::default();
            for number in 0..random.random_range(0..4) {
                let stories =
                    *[None, Some(&["a"][..]), Some(&["a", "b"]), Some(&["b"]), Some(&[])].choose(&mut random).unwrap();
                let editor = editor(10 + number, ["edna", "fay"].choose(&mut random).unwrap(), stories);
                roster.insert(spare(&editor, 20 + number, random.random_bool(0.3), 1));
                if random.random_bool(0.8) {
                    roster.insert(editor);
                }
            }
            let lone = roster.stories_with_one_key();
            for story in ["a", "b", "c"] {
                let (holders, label) = (Keyholders::of(&roster, story), Some(story.to_owned()));
                let is_named = roster.members().any(|it| it.edits(story) && it.role.stories() != Some(None));
                let is_listed = lone.contains(if is_named { &label } else { &None });
                assert_eq!(is_listed, !holders.editors.is_empty() && !holders.are_two(|_| true), "{roster:?}");
            }
        }
    }

    #[test]
    fn only_the_operator_gives_an_editor_a_spare_and_only_the_directory_says_that_it_is_apart() {
        let (name, log_keys, directory, witnesses) = Default::default();
        let (operator_keys, snapshot_keys) = (vec![identity(1).public()], vec![identity(2).public()]);
        let network = Network {
            format: 1,
            name,
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses,
            retired: Vec::new(),
        };
        let (edna, ana) = (editor(5, "edna", None), identity(3).public());
        let keyring = |spare: &Member| {
            let asker = Member { key: ana, name: "ana".into(), role: Role::Client };
            Keyring::of(&roster_of(&[&edna, spare]), "harbour".into(), asker, [0; 16], &identity(2)).unwrap()
        };
        let keys = |keyring: &Keyring| keyring.verify(&network, &ana, "harbour").map(|(_, holders)| holders.keys());
        let mut sound = keyring(&spare(&edna, 8, false, 1));
        assert_eq!(keys(&sound), Some(vec![edna.key, identity(8).public()]));
        assert_eq!(keys(&keyring(&spare(&edna, 8, false, 2))), None);
        sound.spares[0].is_apart = true;
        assert_eq!(keys(&sound), None);
    }

    #[test]
    fn once_the_operators_key_is_replaced_only_the_new_one_puts_a_key_on_a_story_whichever_file_a_reporter_has() {
        let (old, new, ana) = (identity(1), identity(9), identity(3).public());
        let log = crate::succession::NewKeys {
            directory: identity(2).public(),
            log: identity(10).public(),
            last_day: Default::default(),
        };
        let (edna, successor) = (editor(5, "edna", None), Member::successor(&old, new.public(), log));
        let hers = spare(&edna, 8, true, 1);
        let [signed, spared] = [&edna, &hers].map(|it| it.signed_by(&new).unwrap());
        for operator_keys in [vec![old.public()], vec![old.public(), new.public()]] {
            let ((name, log_keys, directory, witnesses), snapshot_keys) =
                (Default::default(), vec![identity(2).public()]);
            let network = Network {
                format: 1,
                name,
                operator_keys,
                snapshot_keys,
                log_keys,
                directory,
                witnesses,
                retired: Vec::new(),
            };
            let holds = |members: [&Member; 2]| {
                let (asker, roster) = (
                    Member { key: ana, name: "ana".into(), role: Role::Client },
                    roster_of(&[members[0], members[1], &successor]),
                );
                let keyring = Keyring::of(&roster, "harbour".into(), asker, [0; 16], &identity(2)).unwrap();
                keyring.verify(&network, &ana, "harbour").is_some_and(|(_, holders)| holders.are_two(|_| true))
            };
            assert_eq!([[&signed, &spared], [&edna, &spared], [&signed, &hers]].map(holds), [true, false, false]);
        }
    }
}
