//! Why she keeps her copy of an item that an editor has, and handing its key to the story's new editors meanwhile.
//!
//! An editor's own copy and key are on one machine. So the item is safe only once a second key opens it at the bureau.

use std::path::Path;

use alibi_base::PublicKey;
use alibi_client::Reporter;
use alibi_protocol::mail::custody::{Custody, RELEASE, Shortfall};
use alibi_protocol::mail::{Held, Label};
use alibi_protocol::service::{Reply, Request};
use alibi_records::keyholders::Keyholders;
use alibi_stream::Carrier;
use serde::{Deserialize, Serialize};

use super::Item;
use super::entry::cover_key;
use crate::transfer::Line;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Keeping {
    #[error(
        "your copy stays, since only one key opens it at the bureau. It goes once its editor has run `alibi desk spare`, \
         or a second editor can open it"
    )]
    OneKey,
    #[error("your copy stays until its bureau says that it still has the item, for two keys to open")]
    Unconfirmed,
    #[error("its bureau has since removed it on purpose, so your copy stays until you remove it")]
    Removed,
    #[error("your copy stays until a present editor of its story has fetched it, with a release after 0.9.0")]
    Unfetched,
}

/// How many of a story's present keys open a parcel.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Opens {
    /// The story has no editor.
    Nobody,
    /// It has editors, and the item must be sealed afresh for them.
    NoEditor,
    OneKey,
    /// Two keys open it, but nothing shows that a present editor has it.
    Unfetched,
    /// She may drop her copy.
    TwoKeys,
}

/// An item's parcel at a bureau, and her own copy of it.
pub struct Stored<'a> {
    pub item: &'a Item,
    pub parcel: Held,
    pub folder: &'a Path,
    pub reporter: &'a Reporter,
}

impl Stored<'_> {
    /// Hands its key to each holder who lacks it. `listed` is what the bureau has of the item.
    pub async fn hand_over(&self, line: &Line, holders: &Keyholders, listed: &[Held]) -> Opens {
        let (Self { item, parcel, folder, reporter }, custody) = (self, Custody { parcel: self.parcel, listed });
        let put = async |Label { shelf, .. }, key| {
            let request = Request::HandOver { item: item.tag, story: parcel.label.shelf, shelf, key };
            matches!(line.call(request).await, Ok(Reply::Done))
        };
        let (mut opening, mut lacking) = (item.sealed_to.clone(), Vec::new());
        for holder in holders.keys().into_iter().filter(|key| !item.sealed_to.contains(key)) {
            let label = parcel.key_label(&reporter.identity, &holder);
            if custody.has(label) { opening.push(holder) } else { lacking.push((holder, label)) }
        }
        let key = lacking.first().and_then(|_| cover_key(folder, item, reporter));
        for (holder, label) in lacking {
            let has_key = match key.and_then(|key| key.seal_to(holder).ok()) {
                Some(key) => put(label, key).await,
                // She cannot give it herself if a release before 0.9.0 sealed it, so she takes an editor's word.
                None => custody.opens_for(&holder),
            };
            opening.extend(has_key.then_some(holder));
        }
        let opens = |key: &PublicKey| opening.contains(key);
        let has_it =
            |editor: &PublicKey| custody.has(parcel.own_key_label(editor, &reporter.identity.shared_with(editor)));
        match Shortfall::of(&holders.keepers(), opens, has_it) {
            _ if holders.editors.is_empty() => Opens::Nobody,
            _ if !holders.editors.iter().any(|card| opens(&card.key)) => Opens::NoEditor,
            Some(Shortfall::NoKey | Shortfall::OneKey) => Opens::OneKey,
            Some(Shortfall::NoCopy) => Opens::Unfetched,
            // From then on `status` watches over it.
            None if custody.is_released() || put(parcel.release_label(), RELEASE.into()).await => Opens::TwoKeys,
            None => Opens::Unfetched,
        }
    }
}
