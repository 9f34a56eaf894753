//! An endpoint's streams. All its threads share them, since a client's next circuit may arrive on any.

mod link;
pub(crate) mod share;
pub(crate) mod state;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use alibi_base::PublicKey;
use alibi_protocol::service::{Exchange, Failure, Slice, Token};
use foldhash::{HashMap, HashSet};
use link::Link;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use share::Share;
use tokio::net::TcpStream;
use tokio::runtime::Handle;

const MAX_STREAMS: usize = 8192;
const MAX_STREAMS_OF_A_CLIENT: usize = 512;
/// A stream to an inbox takes this many files. Streams leave a quarter of all files for messages and the rest.
const FILES_OF_A_STREAM: u64 = 3;
/// It takes at least this many clients to use up all streams.
const FEWEST_TO_FILL: usize = 4;
const CLOSED_REMEMBERED: usize = 1 << 16;

/// Tells the client, without payload, that a stream has news. It may go unheard.
pub type Bell = Arc<dyn Fn() + Send + Sync>;

#[derive(Clone)]
pub struct Streams {
    table: Arc<Mutex<Table>>,
    held_bytes: Arc<AtomicUsize>,
    runtime: Handle,
}

#[derive(Default)]
struct Table {
    links: HashMap<PublicKey, HashMap<u64, Arc<Link>>>,
    /// Of the same clients.
    shares: HashMap<PublicKey, Share>,
    count: usize,
    /// The latest streams to be closed. They only spare a service an empty connection, when an `Open` comes late.
    closed: HashSet<(PublicKey, u64)>,
    closed_in_order: VecDeque<(PublicKey, u64)>,
}

impl Streams {
    /// The services' connections are tended on `runtime`, which should not be one whose delays are timed.
    pub fn new(runtime: Handle) -> Self {
        Self { table: Arc::default(), held_bytes: Arc::default(), runtime }
    }

    /// Opens a stream, unless it is open already. `connect` is awaited only for a new one.
    pub async fn open(
        &self,
        client: PublicKey,
        id: u64,
        bell: Bell,
        connect: impl Future<Output = Result<TcpStream, Failure>> + Send + 'static,
    ) -> Result<Token, Failure> {
        let link = {
            let mut table = self.table.lock();
            match table.find(&client, id) {
                Ok(link) => link,
                Err(gone) if table.closed.contains(&(client, id)) => return Err(gone),
                Err(_) => {
                    let share =
                        table.shares.get(&client).cloned().unwrap_or_else(|| Share::of(self.held_bytes.clone()));
                    let link = Arc::new(Link::new(share.clone(), bell));
                    table.insert(client, id, link.clone())?;
                    table.shares.insert(client, share);
                    let (table, tended) = (self.table.clone(), link.clone());
                    self.runtime.spawn(async move {
                        tended.tend(connect).await;
                        table.lock().remove(&client, id);
                    });
                    link
                }
            }
        };
        link.connected().await
    }

    /// `bell` reaches the client by the circuit that this exchange came on.
    pub async fn exchange(&self, client: PublicKey, id: u64, bell: Bell, exchange: Exchange) -> Result<Slice, Failure> {
        let link = self.table.lock().find(&client, id)?;
        link.exchange(exchange, bell).await
    }

    pub fn close(&self, client: PublicKey, id: u64, clean: bool) {
        let mut table = self.table.lock();
        table.note_closed(client, id);
        if let Ok(link) = table.find(&client, id) {
            link.close(clean);
        }
    }

    /// Ends the streams of clients who are no longer `enrolled`.
    pub fn retain(&self, enrolled: impl Fn(&PublicKey) -> bool) {
        for (_, links) in self.table.lock().links.iter().filter(|(client, _)| !enrolled(client)) {
            links.values().for_each(|link| link.close(false));
        }
    }
}

/// Whether a client may open another stream, in a process that may have so many files open.
fn has_room(files: u64, all: usize, hers: usize) -> bool {
    let most = ((files - files / 4) / FILES_OF_A_STREAM).min(MAX_STREAMS as u64) as usize;
    all < most && hers < MAX_STREAMS_OF_A_CLIENT.min(most / FEWEST_TO_FILL)
}

impl Table {
    fn find(&self, client: &PublicKey, id: u64) -> Result<Arc<Link>, Failure> {
        self.links.get(client).and_then(|links| links.get(&id)).cloned().ok_or(Failure::StreamGone)
    }

    fn insert(&mut self, client: PublicKey, id: u64, link: Arc<Link>) -> Result<(), Failure> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        if !has_room(files, self.count, self.links.get(&client).map_or(0, HashMap::len)) {
            return Err(Failure::Busy);
        }
        self.links.entry(client).or_default().insert(id, link);
        self.count += 1;
        Ok(())
    }

    fn note_closed(&mut self, client: PublicKey, id: u64) {
        if self.closed.insert((client, id)) {
            self.closed_in_order.push_back((client, id));
        }
        if self.closed.len() > CLOSED_REMEMBERED {
            self.closed_in_order.pop_front().map(|oldest| self.closed.remove(&oldest));
        }
    }

    fn remove(&mut self, client: &PublicKey, id: u64) {
        let links = self.links.get_mut(client).expect("only a link's own task removes it");
        links.remove(&id);
        if links.is_empty() {
            self.links.remove(client);
            self.shares.remove(client);
        }
        self.count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clients_leave_a_third_both_streams_and_files_under_any_limit() {
        for files in [256, 1024, 4096, 65_536, u64::MAX] {
            let greed = |before| (0..).take_while(|hers| has_room(files, before + hers, *hers)).count();
            let taken = greed(0) + greed(greed(0));
            assert!(has_room(files, taken, 0) && taken as u64 * FILES_OF_A_STREAM < files / 2, "{files}");
            assert_eq!(greed(0) == MAX_STREAMS_OF_A_CLIENT, files > 4096);
        }
    }
}
