//! The archive's stores. No store is trusted: a block counts only if its object's key opens it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use alibi_base::Hash;
use alibi_replica::Unavailable;
use alibi_stores::{Failure, Store};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::object::{CHUNK_BLOCKS, SEALED_BYTES};
use super::{Folder, Keyed, Object, ObjectId};

/// 128 MiB.
const CACHED_BLOCKS: usize = 8192;
/// One read also takes the blocks between two that are this near.
const NEAR_BLOCKS: u64 = 3;
const MOST_SUSPECTS: usize = 64;
/// A file that the leader keeps writing to each store.
pub const MARK: &str = "mark";

pub type Block = Arc<Vec<u8>>;

pub struct Archive {
    pub stores: Vec<Store>,
    cache: Mutex<Cache>,
    /// The objects of which a reader met a bad copy.
    pub suspects: Mutex<BTreeSet<ObjectId>>,
}

/// The oldest block goes first. Most are fetched ahead of their one use, which a cleverer rule would not wait for.
#[derive(Default)]
struct Cache {
    blocks: HashMap<(Hash, u64), Block>,
    order: VecDeque<(Hash, u64)>,
}

/// What [`Archive::mend`] left.
#[derive(Default)]
pub struct Mended {
    /// The stores that lack some of the object, and why. All of it was read from each of the others.
    pub failed: BTreeMap<usize, String>,
    /// Those that were given some of it.
    pub written: BTreeSet<usize>,
    /// By store and chunk, the version that came with the bytes that were last read.
    pub versions: BTreeMap<usize, BTreeMap<u64, Hash>>,
    /// Whether each store has shown that it has no sound copy of some of it, and nothing else had one.
    pub is_lost: bool,
}

impl Archive {
    pub fn new(stores: Vec<Store>) -> Self {
        Self { stores, cache: Mutex::default(), suspects: Mutex::default() }
    }

    /// Each block comes from the first store that has it sound. The error holds an [`Unavailable`].
    pub fn blocks(&self, keyed: &Keyed, mut wanted: BTreeSet<u64>) -> io::Result<BTreeMap<u64, Block>> {
        let object = &keyed.object;
        let mut found = {
            let cache = self.cache.lock();
            BTreeMap::from_iter(
                wanted.iter().filter_map(|&it| Some((it, cache.blocks.get(&(object.hash, it))?.clone()))),
            )
        };
        wanted.retain(|number| !found.contains_key(number));
        let mut stores = Vec::from_iter(&self.stores);
        stores.sort_by_cached_key(|store| (store.is_failing(), store.is_slow()));
        for store in stores {
            if wanted.is_empty() {
                break;
            }
            let fetched = self.fetch(store, keyed, &Vec::from_iter(wanted.iter().copied()));
            let mut cache = self.cache.lock();
            for (number, block) in fetched {
                cache.insert((object.hash, number), block.clone());
                wanted.remove(&number);
                found.insert(number, block);
            }
        }
        if !wanted.is_empty() {
            self.suspect([object.contents.id()]);
            return Err(unreadable(object));
        }
        Ok(found)
    }

    fn fetch(&self, store: &Store, keyed: &Keyed, wanted: &[u64]) -> Vec<(u64, Block)> {
        let is_near = |one: &u64, next: &u64| next - one <= NEAR_BLOCKS && one / CHUNK_BLOCKS == next / CHUNK_BLOCKS;
        let offset = |number: u64| number % CHUNK_BLOCKS * SEALED_BYTES;
        let span = |near: &[u64]| {
            let bytes = offset(near[0])..offset(near[near.len() - 1]) + SEALED_BYTES;
            metrics::counter!("alibi_archive_reads_total").increment(1);
            metrics::counter!("alibi_archive_read_bytes_total").increment(bytes.end - bytes.start);
            (keyed.chunk_path(near[0] / CHUNK_BLOCKS), bytes)
        };
        let (replies, mut sound) = (store.read_spans(&Vec::from_iter(wanted.chunk_by(is_near).map(span))), Vec::new());
        for (near, bytes) in wanted.chunk_by(is_near).zip(&replies) {
            let open = |&number: &u64| {
                let sealed = bytes.as_ref().ok()?.chunks(SEALED_BYTES as usize).nth((number - near[0]) as usize)?;
                Some((number, keyed.open(number, sealed)?.into()))
            };
            sound.extend(near.iter().filter_map(open));
        }
        let is_silent = replies.contains(&Err(ErrorKind::TimedOut));
        if sound.len() < wanted.len() && !is_silent {
            self.suspect([keyed.object.contents.id()]);
        }
        sound
    }

    pub fn suspect(&self, objects: impl IntoIterator<Item = ObjectId>) {
        let mut suspects = self.suspects.lock();
        let room = MOST_SUSPECTS - suspects.len();
        suspects.extend(objects.into_iter().take(room));
    }

    /// Sets these stores to work side by side.
    pub fn at_each<T: Send>(&self, stores: &[usize], work: impl Fn(usize, &Store) -> T + Sync) -> Vec<T> {
        std::thread::scope(|scope| {
            let work = &work;
            let threads = Vec::from_iter(stores.iter().map(|&it| scope.spawn(move || work(it, &self.stores[it]))));
            threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
        })
    }

    /// As a store would have it.
    pub fn chunk(&self, keyed: &Keyed, chunk: u64) -> io::Result<Vec<u8>> {
        let blocks = self.blocks(keyed, keyed.object.contents.blocks_of(chunk).collect())?;
        Ok(keyed.seal(chunk, blocks.values().map(|block| &block[..])))
    }

    /// Reads all of an object from each of these stores. Whatever one lacks is written to it, and read back.
    ///
    /// This is how an object is archived, checked, repaired and backed up. A chunk that no store has comes from `elsewhere`.
    pub fn mend(&self, keyed: &Keyed, stores: &[usize], elsewhere: impl Fn(u64) -> Option<Vec<u8>>) -> Mended {
        let (mut mended, mut stores) = (Mended::default(), stores.to_vec());
        let (asked, mut is_short) = (stores.len(), false);
        let versions = Mutex::new(&mut mended.versions);
        for chunk in keyed.object.contents.chunks() {
            let path = keyed.chunk_path(chunk);
            let read_whole = |number: usize, store: &Store| {
                // One byte more than any chunk has shows one that has grown.
                let (bytes, version) = store.read_with_version(&path, CHUNK_BLOCKS * SEALED_BYTES + 1)?;
                versions.lock().entry(number).or_default().insert(chunk, version);
                io::Result::Ok(bytes)
            };
            let (mut replies, mut copies) = (self.at_each(&stores, read_whole).into_iter(), Vec::new());
            // A store that hangs is not waited for at every chunk.
            stores.retain(|&store| match replies.next().expect("each has one") {
                Err(why) if why.kind() == ErrorKind::TimedOut => {
                    (mended.failed.insert(store, why.to_string()), false).1
                }
                reply => (copies.push(reply), true).1,
            });
            let sound = keyed.piece_together(chunk, &Vec::from_iter(copies.iter().flatten().map(Vec::as_slice)));
            let Some(sound) = sound.or_else(|| keyed.piece_together(chunk, &[&elsewhere(chunk)?])) else {
                let errors =
                    stores.iter().zip(&copies).filter_map(|(store, copy)| Some((*store, copy.as_ref().err()?)));
                let unknown = Vec::from_iter(errors.filter(|(_, why)| !Failure::of(why).shows_a_loss()));
                (is_short, mended.is_lost) = (true, mended.is_lost || unknown.is_empty() && stores.len() == asked);
                mended.failed.extend(unknown.into_iter().map(|(store, why)| (store, why.to_string())));
                continue;
            };
            let lacking = stores.iter().zip(copies).filter(|(_, copy)| copy.as_ref().ok() != Some(&sound));
            let lacking = Vec::from_iter(lacking.map(|(store, _)| *store).filter(|it| !mended.failed.contains_key(it)));
            let give = |number, store: &Store| {
                store.write(&path, sound.clone())?;
                (read_whole(number, store)? == sound)
                    .then_some(())
                    .ok_or(io::Error::other("it changes what it is given"))
            };
            for (&store, given) in lacking.iter().zip(self.at_each(&lacking, give)) {
                mended.written.insert(store);
                mended.failed.extend(given.err().map(|why| (store, why.to_string())));
            }
        }
        for &store in stores.iter().filter(|_| is_short) {
            mended.failed.entry(store).or_insert_with(|| "no store that answers has a sound copy".into());
        }
        mended
    }

    /// Whether a store shows, just now, that it is one of the shard's. A folder that is not mounted looks empty.
    pub fn is_in_use(&self, store: usize, folder: Folder) -> bool {
        let store = &self.stores[store];
        store.folders(&folder.path("")).is_ok_and(|days| !days.is_empty() || store.version(&folder.path(MARK)).is_ok())
    }

    /// The path of each object that a store has chunks of, with their bytes.
    pub fn stock(&self, store: usize, folder: Folder) -> io::Result<BTreeMap<String, u64>> {
        let (store, mut stock) = (&self.stores[store], BTreeMap::new());
        for day in store.folders(&folder.path(""))?.into_iter().filter(|name| name != super::outline::FOLDER) {
            for (path, bytes) in store.list(&folder.path(&day))? {
                let within = path.strip_prefix(&folder.path("")).and_then(|path| path.rsplit_once('/'));
                if let Some((object, _)) = within.filter(|(_, chunk)| chunk.parse::<u64>().is_ok()) {
                    *stock.entry(object.to_owned()).or_default() += bytes;
                }
            }
        }
        Ok(stock)
    }
}

pub fn unreadable(object: &Object) -> io::Error {
    io::Error::other(Unavailable::Archived(object.contents.to_string()))
}

impl Cache {
    fn insert(&mut self, key: (Hash, u64), block: Block) {
        if self.blocks.insert(key, block).is_none() {
            self.order.push_back(key);
        }
        if self.order.len() > CACHED_BLOCKS {
            self.order.pop_front().map(|oldest| self.blocks.remove(&oldest));
        }
    }
}
