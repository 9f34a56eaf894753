//! Keeping a landmark's signpost up to date.

use std::time::Duration;

use alibi_directory::Follower;
use alibi_protocol::signpost::Signpost;

/// New signs take a pass over all relays, so they stand this long for each, unless their key is retired.
const KEPT_PER_RELAY: Duration = Duration::from_millis(5);

pub async fn keep(signpost: Signpost, directory: Follower) {
    let mut updates = directory.subscribe();
    loop {
        let (signpost, followed) = (signpost.clone(), directory.clone());
        let renew = move || {
            let view = followed.view();
            let (head, after, anchors, entries) =
                (view.head, view.succession(), view.anchors.clone(), Vec::from_iter(view.entries.values().cloned()));
            drop(view);
            head.into_iter().for_each(|head| signpost.renew(head, after, &anchors, &entries, rand::random()));
            (entries.len() as u32, after)
        };
        let (relays, after) = tokio::task::spawn_blocking(renew).await.unwrap_or_default();
        let new_key = async {
            let mut updates = directory.subscribe();
            while directory.view().succession() == after {
                drop(updates.recv().await);
            }
        };
        drop(tokio::time::timeout(KEPT_PER_RELAY * relays, new_key).await);
        drop(updates.recv().await);
        updates = updates.resubscribe();
    }
}
