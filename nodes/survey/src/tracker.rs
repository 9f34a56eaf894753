//! Keeps the newest [`Footprint`] of the directory, which shows a lost order however many others have followed.

use std::time::Duration;

use alibi_base::{Home, PublicKey};
use alibi_directory::{Follower, Footprint, Update};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::note::Note;

const FILE: &str = "footprint-1";
/// A directory that has gone back may have no news for this anchor, so it is also asked without any.
const ASK_EVERY: Duration = Duration::from_secs(5);
const REST: Duration = Duration::from_millis(100);

/// Goes on until the receiver is dropped. It gives up a footprint only for one from a directory that has been shown it.
pub(crate) fn track(key: PublicKey, home: &Home, directory: Follower, runtime: &Handle) -> watch::Receiver<Footprint> {
    let mut note = Note::new(home, FILE, runtime.clone());
    let mut written: Footprint = note.read().unwrap_or_default();
    let (newest, receiver) = watch::channel(written);
    runtime.spawn(async move {
        while !newest.is_closed() {
            let (mut updates, seen) = (directory.subscribe(), *newest.borrow());
            let is_anchor = directory.view().roster.surveyed(&key).is_some();
            let answer = if is_anchor { directory.retrace(seen).await.ok() } else { Some(seen) };
            if let Some(answer) = answer {
                newest.send_replace(answer);
                if answer != written && note.is_idle() {
                    note.write(&answer);
                    written = answer;
                }
            }
            tokio::time::sleep(REST).await;
            if answer == Some(written) {
                let news = async { while matches!(updates.recv().await, Ok(Update::Snapshot(_))) {} };
                drop(tokio::time::timeout(ASK_EVERY, news).await);
            }
        }
    });
    receiver
}
