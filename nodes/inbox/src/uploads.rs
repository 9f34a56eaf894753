//! Choosing the folder in which an upload gathers: the inbox's own, or else the next of its stores that works.

use std::collections::HashMap;

use alibi_protocol::upload::{Answer, MAX_FILE_BYTES, MAX_NAME_BYTES, Manifest, UploadId};
use parking_lot::Mutex;

use crate::disk::{Folders, Unfit};
use crate::files::{Awaited, Files};
use crate::stores::{Stores, Wait};

pub struct Uploads {
    stores: Stores,
    /// One for each store that is a folder, in the stores' order.
    places: Vec<Files>,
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
        let places = Folders::of(&stores).map(|folders| Files::new(folders, stores.clone())).collect();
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
            match self.at(place, move |files| files.offer(id, &manifest, awaited.clone())) {
                Ok((answer, awaited)) => {
                    *visit.awaited.lock() = awaited.map(|awaited| (id, place, awaited));
                    if matches!(answer, Answer::Stored(_)) {
                        self.moved.lock().remove(&id);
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
        let taken = self.at(place, move |files| files.take_piece(id, index, &bytes));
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

    fn at<T: Send + 'static>(
        &self,
        place: usize,
        work: impl Fn(&Files) -> Result<T, Unfit> + Send + Sync + 'static,
    ) -> Result<T, Unfit> {
        let files = self.places[place].clone();
        self.stores.ask_one(files.store(), Wait::WRITING, move |_| Ok(work(&files)))?
    }
}
