//! Every snapshot ever published, in three append-only files, so that memory does not grow with them.

use std::collections::BTreeSet;
use std::io;

use alibi_base::{PublicKey, codec};
use alibi_records::snapshot::{Anchors, Delta, SignedHead};
use alibi_replica::Files;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// One [`Row`] for each snapshot, padded to [`ROW_BYTES`].
const ROWS: &str = "heads-1";
const DELTAS: &str = "deltas-1";
/// The whole list of anchors, each time that it changed.
const ANCHORS: &str = "anchors-1";
const ROW_BYTES: usize = 256;

#[derive(Clone)]
pub struct History(pub Files);

#[derive(Serialize, Deserialize)]
struct Row {
    head: SignedHead,
    delta: Span,
    anchors: Span,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Span {
    offset: u64,
    len: usize,
}

impl History {
    /// Adds the next snapshot, whose anchors these are.
    pub fn append(&self, delta: &Delta, anchors: &Anchors) -> io::Result<()> {
        let previous = self.rows().checked_sub(1).map(|last| self.row(last)).transpose()?;
        let anchors = match previous {
            Some(row) if row.head.head.anchors_root == anchors.root() => row.anchors,
            _ => self.write(ANCHORS, anchors),
        };
        let mut row = codec::encode(&Row { head: delta.head, delta: self.write(DELTAS, delta), anchors });
        row.resize(ROW_BYTES, 0);
        self.0.append(ROWS, &row);
        Ok(())
    }

    pub fn snapshot(&self, number: u64) -> io::Result<Option<(SignedHead, Anchors)>> {
        let row = self.rows_from(number)?.next().transpose()?.filter(|row| row.head.head.number == number);
        row.map(|row| Ok((row.head, self.read(ANCHORS, row.anchors)?))).transpose()
    }

    /// Those from this number on.
    pub fn deltas(&self, first: u64) -> io::Result<impl Iterator<Item = io::Result<Delta>>> {
        Ok(self.rows_from(first)?.map(|row| self.read(DELTAS, row?.delta)))
    }

    /// Every key that a snapshot has listed as an anchor.
    pub fn anchors_ever(&self) -> io::Result<BTreeSet<PublicKey>> {
        let (mut keys, mut offset) = (BTreeSet::new(), 0);
        while let Some(row) = self.rows_after(move |row| row.anchors.offset < offset)?.next().transpose()? {
            keys.extend(self.read::<Anchors>(ANCHORS, row.anchors)?.entries().map(|entry| entry.key));
            offset = row.anchors.offset + 1;
        }
        Ok(keys)
    }

    /// Numbers rise, but leap at each restore.
    fn rows_from(&self, number: u64) -> io::Result<impl Iterator<Item = io::Result<Row>>> {
        self.rows_after(move |row| row.head.head.number < number)
    }

    fn rows_after(&self, is_early: impl Fn(&Row) -> bool) -> io::Result<impl Iterator<Item = io::Result<Row>>> {
        let (mut low, mut high) = (0, self.rows());
        while low < high {
            let middle = low.midpoint(high);
            if is_early(&self.row(middle)?) { low = middle + 1 } else { high = middle }
        }
        Ok((low..self.rows()).map(|place| self.row(place)))
    }

    fn rows(&self) -> u64 {
        self.0.len(ROWS) / ROW_BYTES as u64
    }

    fn row(&self, place: u64) -> io::Result<Row> {
        self.read(ROWS, Span { offset: place * ROW_BYTES as u64, len: ROW_BYTES })
    }

    fn write(&self, file: &str, value: &impl Serialize) -> Span {
        let bytes = codec::encode(value);
        Span { offset: self.0.append(file, &bytes), len: bytes.len() }
    }

    fn read<T: DeserializeOwned>(&self, file: &str, span: Span) -> io::Result<T> {
        let bytes = self.0.read(file, span.offset, span.len)?;
        codec::decode_prefix(&bytes).map(|(value, _)| value).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use alibi_base::Identity;
    use alibi_records::registration::{Descriptor, Endorsement};
    use alibi_records::snapshot::CircuitKey;

    use super::*;
    use crate::listing::{Application, Listing};
    use crate::{Event, View};

    /// The bytes that are kept of so many snapshots, if so many relays at one address restart before each.
    fn growth(snapshots: u16, relays: u8) -> usize {
        let (mut listing, mut view, signer) = (Listing::default(), View::default(), Identity::from_seed([0; 32]));
        let endorsed = |key| (key, Endorsement::new(&signer, &key));
        let relays = Vec::from_iter((0..relays).map(|number| endorsed(PublicKey([number; 32]))));
        let mut bytes = 0;
        for run in 0..snapshots {
            let (circuit_key, claimed) = (CircuitKey([run as u8; 32]), "48.86,2.35".parse().unwrap());
            for &(key, endorsement) in &relays {
                let descriptor = Descriptor { port: 7500, ipv6: None, circuit_key, claimed, capacity: 1, endorsement };
                let (ip, ticket_position) = ([192, 0, 2, 1].into(), listing.position());
                listing.register(Application { key, ip, descriptor, ticket_position }, &view.roster);
            }
            if let Some(delta) = listing.next_snapshot(&view, view.number() + 1, &signer) {
                bytes += ROW_BYTES + codec::encode(&delta).len();
                view.apply(&Event::Snapshot(Arc::new(delta)));
            }
        }
        bytes
    }

    /// Ten minutes of each. With 6,000 relays and 5% churn an hour, one comes or goes every six seconds.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_one_address_adds_no_more_history_than_a_whole_networks_churn() {
        let [ordinary, one, most] = [growth(100, 1), growth(600, 1), growth(600, 64)];
        assert!(most <= ordinary, "a known issue: {most} bytes, or {one} with one relay, against {ordinary}");
    }
}
