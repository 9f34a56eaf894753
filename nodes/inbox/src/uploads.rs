//! Choosing where an upload gathers: in the inbox's own folder, or else in the next of its stores that works and is not slow.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use alibi_protocol::upload::{Answer, MAX_FILE_BYTES, MAX_NAME_BYTES, Manifest, PIECE_BYTES, UploadId};
use parking_lot::Mutex;

use crate::check::Awaited;
use crate::disk::{Folders, Unfit};
use crate::files::Files;
use crate::pieces::Pieces;
use crate::stores::{Stores, Wait};

/// A call that takes longer casts doubt on its store.
const PROMPT: Duration = Duration::from_millis(100);
/// An upload starts again if it moves. So it stays in a slow store for as long as sending its bytes at this rate would take.
const RESENT_BYTES_A_MS: u64 = 1000;

/// The uploads in one store. Every call blocks, perhaps for ever.
pub trait Place: Send + Sync {
    /// Its place among the stores.
    fn store(&self) -> usize;

    fn offer(
        &self,
        id: UploadId,
        manifest: &Manifest,
        awaited: Option<Awaited>,
    ) -> Result<(Answer, Option<Awaited>), Unfit>;

    fn take_piece(&self, id: UploadId, index: u64, bytes: &[u8]) -> Result<Answer, Unfit>;

    fn discard(&self, id: UploadId) -> io::Result<()>;

    fn sweep(&self) -> io::Result<()>;
}

pub struct Uploads {
    stores: Stores,
    /// The folders and then the buckets that sync, for as long as those before them leave a majority.
    places: Vec<Arc<dyn Place>>,
    /// The place of each upload that has had to leave the first.
    moved: Mutex<HashMap<UploadId, usize>>,
}

/// One connection of a sender's. It is told the outcome only of a check that was running while it asked.
#[derive(Default)]
pub struct Visit {
    awaited: Mutex<Option<(UploadId, usize, Awaited)>>,
}

impl Uploads {
    pub fn new(stores: Stores) -> Self {
        let folders = Folders::of(&stores).map(|it| Arc::new(Files::new(it, stores.clone())) as Arc<dyn Place>);
        let buckets = Pieces::of(&stores).map(|it| Arc::new(it) as _);
        let places = folders.chain(buckets).take(stores.all().len().div_ceil(2)).collect();
        Self { stores, places, moved: Mutex::default() }
    }

    pub fn offer(&self, id: UploadId, manifest: Manifest, visit: &Visit) -> Answer {
        if manifest.size > MAX_FILE_BYTES || manifest.name.len() > MAX_NAME_BYTES {
            let limits = format!("it takes files of {MAX_FILE_BYTES} bytes at most, with names of {MAX_NAME_BYTES}");
            return Answer::Refused(limits);
        }
        loop {
            let (place, manifest) = (self.place_of(id), manifest.clone());
            let awaited = visit.awaited.lock().take().filter(|it| (it.0, it.1) == (id, place)).map(|it| it.2);
            match self.at(place, manifest.size, move |files| files.offer(id, &manifest, awaited.clone())) {
                Ok((answer, awaited)) => {
                    *visit.awaited.lock() = awaited.map(|awaited| (id, place, awaited));
                    if matches!(answer, Answer::Stored(_)) {
                        self.moved.lock().remove(&id);
                        for left in self.places.clone().into_iter().take(place) {
                            // If this fails, it goes when it is abandoned or its file is removed.
                            self.stores.start([left.store()], Wait::TRIFLE, move |_, _| left.discard(id));
                        }
                    }
                    return answer;
                }
                Err(Unfit(refusal)) if !self.move_on(id, place) => return refusal,
                Err(_) => {}
            }
        }
    }

    pub fn take_piece(&self, id: UploadId, index: u64, bytes: Vec<u8>) -> Answer {
        let place = self.place_of(id);
        let taken = self.at(place, index.saturating_mul(PIECE_BYTES), move |files| files.take_piece(id, index, &bytes));
        taken.unwrap_or_else(|Unfit(refusal)| if self.move_on(id, place) { Answer::Unknown } else { refusal })
    }

    /// Finishes what a crash left, and removes uploads that were abandoned long ago.
    pub fn sweep(&self) {
        for files in self.places.clone() {
            if let Err(error) = self.stores.ask_one(files.store(), Wait::WRITING, move |_| files.sweep()) {
                tracing::warn!(%error, "cannot remove abandoned uploads");
            }
        }
    }

    fn place_of(&self, id: UploadId) -> usize {
        self.moved.lock().get(&id).copied().unwrap_or_default()
    }

    /// Returns whether a place is left. If none is, the next offer starts from the first.
    fn move_on(&self, id: UploadId, unfit: usize) -> bool {
        let (mut moved, is_left) = (self.moved.lock(), unfit + 1 < self.places.len());
        let next = moved.remove(&id).unwrap_or_default().max(unfit + 1);
        moved.extend(is_left.then_some((id, next)));
        is_left
    }

    /// Fails too if the upload, which has about so many bytes there, is better off in a later place.
    fn at<T: Send + 'static>(
        &self,
        place: usize,
        held_bytes: u64,
        work: impl Fn(&dyn Place) -> Result<T, Unfit> + Send + Sync + 'static,
    ) -> Result<T, Unfit> {
        let (files, later) = (self.places[place].clone(), &self.places[place + 1..]);
        let (store, patience) = (files.store(), Duration::from_millis(held_bytes / RESENT_BYTES_A_MS));
        let stay = || {
            let Some(slow_for) = self.stores.member(store).slow_for() else { return Ok(()) };
            self.stores.doubt_pace();
            let has_better = later.iter().any(|it| self.stores.member(it.store()).is_quick());
            if has_better && slow_for >= patience { Err(Unfit(Answer::Unknown)) } else { Ok(()) }
        };
        stay()?;
        let mut call = self.stores.start([store], Wait::WRITING, move |_, _| Ok(work(&*files)));
        loop {
            match call.next_within(PROMPT) {
                Poll::Ready(outcome) => return outcome.expect("one store was called").1?,
                Poll::Pending if later.is_empty() => {}
                Poll::Pending => self.stores.doubt_pace(),
            }
            stay()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use alibi_base::Hash;
    use alibi_protocol::upload::measure;

    use super::*;
    use crate::Store;

    fn open(site: &Path, others: &str) -> Store {
        fs::write(site.join("stores.toml"), format!("folders = [{others}]")).unwrap();
        Store::open_with(&site.join("a"), Some(&site.join("stores.toml"))).unwrap()
    }

    fn file(name: &str) -> (UploadId, Manifest) {
        let (size, sha256) = measure(&b"news"[..]).unwrap();
        let manifest = Manifest { name: name.into(), size, sha256 };
        (manifest.id(&Hash::ZERO), manifest)
    }

    #[test]
    fn an_upload_moves_only_if_a_majority_is_left_and_nothing_of_it_stays_behind() {
        for (others, moves) in [("'b'", false), ("'b', 'c'", true)] {
            let (site, (id, manifest), visit) = (tempfile::tempdir().unwrap(), file("a"), Visit::default());
            let (store, begun) = (open(site.path(), others), site.path().join(format!("a/partial/{id}")));
            let offer = || store.uploads.offer(id, manifest.clone(), &visit);
            offer();
            fs::remove_file(begun.join("pieces")).and_then(|()| fs::create_dir(begun.join("pieces"))).unwrap();
            assert_eq!(store.uploads.take_piece(id, 0, b"news".into()) == Answer::Unknown, moves);
            if !moves {
                continue;
            }
            offer();
            store.uploads.take_piece(id, 0, b"news".into());
            let ended = std::iter::repeat_with(offer).find(|it| !matches!(it, Answer::Checking(_)));
            let Some(Answer::Stored(name)) = ended else { panic!("{ended:?}") };
            (0..3000)
                .take_while(|_| begun.exists())
                .for_each(|_| std::thread::sleep(std::time::Duration::from_millis(10)));
            assert!(!begun.exists());

            // As if that folder had been down meanwhile.
            fs::create_dir(&begun).unwrap();
            crate::remove(&site.path().join("a"), Some(&site.path().join("stores.toml")), &[name]).unwrap();
            assert!(!begun.exists());
        }
    }
}
