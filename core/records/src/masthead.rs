//! Who edits a story: the keys to which a reporter seals.
//!
//! The operator's signature puts a key on a story, so no bureau or replica can add its own. The directory's signature,
//! over the reporter's nonce, says that the key is still there, so no bureau can bring back one that was revoked.

use alibi_base::{Identity, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::receipts::{same_story, story_key};
use crate::roster::{Member, Role, Roster};

const CARD: &str = "alibi editor 1";
const MASTHEAD: &str = "alibi masthead 1";

/// The operator's word that a key edits one story, or all. It tells nothing of her other stories.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub key: PublicKey,
    pub name: String,
    has_every_story: bool,
    signature: Signature,
}

/// The directory's word to one reporter, from a confirmed read that began after she drew the nonce.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Masthead {
    pub story: String,
    pub nonce: [u8; 16],
    pub reporter: PublicKey,
    /// What the operator calls her.
    pub name: String,
    /// In order of their keys.
    pub editors: Vec<Card>,
    /// How many more editors the story has, whose keys the operator has yet to sign.
    pub unsigned: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedMasthead(Masthead, Signature);

fn card_text(key: &PublicKey, name: &str, story: Option<&str>) -> Vec<u8> {
    codec::encode(&(key, name, story.map(story_key)))
}

impl Member {
    /// An editor to whom reporters can seal. `None` gives her every story.
    pub fn editor(key: PublicKey, name: String, stories: Option<Vec<String>>, operator: &Identity) -> Self {
        let sign = |story| operator.sign(CARD, &card_text(&key, &name, story));
        let signatures = match &stories {
            Some(stories) => stories.iter().map(|story| sign(Some(story))).collect(),
            None => vec![sign(None)],
        };
        Self { key, name, role: Role::Editor { stories, signatures } }
    }

    /// Whether she is an editor with a story that the operator has not signed, as releases up to 0.6.0 left them all.
    pub fn is_unsigned_editor(&self) -> bool {
        matches!(&self.role, Role::Editor { stories, signatures } if signatures.len() < stories.as_ref().map_or(1, Vec::len))
    }

    pub fn edits(&self, story: &str) -> bool {
        self.place_of(story).is_some()
    }

    pub fn card(&self, story: &str) -> Option<Card> {
        let Role::Editor { stories, signatures } = &self.role else { return None };
        let signature = *signatures.get(self.place_of(story)?)?;
        Some(Card { key: self.key, name: self.name.clone(), has_every_story: stories.is_none(), signature })
    }

    /// Where among her signatures this story's belongs.
    fn place_of(&self, story: &str) -> Option<usize> {
        let Role::Editor { stories, .. } = &self.role else { return None };
        stories.as_ref().map_or(Some(0), |given| given.iter().position(|label| same_story(label, story)))
    }
}

impl Card {
    #[must_use]
    pub fn is_for(&self, story: &str, network: &Network) -> bool {
        let text = card_text(&self.key, &self.name, Some(story).filter(|_| !self.has_every_story));
        network.operator_keys.iter().any(|operator| operator.verifies(CARD, &text, &self.signature))
    }
}

impl Masthead {
    /// `None` unless she is a reporter.
    pub fn of(roster: &Roster, story: String, asker: Member, nonce: [u8; 16]) -> Option<Self> {
        let Member { key: reporter, name, role: Role::Client } = asker else { return None };
        let cards = Vec::from_iter(roster.members().filter(|it| it.edits(&story)).map(|it| it.card(&story)));
        let unsigned = cards.iter().filter(|card| card.is_none()).count() as u32;
        let mut editors = Vec::from_iter(cards.into_iter().flatten());
        editors.sort_by_key(|card| card.key);
        Some(Self { story, nonce, reporter, name, editors, unsigned })
    }

    pub fn sign(self, snapshot_key: &Identity) -> SignedMasthead {
        let signature = snapshot_key.sign(MASTHEAD, &codec::encode(&self));
        SignedMasthead(self, signature)
    }

    pub fn keys(&self) -> Vec<PublicKey> {
        self.editors.iter().map(|card| card.key).collect()
    }
}

impl SignedMasthead {
    /// Whoever has a retired key can give a reporter any name.
    pub fn is_by_key_in_force(&self, network: &Network) -> bool {
        network.snapshot_keys_in_force().iter().any(|key| key.verifies(MASTHEAD, &codec::encode(&self.0), &self.1))
    }

    /// The masthead, if this network's directory gave it to this reporter for this story, and its operator signed every card.
    pub fn verify(&self, network: &Network, reporter: &PublicKey, story: &str) -> Option<&Masthead> {
        let (Self(masthead, signature), text) = (self, codec::encode(&self.0));
        let holds = masthead.reporter == *reporter
            && same_story(&masthead.story, story)
            && network.snapshot_keys.iter().any(|key| key.verifies(MASTHEAD, &text, signature))
            && masthead.editors.iter().all(|card| card.is_for(story, network));
        holds.then_some(masthead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identity(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    #[test]
    fn only_the_operator_puts_a_key_on_a_story_and_only_the_directory_keeps_it_there() {
        let [operator, directory, bureau, ana] = [1, 2, 3, 4].map(identity);
        let network = Network {
            format: 1,
            name: "test".into(),
            operator_keys: vec![operator.public()],
            snapshot_keys: vec![directory.public()],
            log_keys: Vec::new(),
            directory: Vec::new(),
            witnesses: None,
            retired: Vec::new(),
        };
        let editor = |number: u8, stories: Option<&[&str]>, signer| {
            let stories = stories.map(|labels| labels.iter().map(|label| label.to_string()).collect());
            Member::editor(identity(number).public(), number.to_string(), stories, signer)
        };
        let mut roster = Roster::default();
        let asker = Member { key: ana.public(), name: "ana".into(), role: Role::Client };
        roster.insert(editor(5, Some(&["mine", "old  harbour"]), &operator));
        roster.insert(editor(6, None, &operator));
        roster.insert(editor(7, Some(&["mine"]), &operator));
        roster.insert(Member { role: Role::Editor { stories: None, signatures: Vec::new() }, ..editor(8, None, &ana) });
        let (story, reporter) = ("old harbour", ana.public());
        let masthead = Masthead::of(&roster, story.into(), asker, [0; 16]).unwrap();
        let mut names = Vec::from_iter(masthead.editors.iter().map(|card| card.name.as_str()));
        names.sort();
        assert_eq!((names, masthead.unsigned, &*masthead.name), (vec!["5", "6"], 1, "ana"));
        assert_eq!(roster.members().filter(|it| it.is_unsigned_editor()).count(), 1);
        assert_eq!(Masthead::of(&roster, story.into(), editor(6, None, &operator), [0; 16]), None);

        let signed = masthead.clone().sign(&directory);
        assert_eq!(signed.verify(&network, &reporter, story), Some(&masthead));
        assert_eq!(signed.verify(&network, &reporter, "mine"), None);
        assert_eq!(signed.verify(&network, &bureau.public(), story), None);
        assert_eq!(masthead.clone().sign(&bureau).verify(&network, &reporter, story), None);
        let of_another_story = editor(7, Some(&["mine"]), &operator).card("mine").unwrap();
        let widened = Card { has_every_story: true, ..of_another_story.clone() };
        for added in [editor(3, None, &directory).card(story).unwrap(), of_another_story, widened] {
            let forged = Masthead { editors: vec![added], ..masthead.clone() };
            assert_eq!(forged.sign(&directory).verify(&network, &reporter, story), None);
        }
    }
}
