//! The signs by which a story's editors learn that one of them has answered an item.
//!
//! A sign is a parcel beside the item, whose label says who left it. It holds only her signature of that label.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::{Hash, PublicKey, Signature};
use alibi_directory::desk::GetKeyholders;
use alibi_log::Shards;
use alibi_protocol::mail::{Ask, Held, Kind, Label, Shelf};
use anyhow::Context;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::bureau::Bureau;
use crate::desk::DIRECTORY_TIME;
use crate::marks::ANOTHER;
use crate::{Desk, Holdings, Item};

const PURPOSE: &str = "alibi answered 2";
const SIGNS_AT_ONCE: usize = 16;
const SIGNING_TIME: Duration = Duration::from_secs(3);

impl Desk {
    /// No reply fails for want of its sign. The next fetch leaves those that are lacking.
    pub(crate) async fn leave_signs(&self, items: Vec<&Item>, bureau: &Bureau) {
        let sign = async |item: &Item| {
            let label = Label::answered(item.id, &self.identity.public());
            let signature = self.identity.sign(PURPOSE, label.to_string().as_bytes());
            bureau.put_key(Shelf::of_story(&item.story), label, signature.0.into()).await.ok();
        };
        let all = stream::iter(Vec::from_iter(items.into_iter().map(sign))).for_each_concurrent(SIGNS_AT_ONCE, |it| it);
        timeout(SIGNING_TIME, all).await.ok();
    }

    /// Notes those of these signs that are new, and that another editor of the item's story has left.
    pub(crate) async fn learn_signs(&self, holdings: &Holdings, shards: &Shards) -> anyhow::Result<()> {
        let (known, own, mut editors) = (self.marks()?.signs, self.identity.public(), BTreeMap::new());
        for (bureau, sign @ Held { label, file, size }) in holdings.of_kind(Kind::Answered) {
            let is_known = known.get(&label.id).is_some_and(|shelves| shelves.contains(&label.shelf));
            if is_known || *label == Label::answered(label.id, &own) {
                continue;
            }
            let Some(story) = self.record(label.id).map(|record| record.item.story) else { continue };
            // Release 0.9.0 left empty ones.
            let bytes = if *size == 0 { Vec::new() } else { bureau.read(Ask::Read { file: *file, offset: 0 }).await? };
            if !sign.is_from_editor_of(&story, Hash::of_parts(&[&bytes])) {
                continue;
            }
            if !editors.contains_key(&story) {
                let told = shards.directory.call_any(&GetKeyholders(story.clone()), DIRECTORY_TIME).await;
                let holders = told.context("cannot read the directory")?;
                editors.insert(story.clone(), holders.map(|it| it.editors).unwrap_or_default());
            }
            let signer = editors[&story].iter().find(|card| *label == Label::answered(label.id, &card.key));
            let is_by = |key: &PublicKey| {
                bytes[..].try_into().is_ok_and(|it| key.verifies(PURPOSE, label.to_string().as_bytes(), &Signature(it)))
            };
            let name = signer.map_or("a former editor", |card| if is_by(&card.key) { &card.name } else { ANOTHER });
            self.note_sign(*label, name)?;
        }
        Ok(())
    }
}
