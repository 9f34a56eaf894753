//! Every snapshot ever published, in three append-only files, so that memory does not grow with them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use alibi_base::{PublicKey, codec};
use alibi_records::anchor_file::{self, Last, Stretch};
use alibi_records::snapshot::{Anchors, Delta, SignedHead};
use alibi_replica::Files;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// One [`Row`] for each snapshot, padded to [`ROW_BYTES`].
const ROWS: &str = "heads-1";
const DELTAS: &str = "deltas-1";
/// An [`anchor_file`].
const ANCHORS: &str = "anchors-1";
const ROW_BYTES: usize = 256;

#[derive(Clone)]
pub struct History {
    files: Files,
    /// The newest snapshot's anchors.
    newest: Option<Last>,
}

#[derive(Serialize, Deserialize)]
struct Row {
    head: SignedHead,
    delta: Span,
    anchors: Stretch,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Span {
    offset: u64,
    len: usize,
}

impl History {
    /// `anchors` are the newest snapshot's.
    pub fn open(files: Files, anchors: Arc<Anchors>) -> io::Result<Self> {
        let history = Self { files, newest: None };
        let last = history.rows().checked_sub(1).map(|last| history.row(last)).transpose()?;
        Ok(Self { newest: last.map(|row| Last { stretch: row.anchors, anchors }), ..history })
    }

    /// Adds the next snapshot, whose anchors these are. It must not read the disk: all that a replica does waits for it.
    pub fn append(&mut self, delta: &Delta, anchors: &Arc<Anchors>, in_whole: bool) {
        let newest = match self.newest.take() {
            Some(same) if same.anchors.root() == anchors.root() => same,
            last => {
                Last::write(last.as_ref().filter(|_| !in_whole), anchors, |bytes| self.files.append(ANCHORS, bytes))
            }
        };
        let anchors = self.newest.insert(newest).stretch;
        let mut row = codec::encode(&Row { head: delta.head, delta: self.write(DELTAS, delta), anchors });
        row.resize(ROW_BYTES, 0);
        self.files.append(ROWS, &row);
    }

    pub fn head(&self, number: u64) -> io::Result<Option<SignedHead>> {
        Ok(self.row_of(number)?.map(|row| row.head))
    }

    pub fn snapshot(&self, number: u64) -> io::Result<Option<(SignedHead, Anchors)>> {
        let Some(row) = self.row_of(number)? else { return Ok(None) };
        Ok(Some((row.head, anchor_file::read(&self.stretch(&row)?).map_err(io::Error::other)?)))
    }

    /// Those from this number on.
    pub fn deltas(&self, first: u64) -> io::Result<impl Iterator<Item = io::Result<Delta>>> {
        Ok(self.rows_from(first)?.map(|row| self.read(DELTAS, row?.delta)))
    }

    /// Every key that a snapshot has listed as an anchor.
    pub fn anchors_ever(&self) -> io::Result<BTreeSet<PublicKey>> {
        let (mut keys, mut end) = (BTreeSet::new(), self.rows());
        // A row's stretch holds those of the earlier rows that start where it does.
        while let Some(last) = end.checked_sub(1).map(|place| self.row(place)).transpose()? {
            keys.extend(anchor_file::keys_in(&self.stretch(&last)?).map_err(io::Error::other)?);
            end = self.count_early(|row| row.anchors.offset < last.anchors.offset)?;
        }
        Ok(keys)
    }

    fn stretch(&self, row: &Row) -> io::Result<Vec<u8>> {
        self.files.read(ANCHORS, row.anchors.offset, row.anchors.len)
    }

    fn row_of(&self, number: u64) -> io::Result<Option<Row>> {
        Ok(self.rows_from(number)?.next().transpose()?.filter(|row| row.head.head.number == number))
    }

    /// Numbers rise, but leap at each restore.
    fn rows_from(&self, number: u64) -> io::Result<impl Iterator<Item = io::Result<Row>>> {
        Ok((self.count_early(|row| row.head.head.number < number)?..self.rows()).map(|place| self.row(place)))
    }

    fn count_early(&self, is_early: impl Fn(&Row) -> bool) -> io::Result<u64> {
        let (mut low, mut high) = (0, self.rows());
        while low < high {
            let middle = low.midpoint(high);
            if is_early(&self.row(middle)?) { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }

    fn rows(&self) -> u64 {
        self.files.len(ROWS) / ROW_BYTES as u64
    }

    fn row(&self, place: u64) -> io::Result<Row> {
        self.read(ROWS, Span { offset: place * ROW_BYTES as u64, len: ROW_BYTES })
    }

    fn write(&self, file: &str, value: &impl Serialize) -> Span {
        let bytes = codec::encode(value);
        Span { offset: self.files.append(file, &bytes), len: bytes.len() }
    }

    fn read<T: DeserializeOwned>(&self, file: &str, span: Span) -> io::Result<T> {
        let bytes = self.files.read(file, span.offset, span.len)?;
        codec::decode_prefix(&bytes).map(|(value, _)| value).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use alibi_base::Identity;
    use alibi_records::registration::{Descriptor, Endorsement};
    use alibi_records::snapshot::{CircuitKey, Entry, Kind};

    use super::*;
    use crate::listing::{Application, Listing};
    use crate::node::allowance::{Allowances, Change};
    use crate::state::Command;
    use crate::state::tests::{Lone, until};
    use crate::{Event, Fault, Finding, View};

    /// The bytes that are kept of each of two hours, if the relays at one address restart every so many seconds. Each
    /// may be `dropped` as silent in between, which is a snapshot too.
    fn growth(relays: u8, every_s: usize, is_limited: bool, dropped: bool) -> [usize; 2] {
        let (mut listing, mut view, signer) = (Listing::default(), View::default(), Identity::from_seed([0; 32]));
        let endorsed = |key| (key, Endorsement::new(&signer, &key));
        let relays = Vec::from_iter((0..relays).map(|number| endorsed(PublicKey([number; 32]))));
        let (mut allowances, start, mut bytes) = (Allowances::default(), Instant::now(), [0; 2]);
        let mut publish = |listing: &Listing, second| {
            let Some(delta) = listing.next_snapshot(&view, view.number() + 1, &signer) else { return };
            bytes[usize::from(second >= 3600)] += ROW_BYTES + codec::encode(&delta).len();
            view.apply(&Event::Snapshot(Arc::new(delta)));
        };
        for (run, second) in (0..7200).step_by(every_s).enumerate() {
            let (circuit_key, claimed) = (CircuitKey([run as u8; 32]), "48.86,2.35".parse().unwrap());
            let (ip, now, before) = ([192, 0, 2, 1].into(), start + Duration::from_secs(second), listing.position());
            let mut listed = Vec::new();
            for &(key, endorsement) in
                relays.iter().filter(|it| !is_limited || allowances.spend(ip, it.0, Change::Restart, now))
            {
                let descriptor = Descriptor { port: 7500, ipv6: None, circuit_key, claimed, capacity: 1, endorsement };
                listing.register(Application { key, ip, descriptor, ticket_position: before }, &Default::default());
                listed.push(Finding { key, circuit_key, fault: Fault::Silent });
            }
            if !listed.is_empty() {
                publish(&listing, second);
                listed.into_iter().filter(|_| dropped).for_each(|finding| listing.note(finding));
                publish(&listing, second);
            }
        }
        bytes
    }

    /// With 6,000 relays and 5% churn an hour, one comes or goes every six seconds.
    #[test]
    fn one_address_adds_no_more_history_than_a_whole_networks_churn() {
        let [ordinary, _] = growth(1, 6, false, false);
        for (relays, dropped) in [(1, false), (1, true), (64, false), (64, true)] {
            let [first, later] = growth(relays, 1, true, dropped);
            println!("{relays} relays: {first} bytes in the first hour and {later} in the next, against {ordinary}");
            assert!(first <= ordinary && later <= ordinary / 4);
        }
    }

    #[test]
    fn every_snapshots_anchors_are_found_again_however_they_were_written() {
        let ((state, _folder), signer) = (crate::state::tests::blank(), Identity::from_seed([0; 32]));
        let landmark = |number: u8| {
            let (key, address) = (PublicKey([number; 32]), ([192, 0, 2, number], 7500).into());
            let surveyed = alibi_proof::Disc::new("48.9,2.4".parse().unwrap(), 1000);
            let kind = Kind::Landmark { surveyed, steady: true, root: None };
            Entry { key, address, circuit_key: CircuitKey([0; 32]), operator: key, capacity: 1, kind }
        };
        // Every second snapshot changes one anchor, which is listed only until the next change.
        let list = |number: u8| Arc::new(Anchors::from(Vec::from_iter((0..8).chain([8 + number / 2]).map(landmark))));
        for number in 1..=80 {
            let delta = Listing::default().next_snapshot(&View::default(), u64::from(number) + 1, &signer).unwrap();
            History::open(state.files.clone(), list(number - 1)).unwrap().append(&delta, &list(number), number < 10);
        }
        let root = |number: u8| state.history.snapshot(u64::from(number) + 1).unwrap().unwrap().1.root();
        assert!((1..=80).all(|number| root(number) == list(number).root()));
        assert!(state.history.anchors_ever().unwrap().into_iter().eq((0..=48).map(|it| landmark(it).key)));
        assert!(state.files.len(ANCHORS) < 16 * codec::encode(&list(0)).len() as u64);
    }

    /// A read that hung would hold the state's lock, and so stop every thread of the replica.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_snapshot_is_published_without_reading_the_disk() {
        let Lone { replica, identity, folder, witness: _witness, .. } = Lone::start().await;
        let publish = async |number| {
            let delta = replica.local(|state| state.listing.next_snapshot(&state.view, number, &identity)).unwrap();
            replica.propose(&Command::Publish(delta.unwrap().into())).await.unwrap();
            assert_eq!(replica.local(|state| state.view.number()), Ok(number));
        };
        publish(10).await;
        until(|| replica.status().saved == replica.status().applied).await;
        std::fs::remove_file(folder.path().join("files").join(ROWS)).unwrap();
        publish(20).await;
        replica.stop().await;
    }
}
