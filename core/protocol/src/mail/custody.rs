//! Whether an item outlives the loss of any one machine, by what its bureaus list.
//!
//! A lock does not say whom it is for. So an editor who has fetched an item leaves a [key](Kind::Key) for her spare, and
//! then [one for herself](Held::own_key_label). Whoever sees that the item is safe leaves its
//! [release](Held::release_label), after which its sender may have no copy. Senders, desks and the operator judge alike.

use alibi_base::PublicKey;
use alibi_records::keyholders::Keepers;

use super::lock::HALF;
use super::{Held, Kind, Label, Shelf, short_hash};
use crate::upload::UploadId;

/// What a release holds. No real key is as short.
pub const RELEASE: &[u8] = b"released\n";
/// An own key's shelf says whose it is, and up to here that it is an own key. The rest is for its item's sender.
const PUBLIC: usize = 12;

/// Why the loss of one machine could lose an item. The worse is the greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortfall {
    /// Its bureau may have the only copy.
    NoCopy,
    OneKey,
    NoKey,
}

/// One parcel of an item, and all that its bureau lists under the item's id.
#[derive(Clone, Copy)]
pub struct Custody<'a> {
    pub parcel: Held,
    pub listed: &'a [Held],
}

impl Held {
    /// That of the key which an editor leaves for herself once she has the item. It takes the secret that she has
    /// [shared](alibi_base::Identity::shared_with) with its sender.
    pub fn own_key_label(&self, editor: &PublicKey, shared: &[u8; 32]) -> Label {
        let mut shelf = short_hash("alibi own key's secret 1", &(shared, self.file, editor));
        shelf[..HALF].copy_from_slice(&self.holders_half(editor)[..HALF]);
        let mark = self.own_mark(&shelf);
        shelf[HALF..PUBLIC].copy_from_slice(&mark[HALF..PUBLIC]);
        Label { kind: Kind::Key, id: self.label.id, shelf: Shelf(shelf) }
    }

    /// That of a key which holds only [`RELEASE`]. It names this parcel, so the bureau can be asked what became of that.
    pub fn release_label(&self) -> Label {
        Label { kind: Kind::Key, id: self.label.id, shelf: Shelf(self.file.0) }
    }

    /// The parcel whose release this is.
    pub fn releases(&self) -> Option<UploadId> {
        (self.label.kind == Kind::Key && self.size == RELEASE.len() as u64).then_some(UploadId(self.label.shelf.0))
    }

    fn is_own_key(&self, Label { kind, shelf, .. }: &Label) -> bool {
        *kind == Kind::Key && shelf.0[HALF..PUBLIC] == self.own_mark(&shelf.0)[HALF..PUBLIC]
    }

    fn own_mark(&self, shelf: &[u8; 16]) -> [u8; 16] {
        short_hash("alibi own key 1", &(self.file, &shelf[..HALF]))
    }
}

impl Custody<'_> {
    pub fn has(&self, label: Label) -> bool {
        self.labels().any(|it| *it == label)
    }

    /// Whether a key to it is there for this holder.
    pub fn opens_for(&self, holder: &PublicKey) -> bool {
        self.labels().any(|label| self.parcel.is_opened_by(label, holder))
    }

    /// Whether its sender may have dropped her copy.
    pub fn is_released(&self) -> bool {
        self.has(self.parcel.release_label())
    }

    /// Whether it was fetched only by desks of releases up to 0.9.0, which left nothing to judge by.
    pub fn is_untold(&self) -> bool {
        self.labels().any(|label| label.kind == Kind::Fetched) && self.own_keys().next().is_none()
    }

    /// Whether a key to any parcel of its item was handed to somebody besides these holders.
    pub fn is_handed_beyond(&self, holders: &[PublicKey]) -> bool {
        let parcels = || self.listed.iter().filter(|it| it.label.kind == Kind::Item);
        let is_known = |label: &Label| {
            parcels().any(|it| it.is_own_key(label) || holders.iter().any(|holder| it.is_opened_by(label, holder)))
        };
        self.labels().any(|label| label.kind == Kind::Key && !is_known(label))
    }

    /// It is safe if two keepers can open it, and one of them has it on her own disk.
    pub fn shortfall(&self, keepers: &Keepers) -> Option<Shortfall> {
        let has_it = |editor: &PublicKey| self.own_keys().any(|label| self.parcel.is_opened_by(label, editor));
        Shortfall::of(keepers, |holder| self.opens_for(holder), has_it)
    }

    fn labels(&self) -> impl Iterator<Item = &Label> {
        self.listed.iter().map(|held| &held.label)
    }

    fn own_keys(&self) -> impl Iterator<Item = &Label> {
        self.labels().filter(|label| self.parcel.is_own_key(label))
    }
}

impl Shortfall {
    pub fn of(
        keepers: &Keepers,
        opens: impl Fn(&PublicKey) -> bool,
        has_it: impl Fn(&PublicKey) -> bool,
    ) -> Option<Self> {
        match keepers.places(opens) {
            0 => Some(Self::NoKey),
            1 => Some(Self::OneKey),
            _ => (!keepers.editors.iter().any(|(key, _)| has_it(key))).then_some(Self::NoCopy),
        }
    }

    /// That of the item with these parcels, unless its sender still has it.
    pub fn of_released(parcels: &[Custody], keepers: &Keepers) -> Option<Self> {
        let is_released = parcels.iter().any(Custody::is_released);
        parcels.iter().filter(|_| is_released).map(|parcel| parcel.shortfall(keepers)).min()?
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;

    use super::*;
    use crate::mail::ItemId;

    #[test]
    fn an_item_is_safe_only_with_two_present_keys_and_a_present_editors_own() {
        let [ana, edna, spare, fay] = [1, 2, 3, 4].map(|number| Identity::from_seed([number; 32]));
        let label = Label { kind: Kind::Item, id: ItemId([1; 16]), shelf: Shelf([2; 16]) };
        let parcel = Held { label, file: UploadId([3; 16]), size: 900 };
        let own = parcel.own_key_label(&edna.public(), &edna.shared_with(&ana.public()));
        assert_eq!(own, parcel.own_key_label(&edna.public(), &ana.shared_with(&edna.public())));
        assert_ne!(own, parcel.own_key_label(&edna.public(), &spare.shared_with(&ana.public())));

        let given = [&spare, &fay].map(|holder| parcel.key_label(&edna, &holder.public()));
        let listed = [own, given[0], given[1], parcel.release_label()].map(|label| Held { label, ..parcel });
        let judge = |listed, editors: &[&Identity], spares: &[&Identity]| {
            let editors = editors.iter().map(|it| (it.public(), it.public().to_string())).collect();
            let keepers = Keepers { editors, spares: spares.iter().map(|it| it.public()).collect() };
            Shortfall::of_released(&[Custody { parcel, listed }], &keepers)
        };
        assert_eq!([judge(&listed, &[&edna], &[&spare]), judge(&listed, &[&edna, &fay], &[])], [None; 2]);
        assert_eq!(judge(&listed, &[&fay], &[&spare]), Some(Shortfall::NoCopy));
        assert_eq!(judge(&listed, &[&edna, &ana], &[]), Some(Shortfall::OneKey));
        assert_eq!(judge(&listed, &[&ana], &[]), Some(Shortfall::NoKey));
        assert_eq!(judge(&listed[..3], &[&edna], &[]), None);
    }
}
