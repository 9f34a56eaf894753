//! When a running inbox refills its stores, and reads their copies through.
//!
//! Each pause follows from how much was listed or read, so a large inbox is not kept busy. It never follows from the
//! time that took, which a store that stalls would stretch.

use std::convert::Infallible;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;

use super::refill::Work;
use super::{Stores, Survey};

const SURVEY_GAP: Duration = Duration::from_secs(2);
const INSPECTION_GAP: Duration = Duration::from_secs(10);
/// What a store is asked for in a second, over the work and the pause together.
const LISTED_A_SECOND: u64 = 5_000;
const INSPECTED_A_SECOND: Work = Work { items: 100, bytes: 5_000_000 };

/// One kind of work on one store, of which one runs at a time.
#[derive(Default)]
struct Chore {
    running: Option<JoinHandle<Instant>>,
    due: Option<Instant>,
}

impl Chore {
    /// The work returns how long to rest after it.
    fn start_if_due(&mut self, work: impl FnOnce() -> Duration + Send + 'static) {
        if let Some(ended) = self.running.take_if(|running| running.is_finished()) {
            self.due = ended.join().ok();
        }
        if self.running.is_none() && self.due.is_none_or(|due| due <= Instant::now()) {
            let work = || {
                let rest = work();
                Instant::now() + rest
            };
            self.running = std::thread::Builder::new().spawn(work).ok();
        }
    }
}

pub(super) const CHORES: [fn(&Stores, &Survey, usize) -> Duration; 3] = [
    |stores, muster, index| {
        stores.refill(muster, index);
        Duration::ZERO
    },
    |stores, muster, index| rest_after(stores.inspect(muster, index)),
    |stores, muster, index| rest_after(stores.inspect_doubtful(muster, index, Instant::now())),
];

fn rest_after(Work { items, bytes }: Work) -> Duration {
    INSPECTION_GAP.max(Duration::from_secs(items / INSPECTED_A_SECOND.items + bytes / INSPECTED_A_SECOND.bytes))
}

impl Stores {
    /// Looks after the stores for as long as it is awaited.
    pub async fn tend(self) -> Infallible {
        let (mut states, mut is_first) =
            (Vec::from_iter(self.all().map(|_| (CHORES.map(|_| Chore::default()), true))), true);
        loop {
            let stores = self.clone();
            let muster = Arc::new(spawn_blocking(move || stores.muster()).await.expect("it does not panic"));
            if std::mem::take(&mut is_first) {
                let (stores, muster) = (self.clone(), muster.clone());
                let warn = |error: &_| tracing::warn!(%error, "cannot record older items");
                spawn_blocking(move || stores.adopt(&muster).inspect_err(warn));
            }
            for (index, (chores, answered)) in states.iter_mut().enumerate() {
                let store = &self.0[index].label;
                match (&muster.0[index], std::mem::replace(answered, muster.0[index].is_ok())) {
                    (Err(error), true) => tracing::warn!(store, %error, "a store cannot be read"),
                    (Ok(_), false) => tracing::info!(store, "a store is back"),
                    _ => {}
                }
                metrics::gauge!("alibi_inbox_store_up", "store" => (index + 1).to_string()).set(u8::from(*answered));
                for (chore, work) in chores.iter_mut().zip(CHORES).filter(|_| *answered) {
                    let (stores, muster) = (self.clone(), muster.clone());
                    chore.start_if_due(move || work(&stores, &muster, index));
                }
            }
            let listed = muster.stocks().map(|stock| stock.recorded.len() as u64).max().unwrap_or(0);
            tokio::time::sleep(SURVEY_GAP.max(Duration::from_secs(listed / LISTED_A_SECOND))).await;
        }
    }
}
