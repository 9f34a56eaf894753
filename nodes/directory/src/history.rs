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
