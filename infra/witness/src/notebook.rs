//! A witness's [notes](crate::notes), in one file that only grows. Memory has only a hash of each, and where it lies.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::system::AtOffset;
use alibi_base::{Peer, PublicKey, checksummed, codec, files};
use alibi_records::witness::WitnessSet;
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::notes::{Add, Batch, Cursor, Page, Recall, Topic, Wanted};
use crate::store;

const FORMAT: u32 = 1;
pub(crate) const NOTES: &str = "notes";
/// Beside the notes: a length to which they have been synced. So a file that is cut short or gone does not pass for torn.
pub(crate) const LENGTH: &str = "notes-length";
/// A record's length and its checksum.
const RECORD_HEAD_BYTES: u64 = 8;
const REREAD_EVERY: Duration = Duration::from_secs(1);
/// A page ends with the record that takes it past this many bytes.
const PAGE_BYTES: u64 = 1 << 20;
const PAGE_TIME: Duration = Duration::from_secs(20);

pub(crate) struct Notebook {
    path: PathBuf,
    process: u64,
    /// Its key is random, so nobody can choose two notes of one hash.
    hasher: RandomState,
    /// Of what is synced.
    index: Mutex<Index>,
    /// Whoever has the `pen` writes all of these, so that they share a sync.
    waiting: Mutex<Vec<Arc<[Batch]>>>,
    pen: Mutex<()>,
    /// Strangers may ask, so all questions together use one thread.
    asking: Arc<Semaphore>,
    copied: Mutex<BTreeMap<PublicKey, Cursor>>,
    damage: Mutex<Option<String>>,
}

#[derive(Default)]
struct Index {
    hashes: HashSet<u64>,
    /// Where each record starts, under its topic and under `None`.
    records: HashMap<Option<Topic>, Vec<u64>>,
    end: u64,
}

impl Notebook {
    /// Reads the whole file, and fails if it is damaged or gone.
    pub fn open(data: &Path) -> io::Result<Arc<Self>> {
        let synced = store::read(&data.join(LENGTH))?.unwrap_or(0);
        let (path, header) = (data.join(NOTES), checksummed::header(FORMAT));
        if synced == 0 {
            files::write_if_missing(&path, &header)?;
        }
        let book = Self {
            path,
            process: rand::random(),
            hasher: RandomState::new(),
            index: Index { end: header.len() as u64, ..Index::default() }.into(),
            waiting: Mutex::default(),
            pen: Mutex::default(),
            asking: Semaphore::new(1).into(),
            copied: Mutex::default(),
            damage: Mutex::default(),
        };
        let (mut file, mut start, mut unsynced) = (book.reader()?, Vec::new(), Vec::new());
        file.by_ref().take(header.len() as u64).read_to_end(&mut start).map_err(|why| book.blame(why))?;
        if start != header {
            return Err(book.blame(ErrorKind::InvalidData.into()));
        }
        while book.end() < synced {
            let (batch, bytes) = take(&mut file).map_err(|why| book.blame(why))?;
            book.index(&batch, bytes);
        }
        loop {
            match take(&mut file) {
                Ok((batch, _)) => unsynced.push(batch),
                Err(torn) if torn.kind() == ErrorKind::InvalidData => break,
                Err(why) => return Err(book.blame(why)),
            }
        }
        // A sync that failed may have left them in the cache alone.
        book.append(&Vec::from_iter(&unsynced))?;
        Ok(Arc::new(book))
    }

    /// Keeps its length on record, and finds damage before a replacement needs the file.
    pub async fn keep_rereading(self: Arc<Self>) {
        let (mut from, mut recorded) = (Cursor::default(), 0);
        loop {
            alibi_rpc::next_beat(REREAD_EVERY).await;
            let (book, end) = (self.clone(), self.end());
            let reread = move || {
                if end != recorded {
                    book.record_length(end)?;
                }
                let is_in_doubt = book.damage.lock().is_some();
                if is_in_doubt { book.read_whole() } else { book.read(None, from) }
            };
            match spawn_blocking(reread).await.map_err(io::Error::from).flatten() {
                Ok(page) => (from, recorded) = (if page.is_last { Cursor::default() } else { page.next }, end),
                Err(error) => tracing::error!(%error, "cannot check its notes"),
            }
        }
    }

    /// A read that failed once may work the next time. Returns the last page.
    fn read_whole(&self) -> io::Result<Page> {
        let mut page = self.read(None, Cursor::default())?;
        while !page.is_last {
            page = self.read(None, page.next)?;
        }
        tracing::warn!("its notes are whole after all");
        *self.damage.lock() = None;
        Ok(page)
    }

    fn record_length(&self, end: u64) -> io::Result<()> {
        store::write(&self.path.with_file_name(LENGTH), &end)
    }

    /// Fails while the file cannot be read whole. The witness then answers nobody, so that it is replaced, and not copied from.
    pub fn check(&self) -> io::Result<()> {
        self.damage.lock().clone().map_or(Ok(()), |why| Err(io::Error::other(why)))
    }

    /// Returns once they are on disk.
    pub async fn add(self: Arc<Self>, batches: Vec<Batch>) -> io::Result<()> {
        let own = Arc::<[Batch]>::from(batches);
        self.waiting.lock().push(own.clone());
        let add = move || {
            let _pen = self.pen.lock();
            // Another may have taken its own, and failed.
            let all = std::mem::take(&mut *self.waiting.lock());
            self.append(&Vec::from_iter(all.iter().chain([&own]).flat_map(|batches| batches.iter())))
        };
        spawn_blocking(add).await?
    }

    /// A write that fails is overwritten by the next.
    fn append(&self, batches: &[&Batch]) -> io::Result<()> {
        let (mut taken, mut bytes, mut written) = (HashSet::new(), Vec::new(), Vec::new());
        for &&Batch { topic, ref notes } in batches {
            let index = self.index.lock();
            let is_new = |note: &&Vec<u8>| {
                let hash = self.hasher.hash_one((topic, note));
                !index.hashes.contains(&hash) && taken.insert(hash)
            };
            let (new, start) = (Batch { topic, notes: notes.iter().filter(is_new).cloned().collect() }, bytes.len());
            if !new.notes.is_empty() {
                checksummed::put(&mut bytes, &new);
                written.push((new, (bytes.len() - start) as u64));
            }
        }
        if !bytes.is_empty() {
            let file = File::options().write(true).open(&self.path).map_err(|why| self.blame(why))?;
            file.write_all_at(&bytes, self.end()).and_then(|()| file.sync_data())?;
        }
        written.iter().for_each(|(batch, bytes)| self.index(batch, *bytes));
        Ok(())
    }

    fn index(&self, Batch { topic, notes }: &Batch, bytes: u64) {
        let Index { hashes, records, end } = &mut *self.index.lock();
        hashes.extend(notes.iter().map(|note| self.hasher.hash_one((topic, note))));
        [None, Some(*topic)].into_iter().for_each(|key| records.entry(key).or_default().push(*end));
        *end += bytes;
    }

    fn end(&self) -> u64 {
        self.index.lock().end
    }

    pub async fn page(self: Arc<Self>, topic: Option<Topic>, from: Cursor) -> io::Result<Page> {
        if let Err(next) = self.first_from(topic, from) {
            return Ok(Page { batches: Vec::new(), next, is_last: true });
        }
        let turn = if topic.is_some() { self.asking.clone().acquire_owned().await.ok() } else { None };
        spawn_blocking(move || (self.read(topic, from), turn).0).await?
    }

    /// Where the topic's next record starts, or else the end of all.
    fn first_from(&self, topic: Option<Topic>, from: Cursor) -> Result<u64, Cursor> {
        let (index, from) = (self.index.lock(), if from.process == self.process { from.offset } else { 0 });
        let first = index.records.get(&topic).and_then(|all| all.get(all.partition_point(|start| *start < from)));
        first.copied().ok_or(Cursor { process: self.process, offset: index.end })
    }

    fn read(&self, topic: Option<Topic>, mut next: Cursor) -> io::Result<Page> {
        // Beyond this end, the reader's buffer may hold what a write has changed since.
        let (end, mut file) = (self.end(), self.reader()?);
        let (mut place, mut size, mut batches) = (0, 0, Vec::new());
        next = Cursor { process: self.process, offset: if next.process == self.process { next.offset } else { 0 } };
        loop {
            let start = match self.first_from(topic, next) {
                Ok(start) if start < end && size < PAGE_BYTES => start,
                Ok(start) => return Ok(Page { batches, next, is_last: start >= end }),
                Err(next) => return Ok(Page { batches, next, is_last: true }),
            };
            let taken = file.seek_relative((start - place) as i64).and_then(|()| take(&mut file));
            let (batch, bytes) = taken.map_err(|why| self.blame(why))?;
            batches.push(batch);
            (place, size) = (start + bytes, size + bytes);
            next = Cursor { process: self.process, offset: place };
        }
    }

    /// Adds all that another witness has, for this member of `set`.
    pub async fn copy(self: &Arc<Self>, node: &Node, set: &WitnessSet, other: Peer) -> io::Result<()> {
        loop {
            let from = self.copied.lock().get(&other.key).copied().unwrap_or_default();
            let recall = Recall { wanted: Wanted::All(set.clone()), from };
            let (_, page) = node.call(other, &recall, PAGE_TIME).await.map_err(io::Error::other)?;
            if !page.batches.is_empty() {
                self.clone().add(page.batches).await?;
            }
            self.copied.lock().insert(other.key, page.next);
            if page.is_last {
                return Ok(());
            }
        }
    }

    fn reader(&self) -> io::Result<BufReader<File>> {
        File::open(&self.path).map(BufReader::new).map_err(|why| self.blame(why))
    }

    fn blame(&self, why: io::Error) -> io::Error {
        let is_the_disks = store::is_the_disks(&why);
        let why = match why.kind() {
            ErrorKind::NotFound => store::lost(&self.path, "it is missing"),
            ErrorKind::InvalidData => store::lost(&self.path, checksummed::Unsound::Damaged),
            _ => store::unread(&self.path, why),
        };
        if is_the_disks || why.kind() == ErrorKind::InvalidData {
            *self.damage.lock() = Some(why.to_string());
        }
        why
    }
}

/// The next record, and how many bytes it takes.
fn take(file: &mut impl Read) -> io::Result<(Batch, u64)> {
    let mut bytes = Vec::new();
    file.take(RECORD_HEAD_BYTES).read_to_end(&mut bytes)?;
    let (stated, _) = checksummed::unchecked(&bytes).ok_or(ErrorKind::InvalidData)?;
    file.take(stated.min(Add::MAX_REQUEST) as u64).read_to_end(&mut bytes)?;
    let batch = checksummed::take(&mut &bytes[..]).and_then(|body| codec::decode(body).ok());
    Ok((batch.ok_or(ErrorKind::InvalidData)?, bytes.len() as u64))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn batch(topic: u16, notes: impl IntoIterator<Item = u32>) -> Batch {
        Batch { topic: Topic::Days(topic), notes: notes.into_iter().map(|note| codec::encode(&note)).collect() }
    }

    async fn all_of(book: &Arc<Notebook>, topic: u16, mut from: Cursor) -> (Vec<u32>, Cursor) {
        let mut notes = Vec::new();
        loop {
            let page = book.clone().page(Some(Topic::Days(topic)), from).await.unwrap();
            notes.extend(page.batches.iter().flat_map(|it| &it.notes).map(|note| codec::decode::<u32>(note).unwrap()));
            from = page.next;
            if page.is_last {
                return (notes, from);
            }
        }
    }

    #[tokio::test]
    async fn each_note_is_kept_once_and_a_cursor_holds_only_for_its_process() {
        let folder = tempfile::tempdir().unwrap();
        let book = Notebook::open(folder.path()).unwrap();
        let batches = (0..8).flat_map(|part| [batch(0, part * 40_000..(part + 2) * 40_000), batch(1, [7, 7])]);
        futures_util::future::try_join_all(batches.map(|batch| book.clone().add(vec![batch]))).await.unwrap();
        let (mut notes, cursor) = all_of(&book, 0, Cursor::default()).await;
        notes.sort_unstable();
        assert!(notes == Vec::from_iter(0..360_000) && book.end() > PAGE_BYTES);
        book.clone().add(vec![batch(0, [5, 400_000])]).await.unwrap();
        assert_eq!(all_of(&book, 0, cursor).await.0, [400_000]);
        assert_eq!(all_of(&Notebook::open(folder.path()).unwrap(), 1, cursor).await.0, [7]);
    }

    #[tokio::test]
    async fn it_answers_again_once_its_file_reads_whole() {
        let folder = tempfile::tempdir().unwrap();
        let book = Notebook::open(folder.path()).unwrap();
        book.clone().add(vec![batch(0, [1])]).await.unwrap();
        let whole = fs::read(&book.path).unwrap();
        book.blame(io::Error::from_raw_os_error(5));
        fs::write(&book.path, &whole[..whole.len() - 1]).unwrap();
        assert!(book.check().is_err() && book.read_whole().is_err() && book.check().is_err());
        fs::write(&book.path, whole).unwrap();
        let rereading = tokio::spawn(book.clone().keep_rereading());
        let answers = async {
            while book.check().is_err() {
                tokio::time::sleep(REREAD_EVERY / 10).await;
            }
        };
        tokio::time::timeout(60 * REREAD_EVERY, answers).await.unwrap();
        rereading.abort();
    }

    #[test]
    fn files_that_it_has_had_are_missed() {
        for lost in [&["pledge"][..], &[NOTES, LENGTH], &[LENGTH]] {
            let folder = tempfile::tempdir().unwrap();
            let open = || store::with_all_files(folder.path(), || Notebook::open(folder.path()).map(drop));
            open().and_then(|()| open()).unwrap();
            lost.iter().for_each(|name| fs::remove_file(folder.path().join(name)).unwrap());
            assert!(open().unwrap_err().to_string().contains("it is missing"));
        }
    }

    #[tokio::test]
    async fn only_what_may_not_have_been_synced_passes_for_torn() {
        let folder = tempfile::tempdir().unwrap();
        let book = Notebook::open(folder.path()).unwrap();
        book.clone().add(vec![batch(0, [1])]).await.unwrap();
        let synced = book.end();
        book.record_length(synced).unwrap();
        book.clone().add(vec![batch(0, [2])]).await.unwrap();
        let whole = fs::read(&book.path).unwrap();
        assert_eq!(all_of(&Notebook::open(folder.path()).unwrap(), 0, Cursor::default()).await.0, [1, 2]);
        for place in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for bytes in [&flipped, &whole[..place]] {
                fs::write(&book.path, bytes).unwrap();
                let opened = Notebook::open(folder.path());
                assert_eq!(opened.is_ok(), place as u64 >= synced);
                let Ok(opened) = opened else { continue };
                opened.clone().add(vec![batch(0, [3])]).await.unwrap();
                let reopened = Notebook::open(folder.path()).unwrap();
                assert_eq!(all_of(&reopened, 0, Cursor::default()).await.0, [1, 3]);
            }
        }
    }
}
