//! An endpoint's answer to those who ask for its [`Tidings`], which it has from its start on, with no directory.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use alibi_base::{Home, Identity};
use alibi_directory::{Follower, Tidings, Told, Update, has_leapt, key_changes};
use alibi_records::Network;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::note::Note;

const FILE: &str = "tidings-1";
/// Many reporters may join in this time.
const PAUSE: Duration = Duration::from_millis(200);

pub struct Teller {
    identity: Identity,
    directory: Follower,
    /// What the directory last said, and the signed form of that.
    last: Mutex<(Tidings, Told)>,
}

impl Teller {
    /// Call this inside a tokio runtime. It waits for the disk.
    pub fn start(home: &Home, identity: Identity, network: &Network, directory: Follower) -> Arc<Self> {
        let (note, own) = (Note::new(home, FILE, Handle::current()), key_changes::change_to(network));
        let (position, newest) = note.read::<(u64, Option<u64>)>().unwrap_or_default();
        let tidings = Tidings { position, key_changes: newest.into_iter().chain([own]).collect() };
        let last = Mutex::new((tidings.clone(), tidings.sign(&identity)));
        let teller = Arc::new(Self { identity, directory, last });
        tokio::spawn(teller.clone().keep(note, network.log_keys.len(), own));
        teller
    }

    /// `None` unless the datagram is such a question.
    pub fn answer(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let nonce = Told::asked(datagram, &self.identity.public())?;
        let position = self.directory.view().position;
        Some(self.change(|it| it.position = if position > 0 { position } else { it.position }).1.answer(nonce))
    }

    fn change(&self, change: impl FnOnce(&mut Tidings)) -> MutexGuard<'_, (Tidings, Told)> {
        let mut last = self.last.lock().expect("no holder panics");
        let mut tidings = last.0.clone();
        change(&mut tidings);
        if tidings != last.0 {
            *last = (tidings.clone(), tidings.sign(&self.identity));
        }
        last
    }

    /// A change of keys shows as one of the roster, and a restore as a reset.
    async fn keep(self: Arc<Self>, mut note: Note, pairs: usize, own: u64) {
        let (mut updates, mut written) = (self.directory.subscribe(), None);
        self.directory.ready().await;
        loop {
            updates = updates.resubscribe();
            let position = self.directory.view().position;
            let Ok(newest) = self.directory.newest_key_change(pairs).await else {
                sleep(PAUSE).await;
                continue;
            };
            drop(self.change(|it| it.key_changes = newest.into_iter().chain([own]).collect()));
            let is_news = |(was, change)| change != newest || has_leapt(was, position);
            if written.is_none_or(is_news) {
                note.write(written.insert((position, newest)));
            }
            while let Ok(Update::Snapshot(_)) = updates.recv().await {}
            sleep(PAUSE).await;
            while !note.is_idle() {
                sleep(PAUSE).await;
            }
        }
    }
}
