//! A parcel's cover: all that its sender signs.

use std::io::{self, Write};

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use alibi_protocol::mail::{ItemId, Kind, Label, Shelf};
use alibi_records::Network;
use alibi_records::item::{Listed, Statement};
use alibi_records::masthead::{Card, Masthead, SignedMasthead};
use alibi_records::receipts::check_story;
use alibi_records::succession::Succession;
use serde::{Deserialize, Serialize};

use crate::{MAX_FILES_BYTES, MAX_MESSAGE_BYTES, MESSAGE, Unopened, keys, names};

pub(crate) const PURPOSE: &str = "alibi parcel 2";
/// That of releases up to 0.8.0. Their covers lack the first byte and the last, which say that there is no origin and no succession.
const RELEASED_PURPOSE: &str = "alibi parcel 1";
/// Ends every parcel. The last byte is the format's version.
pub(crate) const MARK: &[u8; 12] = b"alibiparcel\x01";

/// What a parcel holds, whoever it is for. It has the body's key, and so no `Debug`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub statement: Statement,
    /// The message, and then the files in the body's order.
    pub listed: Vec<Listed>,
    pub message: String,
    /// By the sender's clock, in milliseconds since 1970.
    pub written_ms: u64,
    pub(crate) body_key: [u8; 32],
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub contents: Contents,
    /// They are signed, so none of them can pass the parcel off as written to somebody else.
    pub recipients: Vec<PublicKey>,
    pub heading: Heading,
    /// They lead to the key that signed the heading's cards, for a reader whose `network.toml` is older.
    pub successions: Vec<Succession>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Heading {
    /// The sender's own cover, from which she makes the others.
    Unaddressed,
    Item(ItemHeading),
    Reply(ReplyHeading),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemHeading {
    /// It names the sender, even once she has left the roster.
    pub masthead: SignedMasthead,
    /// Where replies go.
    pub mailbox: Shelf,
    /// Where an editor says that she has the item.
    pub fetched: Shelf,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyHeading {
    pub item: ItemId,
    pub editor: Card,
}

impl ReplyHeading {
    /// Stands for the item if the editor writes first. No hash gives it.
    pub const NO_ITEM: ItemId = ItemId([0; 16]);

    pub fn answers(&self) -> Option<ItemId> {
        Some(self.item).filter(|item| *item != Self::NO_ITEM)
    }
}

impl Contents {
    pub fn id(&self) -> ItemId {
        ItemId::new(&self.statement.sender, self.statement.item)
    }

    pub fn files(&self) -> &[Listed] {
        self.listed.get(1..).unwrap_or_default()
    }

    pub fn files_bytes(&self) -> u64 {
        self.files().iter().fold(0, |sum, file| sum.saturating_add(file.size))
    }

    pub(crate) fn list_message(message: &str) -> Listed {
        Listed { path: MESSAGE.into(), size: message.len() as u64, sha256: Hash::of_parts(&[message.as_bytes()]) }
    }

    pub(crate) fn folders(&self) -> Option<Vec<&str>> {
        names::folders_for(self.files().iter().map(|file| file.path.as_str()))
    }

    fn is_well_formed(&self) -> bool {
        self.statement.lists(&self.listed)
            && check_story(&self.statement.story).is_ok()
            && self.message.len() <= MAX_MESSAGE_BYTES
            && self.listed.first() == Some(&Self::list_message(&self.message))
            && self.files_bytes() <= MAX_FILES_BYTES
            && self.folders().is_some()
    }
}

impl Cover {
    /// The bytes that follow the body. By themselves they are a parcel whose files cannot be unpacked.
    pub fn seal(&self, sender: &Identity) -> io::Result<Vec<u8>> {
        self.seal_also_to(&[], sender)
    }

    /// The same, for these keys too, which can hand it over.
    pub fn seal_also_to(&self, others: &[PublicKey], sender: &Identity) -> io::Result<Vec<u8>> {
        let text = codec::encode(self);
        seal_text(&text, sender.sign(PURPOSE, &text), &[&self.recipients, others].concat())
    }

    /// Takes what was inside the seal.
    pub(crate) fn check(opened: &[u8]) -> Result<Self, Unopened> {
        let (signature, text) = opened.split_first_chunk().ok_or(Unopened::Malformed)?;
        let forms = [(PURPOSE, codec::decode(text)), (RELEASED_PURPOSE, codec::decode(&[&[0], text, &[0]].concat()))];
        let mut readings = forms.into_iter().filter_map(|(purpose, cover)| Some((purpose, cover.ok()?))).peekable();
        readings.peek().ok_or(Unopened::Malformed)?;
        let is_signed = |(purpose, Self { contents: Contents { statement, .. }, .. }): &(&str, Self)| {
            statement.sender.verifies(purpose, text, &Signature(*signature)) && statement.is_signed()
        };
        let (_, cover) = readings.find(is_signed).ok_or(Unopened::Forged)?;
        if cover.contents.is_well_formed() { Ok(cover) } else { Err(Unopened::Malformed) }
    }

    /// If it is the item that this label names, by a reporter of this network.
    pub fn as_item(&self, label: &Label, network: &Network) -> Result<(&ItemHeading, &Masthead), Unopened> {
        let Statement { sender, story, .. } = &self.contents.statement;
        let Heading::Item(heading) = &self.heading else { return Err(Unopened::Forged) };
        let own_label = Label { kind: Kind::Item, id: self.contents.id(), shelf: Shelf::of_story(story) };
        let masthead = heading.masthead.verify(&network.with_history(&self.successions), sender, story);
        let masthead = masthead.filter(|it| it.keys() == self.recipients && own_label == *label);
        Ok((heading, masthead.ok_or(Unopened::Forged)?))
    }

    /// If it is the reply of this id, by one whom this network's operator made an editor of its story.
    pub fn as_reply(&self, id: ItemId, network: &Network) -> Result<&ReplyHeading, Unopened> {
        let Statement { sender, story, .. } = &self.contents.statement;
        let Heading::Reply(heading) = &self.heading else { return Err(Unopened::Forged) };
        let holds = heading.editor.key == *sender
            && heading.editor.is_for(story, &network.with_history(&self.successions))
            && self.contents.id() == id;
        holds.then_some(heading).ok_or(Unopened::Forged)
    }
}

pub(crate) fn seal_text(text: &[u8], signature: Signature, recipients: &[PublicKey]) -> io::Result<Vec<u8>> {
    let mut sealing = keys::sealing(recipients, Vec::new())?;
    sealing.write_all(&signature.0)?;
    sealing.write_all(text)?;
    let mut sealed = sealing.finish()?;
    // Without the hash, a damaged cover could pass for one that is sealed to somebody else.
    let (length, hash) = (sealed.len() as u32, Hash::of_parts(&[&sealed]));
    sealed.extend(length.to_be_bytes().into_iter().chain(hash.0));
    sealed.extend(MARK);
    Ok(sealed)
}
