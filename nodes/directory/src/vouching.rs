//! Passing on the operator's [list](Vouched) of what retired keys signed. It only grows, so it travels in pages.
//!
//! A replica keeps it beside its `network.toml`, and checks nothing but that it is whole.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Home, Peer, PublicKey, files};
use alibi_records::vouched::Vouched;
use alibi_rpc::{Call, Error, Node};
use futures_util::future::select_ok;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

const PAGE_BYTES: usize = 256 << 10;
const FIRST_PAGE_TIME: Duration = Duration::from_secs(3);
const PAGE_TIME: Duration = Duration::from_secs(60);

/// So many bytes from this offset, or fewer at the end.
#[derive(Serialize, Deserialize)]
struct Get(u64, usize);

impl Call for Get {
    const NAME: &'static str = "directory.vouched";
    type Reply = Vec<u8>;
}

/// From the operator. A page that is not full is the last.
#[derive(Serialize, Deserialize)]
struct Put(usize, Vec<u8>);

impl Call for Put {
    const NAME: &'static str = "directory.take-vouched";
    const MAX_REQUEST: usize = 2 * PAGE_BYTES;
    type Reply = ();
}

pub(crate) fn serve(
    node: &Node,
    home: &Home,
    may_read: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    is_operator: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
) {
    let path = Vouched::path_beside(&home.network_path());
    let (kept, coming) = (path.clone(), Arc::new(Mutex::new(Vec::new())));
    node.serve_or_refuse(may_read, move |_, Get(offset, bytes)| {
        let path = kept.clone();
        on_disk(move || {
            let (mut file, mut page) = (File::open(path)?, Vec::new());
            file.seek(SeekFrom::Start(offset))?;
            file.take(bytes.min(PAGE_BYTES) as u64).read_to_end(&mut page).map(|_| page)
        })
    });
    node.serve_or_refuse(is_operator, move |operator, Put(offset, page)| {
        let (path, coming) = (path.clone(), coming.clone());
        on_disk(move || {
            let mut coming = coming.lock();
            coming.truncate(offset);
            coming.extend(&page);
            if page.len() == PAGE_BYTES {
                return Ok(());
            }
            let whole = std::mem::take(&mut *coming);
            Vouched::parse(&whole, &[operator]).map_err(io::Error::other)?;
            files::write_durably(&path, &whole)
        })
    });
}

async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T, Error> {
    spawn_blocking(work).await.map_err(io::Error::from).flatten().map_err(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "cannot use {}", Vouched::FILE);
        }
        Error::NotReady
    })
}

pub async fn give(node: &Node, replica: Peer, file: &[u8]) -> Result<(), Error> {
    node.call(replica, &alibi_rpc::GetRelease, FIRST_PAGE_TIME).await?;
    for offset in (0..=file.len()).step_by(PAGE_BYTES) {
        let page = file[offset..].iter().copied().take(PAGE_BYTES).collect();
        node.call(replica, &Put(offset, page), PAGE_TIME).await?;
    }
    Ok(())
}

/// The file, from the first of these replicas that has one by any of these signers.
pub async fn fetch(node: &Node, replicas: &[Peer], signers: &[PublicKey]) -> Option<(Vec<u8>, Vouched)> {
    let from = async |replica: Peer| {
        let mut file = node.call(replica, &Get(0, size_of::<PublicKey>()), FIRST_PAGE_TIME).await.ok()?;
        signers.iter().find(|key| key.0[..] == file)?;
        loop {
            let page = node.call(replica, &Get(file.len() as u64, PAGE_BYTES), PAGE_TIME).await.ok()?;
            file.extend(&page);
            if page.len() < PAGE_BYTES {
                return Vouched::parse(&file, signers).ok()?.map(|list| (file, list));
            }
        }
    };
    let tries = Vec::from_iter(replicas.iter().map(|replica| Box::pin(async { from(*replica).await.ok_or(()) })));
    if tries.is_empty() { None } else { select_ok(tries).await.ok().map(|(found, _)| found) }
}
