//! Tells the directory what this anchor last saw of it, in case it has been restored or has gone back to old disks.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use alibi_base::{Hash, Home, PublicKey, codec};
use alibi_directory::calls::{Attend, Testify};
use alibi_directory::{Follower, Footprint, Testimony, View};
use alibi_records::snapshot::CircuitKey;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::note::Note;
use crate::tracker::track;

/// Holds its latest testimony.
const FILE: &str = "testimony-1";
/// News of the anchors is written at once, and any other no more often than this.
const WRITE_EVERY: Duration = Duration::from_secs(1);
const ATTEND_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(200);

pub(crate) struct Testifier {
    key: PublicKey,
    directory: Follower,
    runtime: Handle,
    note: Note,
    footprint: watch::Receiver<Footprint>,
    /// The root of the anchors in the file.
    written: Hash,
    /// Its position, and when it was written.
    written_at: (u64, Instant),
    /// What it has told, or is telling. While the directory admits to having gone back, it and the file are kept for a restore.
    testimony: Option<Testimony>,
    telling: Option<JoinHandle<bool>>,
    /// What an earlier run left, until this one is listed. No later testimony shows it listed, so it is told after each.
    left: Option<Testimony>,
    /// Whether it has known a directory that was sure of its disks. If not, it can vouch for none, now or after a restart.
    remembers: bool,
    /// Whether the directory has it on its roll, as far as it knows, and when it may next say that it remembers.
    on_roll: bool,
    attending: Option<JoinHandle<bool>>,
    attend_at: Instant,
}

impl Testifier {
    /// Waits until the directory has heard what an earlier run left on disk.
    pub fn start(key: PublicKey, home: &Home, directory: Follower, runtime: Handle) -> Self {
        runtime.block_on(directory.ready());
        let note = Note::new(home, FILE, runtime.clone());
        let footprint = track(key, home, directory.clone(), &runtime);
        let has_gone_back = |it: &Testimony| runtime.block_on(tell(key, directory.clone(), it.clone(), Vec::new()));
        let left = read(&note);
        let testimony = left.clone().filter(has_gone_back);
        let attending = left.clone().map(|left| runtime.spawn(attend(directory.clone(), left, footprint.clone())));
        Self {
            key,
            directory,
            runtime,
            note,
            footprint,
            written: Hash::ZERO,
            written_at: (0, Instant::now()),
            testimony,
            telling: None,
            remembers: left.is_some(),
            left,
            on_roll: false,
            attending,
            attend_at: Instant::now(),
        }
    }

    pub fn poll(&mut self, run: CircuitKey) {
        self.speak(run);
        if self.remembers && self.testimony.is_none() && self.note.is_idle() {
            self.write(run);
        }
    }

    /// Tells of any gap, and answers any roll call.
    fn speak(&mut self, run: CircuitKey) {
        if let Some(told) = self.telling.take_if(|telling| telling.is_finished())
            && self.runtime.block_on(told).is_ok_and(|gone_back| !gone_back)
        {
            self.testimony = None;
        }
        if self.telling.is_none()
            && let Some((before, is_unvouched)) = self.directory.take_view_before_gap()
        {
            // A directory that knows it is on old disks lists no anchor, which says nothing against any.
            let new = self.testimony_of(&before, run).filter(|_| !is_unvouched);
            self.testimony = self.testimony.take().or(new);
            let view = self.directory.view();
            let lost = before.entries.values().filter(|entry| !view.entries.contains_key(&entry.key));
            let lost = lost.map(|entry| entry.address).collect();
            let (key, directory, left) = (self.key, self.directory.clone(), self.left.clone());
            // The newer goes first, since it may know of a suspension.
            let tell_both = async move |testimony| {
                let gone_back = tell(key, directory.clone(), testimony, lost).await;
                if let Some(left) = left {
                    tell(key, directory, left, Vec::new()).await;
                }
                gone_back
            };
            self.telling = self.testimony.clone().map(|testimony| self.runtime.spawn(tell_both(testimony)));
            (self.on_roll, self.attending) = (false, None);
        }
        self.remembers |= self.directory.last_read().is_some() && self.directory.vouched_view().is_some();
        if self.remembers && self.telling.is_none() {
            self.attend(run);
        }
    }

    /// Call this when the anchor is listed anew. What it saw before then no longer matters.
    pub fn listed(&mut self) {
        (self.testimony, self.left) = (None, None);
    }

    /// Has the directory compare itself with what this anchor has seen: at first, and whenever it calls the roll.
    fn attend(&mut self, run: CircuitKey) {
        if let Some(attended) = self.attending.take_if(|attending| attending.is_finished()) {
            self.on_roll = self.runtime.block_on(attended).unwrap_or(false);
        }
        let is_wanted = !self.on_roll || self.directory.is_calling_roll();
        if is_wanted && self.attending.is_none() && self.attend_at <= Instant::now() {
            let newest = || self.testimony_of(&*self.directory.vouched_view()?, run);
            let Some(testimony) = self.testimony.clone().or_else(newest) else { return };
            self.attending =
                Some(self.runtime.spawn(attend(self.directory.clone(), testimony, self.footprint.clone())));
            self.attend_at = Instant::now() + ATTEND_EVERY;
        }
    }

    fn write(&mut self, run: CircuitKey) {
        let Some(view) = self.directory.vouched_view() else { return };
        let news = view.anchors.root();
        let has_moved_on = view.position > self.written_at.0 && self.written_at.1.elapsed() >= WRITE_EVERY;
        // While an earlier run is still listed, what it left holds.
        if news == self.written && !has_moved_on
            || view.anchors.get(&self.key).is_some_and(|entry| entry.circuit_key != run)
        {
            return;
        }
        let Some(testimony) = self.testimony_of(&view, run) else { return };
        (self.written, self.written_at) = (news, (view.position, Instant::now()));
        self.note.write(&Testimony { from_disk: true, ..testimony });
    }

    fn testimony_of(&self, view: &View, run: CircuitKey) -> Option<Testimony> {
        let listed = view.anchors.get(&self.key).is_some_and(|entry| entry.circuit_key == run);
        let (anchors, rtts_us) = (view.anchors.entries().map(|entry| entry.key).collect(), listed.then(Vec::new));
        Some(Testimony { head: view.head?, position: view.position, anchors, rtts_us, from_disk: false })
    }
}

/// A position that is too high would suspend every anchor. So where 0.5.0 left one with no hash, the signed number of
/// the snapshot stands for it, which is never higher.
fn read(note: &Note) -> Option<Testimony> {
    let unhashed = || codec::decode::<Testimony>(&note.bytes()?).ok();
    note.read().or_else(|| unhashed().map(|it| Testimony { position: it.head.head.number, ..it }))
}

async fn attend(directory: Follower, testimony: Testimony, footprint: watch::Receiver<Footprint>) -> bool {
    let call = Attend(testimony, *footprint.borrow());
    directory.attend(&call).await.unwrap_or(false)
}

/// Returns whether the directory has gone back without a restore.
async fn tell(key: PublicKey, directory: Follower, testimony: Testimony, lost: Vec<SocketAddr>) -> bool {
    let call = Testify { testimony, lost };
    while directory.view().roster.surveyed(&key).is_some() {
        match directory.testify(&call).await {
            Ok(gone_back) => return gone_back,
            Err(error) => tracing::warn!(%error, "cannot tell the directory what this node last saw of it"),
        }
        tokio::time::sleep(RETRY).await;
    }
    false
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;
    use alibi_records::snapshot::Head;

    use super::*;

    #[tokio::test]
    async fn no_flipped_bit_raises_the_position_that_an_anchor_testifies_to() {
        let (previous, anchors_root, relays_root) = (Hash::ZERO, Hash::ZERO, Hash::ZERO);
        let head = Head { number: 3, previous, anchors_root, anchor_count: 0, relays_root };
        let (head, anchors) = (head.sign(&Identity::from_seed([1; 32])), [PublicKey([2; 32])].into());
        let testimony = Testimony { head, position: 5, anchors, rtts_us: None, from_disk: true };
        let folder = tempfile::tempdir().unwrap();
        let (home, path) = (Home::new(folder.path()), Home::new(folder.path()).data().join(FILE));
        let mut note = Note::new(&home, FILE, Handle::current());
        note.write(&testimony);
        while !note.is_idle() {
            tokio::task::yield_now().await;
        }
        for (bytes, position) in [(note.bytes().unwrap(), 5), (codec::encode(&testimony), 3)] {
            std::fs::write(&path, &bytes).unwrap();
            assert_eq!(read(&note).unwrap().position, position);
            for bit in 0..8 * bytes.len() {
                let mut damaged = bytes.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                std::fs::write(&path, damaged).unwrap();
                assert!(read(&note).is_none_or(|it| it.position <= 5 || it.head != head), "bit {bit}");
            }
        }
    }
}
